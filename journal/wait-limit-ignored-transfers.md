# The limit on a wait excluded a healthy worker behind a narrow link

**Found by** an independent test of the core, on four real processes without a fault. A worker whose link needed 2.6 or 3.5 s for a push ended with weight 0 in seven of seven runs, and was named.

**Cause.** Every wait ended after about 40 s, so that a nearly dead link could not stop the others. But a version with the optimizer's state, behind three queued steps, has the size of 11 pushes, and a snapshot up to 18. After a restart there were four more causes:

- The leader did not wait for the worker until its first push, and a short job reached its last part first.
- There, idle versions charged the snapshot's transfer to the budget that the rollback needed.
- The announcement of a wait was queued behind the snapshot, so the worker complained. In a job of two, that ends the term.
- With the defence, each check of an overdue version requested the snapshot from one more neighbor. Nine transfers shared one simulated link.

**Fix.** The link's rate decides. A receiver counts the bytes of incomplete messages, and reports the workers whose link has carried the size of a push within 10 liveness timeouts.
The wait for those continues, also before their first push, and without the defence also after an idle version. A worker that is catching up does not charge that transfer to the leader.
A source whose message is arriving is kept for 10 liveness timeouts.

A real link of 0.3 Mbit/s with a queue of 50 ms still lost its worker, because it was often silent for a link timeout. A late worker with a transfer now stays awaited if its link fails. Three of three runs then had full weights.

A limit in proportion to the version's size was rejected: a nearly dead link would then stop the others for up to 18 times as long.

**Result.** On real processes, all weights were 1.0 at 2.6 s for a push, and at 3.5 s with a restart. Simulated jobs of four workers passed at 12 s, with and without a restart.

**Cost.** The job runs at the pace of such a link: 100 rounds took over 8 minutes at 2.6 s. A transfer that never ends, but keeps that rate, stops the others for 11 minutes instead of 40 s.
With the defence, the term's allowance still limits that. A late worker that dies in its transfer costs three liveness timeouts. Each message has two more masks.

**Open.** That allowance excluded a simulated worker of a defended job at 2.6 s for a push, and not at 1.4 s. An attacker could use any larger allowance in every round.
In simulated jobs of two workers, the slow one's own complaint ends a term, and 12 s for a push failed in three of six runs.

An earlier test of `adam` at 4 Mbit/s allows 240 s for 60 rounds, and now needs 299 s, with full weights. Each of those rounds moves a push, a step and a state of twice that size in sequence,
which takes 4.8 s at that rate. That is the cost of [the replicated state](failover-lost-optimizer-state.md).

**Tests:** `tests/protocol/test_slow_snapshots.py`, and `test_an_endless_transfer_at_a_sufficient_rate_stops_the_others_for_a_bounded_time`.
