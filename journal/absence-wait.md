# Returned workers were named when the repairs reached their bound

**Problem.** `test_real_workers_keep_the_promises_under_sigkill` failed once: two workers that had returned were named, with weights of 0.94 and 0.968.
The second figure is exactly the fast average after one worker of six has missed the last 8 steps, so that absence got no repair at all.
In 24 real runs none failed, but one used all 82 rounds of its bound, the longest total absence of one worker. The benchmark's fault mix named a site for the same reason.

No policy can meet that bound and name nobody by adding rounds alone. Two workers that each miss the last `m` steps in turn need `2m`.

All figures are from the ledger alone, without training or a network, unless they say otherwise.

## Each change's own gain

Six workers, 300 rounds and 30 kills, with absences of up to 30 or 60 steps. The real test's are closer to 15. Cells are the jobs that name a returned worker.

| Rule | Up to 30 | Up to 60 |
|---|---|---|
| da4a91d4 | 48 of 121 | 107 of 112 |
| Wait once before a step would make the repair exceed the bound | 3 of 63 | 48 of 60 |
| Delete the joint limit on factors in the last part, which the planner had ignored | 1 | 44 |
| Count the other debtors' factors in the step's weight | 3 | 28 |
| Count the extension that a restore leaves | 4 | 28 |
| **Plan with the weight of all who will be present** | 0 | 0 |

The wait needs no prediction. The ledger takes the step, and if the repair no longer fits, it discards the sum and requires the absent workers.
It replaces the wait of the last 16 steps, which applied only to unprotected models. On overloaded cores, 32 of 32 real runs passed, and 4 of them waited.

A single absence first caused a wait in up to 20% of the jobs with a custom model. Two changes made that 0: the wait covers only what would name a worker,
and a restore applies whenever only it fits. A wait for a worker in a crash loop raised a simulated job's time ratio to 2.7, so there is none.

## Short jobs

48 workers and 26 to 40 rounds, with two workers killed at 20% and a site cut off at 50%, in 180 timings:

| Rule | Jobs that name a worker | Repeated rounds | Stall | Time |
|---|---|---|---|---|
| da4a91d4 | 95% | 17% | 1% of the job | 1.21 |
| The wait | 0 | 16% | 10%: the whole partition | 1.32 |
| No bound up to 84 rounds | 0 | 29% | None | 1.35 |
| **Up to 84 rounds, the bound is the steps that lacked any worker** | 0 | 29% | None | 1.35 |

The last rule is an exception to the bound. It was chosen because the others must keep training during a partition, which ranks higher.
Without any bound, a fuzzer case added 122 rounds for an absence of 3. A real run extended to position 0 after each of 47 steps, because its need exceeded the whole schedule.
That run could have restored two steps later. So every job now postpones its repair while a restore may become possible, as small strict jobs did.
With two adjacent absences in 27 rounds, that also lowered the jobs with a wait from 17% to 0.

Weight factors alone would cost no round. With real optimizers in lockstep, 2 to 4 of 30 such jobs had a loss over 2%, and another seed had 9.
But Adam normalizes a factor on a private parameter that has not converged, and that worker had 4% more loss. So they do not suffice for an unknown model.

## Unprotected models under churn

Each worker has one regularized parameter, trained with Adam in lockstep. There are 72 jobs of 12 to 30 workers under 5% random churn.
The last column is for a model of the kill campaign with 21 workers.

| Part of an absence that counts | Jobs with an unnamed loss over 2% | Worst | Returned workers named, of 30 | Goodput at 30 | Campaign jobs that name one |
|---|---|---|---|---|---|
| An eighth | 6 | 7.9% | 3.4 | 0.95 | 5% |
| A half | 0 | 1.2% | 5.4 | 0.94 | 42% |
| A half, and only steady churn ends strictness | 0 | 1.2% | 5.5 | 0.94 | 25% |
| **A quarter, and only steady churn ends strictness** | 2 | 2.3% | 4.4 | 0.94 | 12% |
| The same, with repayment that ends in time for the slow average | 0 | 1.6% | 7.3 | 0.85 | 18% |
| All of it, with a repair, unless the churn is steady | 0 | 1.2% | 6.6 | 0.85 | 8% |

That choice has a price. On the 60 jobs of `absence_rules --seeds 8000 8060`, a custom model names a returned worker in 14, 26 and 49 jobs of the last three traces, for 9, 25 and 38.
Its goodput under steady churn fell from 0.76 to 0.73. A built-in model does so in 0, 0 and 8, for 2, 0 and 13.

The separate count of first absences for large jobs is deleted. With it, four real campaign jobs of 20 to 30 workers named nobody, but overweighted one worker by 2.1% to 4.0%.
Their repayment had ended only 42 steps before the job.

In fuzzer case 9100211, a small strict job could not restore, and a worker ended 7% low. A model with momentum oscillates for about 80 steps after a factor of 2.
Such a job now ends its repayment that early. In large jobs that made half of the fault mix's runs of 128 and 256 rounds wait, so they do not.

## The kill campaign

With the wait alone, 4 of 8 real jobs passed. With the change to churn, 5 did. One still overweighted a worker by 3.1%, and one named a worker for a debt of 2.5%.
That worker had missed 13 steps after the last repayment could start, and the bound had 2 rounds left. Why no wait prevented that was not examined.

The eighth job found an older bug. A restarted worker's log ended at entry 138 of term 23, and the others' logs began at entry 138 of term 22.
Its head was therefore newer than their base, so they sent entries that did not connect, and no checkpoint. The small job waited for that worker without end.
A sender now also offers a checkpoint to a diverged log that is not committed up to its base. On copies of that job's disks, the worker stayed at round 132 before, and reached 146 after.
The receiver still ignores an offer whose checkpoint has an earlier term than its head.

The new timing of stored case 720161 showed another. A co-signer had not polled at the previous term's last entry, so it listed one worker more than the leader, and refused an honest handover.
It now also takes that entry's voters from its log.

## What remains

- Custom models with 12 and 16 workers have a goodput of 0.73 and 0.83 under that churn. They restore each absence until the churn is steady. Ending that earlier had left a weight 2.3% off in the kill campaign.
- After an upgrade from 0.4.0 no checkpoint precedes the absence. By arithmetic, full repayment overweights the worker in the test's model by 13%, and none underweights it by as much.
  The right amount depends on how fast the model forgets, which the ledger does not know. Nothing was changed.

## Wrong guesses

- That kills in the last steps were a cause by themselves. They are repaired whenever rounds are left.
- That the wait was enough. Most of its remaining failures came from a planner that overestimated repayment.
