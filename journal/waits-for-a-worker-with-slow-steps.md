# A worker with slow steps set the pace of rounds that lacked it

**Found by** the expected failure `test_a_slow_leader_of_short_rounds_costs_little_more_than_one_timeout`. I had taken it for [the price of keeping distant workers](round-deadline.md), but its worker was absent from every slow round.

**Causes.** Its optimizer takes 0.8 s for a step, so its backlog grows at any pace that the job accepts.

- It asked for rounds of 0.4 s all the same, because that rule considered only its gradients.
- It counted as lagging only from nine entries on, so several rounds waited 2 s for it.
- A lagging worker votes, and so counted as present when the leader selected a successor. The others give a leader that is behind two start timeouts, and the job stood still meanwhile.

**Fix.** A worker whose last three steps each took longer than a round may wait does not ask, and lags from five entries on. It draws no such conclusion before it has timed a round, as after a restart. A handover prefers roots that do not lag.

Simulated, 20 workers make 460 rounds in a minute. With one such worker they made 87, with the first two changes 189, and with all three 446.
In five whole jobs with one or three slow workers, the first two changed no name and no repair. Those took as long as before, because the end of a job waits longer.

**Tests.** That one, and `test_no_handover_selects_a_worker_that_lags`.

## Waits that cannot be removed

| Case | Why |
|---|---|
| A worker that delays its pushes lengthens short rounds to at most 0.4 s | It sends what a distant honest worker sends. A total is usable for five rounds, so shorter ones would omit that worker. [Older totals](stale-totals-count-as-present.md) cost its loss instead |
| A worker that delays its validation lengthens that round to 20 s | It looks like one with a large shard, [whose loss must count](slow-worker-validation.md) |
| A connected worker whose one step outlasts the job and the start timeout ends named | Until that step ends, it looks like one that hangs, and the job must end without that one. One test requires an end within 100 s of a hang, and its expected failure a wait of 100 s |

Each is bounded by a timeout of the job file, and `status` names the worker. A view change can still select a lagging leader, because the others know only who has voted.
