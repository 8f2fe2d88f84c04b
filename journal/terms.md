# The term rule

## The problem

One worker must close each round, and no worker may be needed for longer than a timeout. Raft and Viewstamped Replication solve
that where all can reach each other. Here a child must dial its parent, reachability is partial and one-way, 900 workers cannot
all talk to a candidate, and any disk may be an old copy. `docs/algorithm.md` states the rule. This is why it has that form.

Only two things must never be lost: the final model, and the published round. Any other version is recomputable. So workers do not
sync the model in every round, and only the proposal is a Paxos value. Pushes are its votes.

## Options

**Who leads next.** We considered reachability reports from every worker, and beacons from upcoming candidates. Both add
traffic to every term. One fact makes them unnecessary: if the old leader can dial the new one, then everybody who reaches the old one
has a path to the new one. So leadership moves toward the workers that most can reach, and never away from them. The term simply goes on
until a successor has answered, so a dead candidate costs no timeout. Five patterns of blocked dials, including a ring, end with equal weights.

**Who is connected** is a bit mask that each child sends to its parent when it changes. The first design took presence from entries.
Then a gradient, a sync or an upload that outlasts the timeout looks like a lost quorum, and it needed two more kinds of entry.

**How many complaints.** With a quorum of complaints, a bridged partition can stay on the wrong side. Workers 0, 1 and the bridge
are the half with the lowest index, and the other three are no quorum, although with the bridge they would be four. Starting a term
needs no intersection for safety, so either half suffices.

**Restarts.** An old disk cannot be told from an intact one, so there is one rule for all starts, and the first start of a job is no
special case. It costs a start timeout when a restart leaves the others without a quorum while some member is down.

## The failures that shaped it

An independent fuzzer found most of these. 27 of its first 300 seeds failed.

| Failure | The wrong rule | Now |
|---|---|---|
| Workers behind a bridge never got the final model | A link's state was cached, and refreshed only for open links | A closed link answers with the current state |
| A leader lost its disk, led its old term again, and waited for ever for its own version | It looked for such a version only at its neighbors | It resigns on any entry that names its term |
| Three workers had complained, and none had all three complaints | A term's nominal leader never searched for peers | Only an acting leader is exempt |
| 900 terms in 65 s, with 0.5% of messages cutting their connection | A broken connection was a failed link | It is dialed again at once. A dead process refuses that, so a kill still costs no timeout |
| A leader with a hung disk answered every probe, and kept its term | Complaints were only about paths | Also about progress, with a doubling delay |
| That new complaint restarted the leader's wait for a straggler, which then lasted 180 s | Every wait counted as no progress | A wait that the leader will end by itself does not |
| Half of the members ended a term every second, so the start timeout never expired | It began anew with each term | It runs until the next version |
| One added member gave two final models: {0, 3} of four, and {1, 2} of three | An amendment replaced the quorum at once | The first version also needs a quorum of the members that remain |
| A healthy job stood for 120 s | The previous term's sum finished late, and replaced the new push | A push of another term is ignored |
| A paused aggregator's old sum displaced fresh totals (real processes) | Only the sender checked a total's age and order | The receiver checks both against its own version |
| A broken link at a handover five rounds before the end left the model 7% off. A hung optimizer got the lead again after each repeat | A term could end in any round | No handover in the last 16 rounds, and a worker whose optimizer is still busy declines to lead |
| Rounds grew to over 3 s, with a hung worker at the end of a chain | A term's first grace period came from the previous term's rounds, which include grace periods | It is bounded by the gradient's time and a link timeout |
| The start of 304 simulated workers took 1,296 messages each, and that of 904 did not finish in eight minutes | Every complaint was forwarded at once | Changes are collected for 1 ms per 50 members, and failed links are probed only in ticks: 261, and 320 at 904 |
| Three hung optimizers in a row stalled a job for over 180 s | The wait was ten liveness timeouts, and tripled with each term | Five, doubling with every second term. It can be shorter because a worker's own gradient no longer counts |
| Each new leader waited the start timeout again | Only a worker's own terms continued it | It runs from the first "start" that the worker has heard |
| Without a leader, 21 workers sent 100,000 messages a second, with paths of 16 hops | Path-vector routing tries outdated paths in every order | Two unplanned parents in a tick. A run of failing terms still reaches that rate, so this was not the only cause |
| All disks were lost behind the final certificate, and everybody waited for its model | A certificate spread without its model, and stopped the training | Only holders of the model pass it on, and a worker without a source forgets it |
| A removed worker that dials nobody trained on alone, after one lost message | Its neighbor closed the link with the amendment | A link stays until its peer has the amendments |
| A quorum computed, but two hung workers had most of the rows | Half of the connected workers with rows had to be fresh | Half of the previous round's contributors, and one after a liveness timeout |

With 904 simulated workers in six firewalled sites and 42 ms rounds, a killed leader stalls the others for 153 ms.

## Left open

- A removal needs no quorum. If the operator removes a majority that is only cut off, both sides finish. No rule can
  prevent that: the cut-off quorum sees the same messages as one whose peers are dead, and must finish, and the others see the same as after
  the removal of a dead quorum, and must finish too. Only a removal that needs the old quorum would be safe, and it could not restore one.
- A quorum that proceeds after the start timeout can lack the newest state, if disks were lost too.
- Leadership needs up to one cycle of terms to reach the best candidate. A job of three terms ended without two workers
  that another leader would have included. They were named.
- A hung disk at the leader costs five liveness timeouts without the defense. [lying-routes.md](lying-routes.md) has the rules with it.
