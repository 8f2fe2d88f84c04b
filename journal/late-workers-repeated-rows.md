# A late worker's rows counted in several steps

**Found by** [a check of the promises](final-promise-check.md). An independent test of the core later showed it with five real workers, of which one had a third of the speed: 7 of its 144 rows counted twice.
[Requested sums](requested-sums.md) have made it more frequent.

## Which promise it breaks

| What happens | Verdict |
|---|---|
| A step has a worker's previous total, because no newer one has arrived | That is the method: the trackers sum to the *latest* gradients. The push has changed the tracker once, and the worker has its weight once in each step |
| A late worker reads the rows at its cursor again, and a later step applies that second total too | Two pushes count the same rows, and the gradient between them was wasted. That is doubled |
| A late aggregator's group misses a step | No sum stands in for the next one. The group's cursors wait, and its debt is repaid, so it is delayed and not doubled |

Neither of the first two biases a step. They make that worker's gradient as noisy as that of fewer rows.

The first cannot be removed. A worker that delivers `k` gradients in `n` steps has its weight only if each counts `n / k` times, whether as a repetition or as a repayment.
The alternatives are to wait for it in every round, or to name it. `test_no_minibatch_is_applied_in_two_steps` therefore stays an expected failure.
Small jobs repeat totals too, which the manual denied. Without that, one worker at a third of the speed [costs 23% instead of 7%](absence-rules.md).

## Fix

A worker that is still computing when the entry arrives votes with its previous total, so that round does not wait for it. It still withheld the finished gradient, and read the same rows again, up to three times.
It now pushes that gradient at once, and continues with the next rows. It is fresh again as soon as one ends within its round.

The table has the totals in a step whose rows an earlier step has had. Each cell is one simulated run of 30 or 60 rounds. The fix changed no round's duration by over 1%.

| | Before | Fix | A second rule, not kept |
|---|---|---|---|
| 26 workers with rounds of 0.6 s. One has a step of 0.12 s | 0.24 | 0.10 | |
| Its step takes 0.2 s | 0.51 | 0.33 | 0.32 |
| 60 workers of a large model, with log-normal speeds | 4.0 | 3.2 | 3.2 |
| One worker's packets take 0.3 s | 0.50 | Not run | 0.22, with 20% longer rounds |
| Its syncs take 0.2 s | 0.47 | Not run | 0.34, with 10% longer rounds |
| Its packets take 1.5 s | 0.76 | Not run | 0.77 |

The rule first applied to a returning worker too, which has no total to vote with. That shortened two absences of `test_restarted_workers_of_a_defended_job_end_with_their_shares`, so the job made no repair, and left a debt of 1.6% where that test allows 0.5%.
Returns are now as before. The ledger tolerates 2%, so that test passes only while its last absence is long enough for a repair.

**Test.** `test_a_worker_whose_gradient_outlasts_its_round_continues_with_the_next_rows`.

## What stays open

A worker that finishes in time, but whose push arrives late, still reads its rows again. It cannot know whether the next push will be in time.

- The second rule let a worker with several totals that were exactly one round late stay one ahead, and try a fresh one at doubling intervals. The rounds became longer, probably because such a worker votes in time, and so gets slack and roles.
- For a worker that is later still, the second totals are useful. They keep its gradient from expiring until it learns its new cursor.
- A total that merges the late gradient with the fresh one would count every row once. It is invalid if the step takes the late one first, so a slow link would lose its worker. I did not build it.
