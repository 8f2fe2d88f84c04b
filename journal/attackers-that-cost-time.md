# Attackers and failures that cost time

Three expected failures, all from simulated weight tests, one run each.

## A worker with several parents

Two sums that share a worker cannot be added, so the leader logs a no-op. After two of those, every parent dropped each push that had this worker.

| Rule, 27 workers and 60 rounds | Time |
|---|---|
| No attack | 4 s |
| Parents drop its new pushes | 30 times as long. Its parent still had an old one, so the leader dropped that whole site |
| They also drop the old ones, and nobody waits for it | 6 times, because the job repairs its absence |
| **It counts only as a child of the leader,** for that term | 3.9 to 4.1 s, for 7 positions of the attacker |

One parent cannot count a worker twice, so nothing needs to be excluded. An honest worker that changed its parent twice keeps its weight too, if it can dial the leader.

That change moved the timing of another test, and exposed a second attack. A worker announced copies of vectors and sent other ones, so each co-signer waited
for a timeout in every round, and one ended with a weight of 0.93. A peer's announcements are now ignored from such a timeout until one of its copies arrives.
That job takes 8 s instead of 14 or 15, and names nobody.

## Two co-signers that die together

Four consecutive terms have the same roots. If the next leader was the surviving co-signer, it waited 2 s for the others to dial it. It now dials them, and resigns
if too many refuse: 0.17 s instead of 2.17 s. Only the first term after a working one does so, because a firewall can refuse dials to co-signers that run. Counting timeouts too made a leader resign whose co-signers could only reach it through the tree.

Choosing a term with other roots was rejected on paper. Workers dial that term's parents in advance, and a planned handover would go elsewhere.

## An aggregator that omits workers

**Open.** A worker leaves its parent after three omissions. I let one omission suffice if the worker had pushed in the first half of the round.

| 26 workers and 64 rounds; the attacker aggregates in two terms | Rounds with an omission | Time |
|---|---|---|
| No attack | 0 | 3.9 s |
| Three omissions | 10 | 6.7 s |
| One, after an early push | 5 | 5.4 s |

Nobody was named in either, but both needed a repair, so the test still failed. One victim also chose another child of the attacker as its next parent. A worker with a narrow uplink pushes early and arrives
late, so it would leave honest parents. The rule was not kept. A fix must reach the worker before the round closes, on a path that avoids its parent, and the leader cannot dial every worker.
