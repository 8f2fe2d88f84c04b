# Uneven jobs on the rules of 0.7.0

**Goal.** On 200 new uneven jobs, no unnamed worker has over 2% more loss than without faults, or than another seed gives. Without churn, no worker that returned in time is named. The first part is not met.

**Method.** The [lockstep simulation](one-rule-for-forgetting.md) with the product's ledger, built-in trainers and default optimizer, without a network or the defence. It has no custom model and no early stopping.
Seeds 7,000 to 7,199 are fixed jobs of 4 to 100 workers, each with seven kinds of absence. They ran on `17db0af9`. The 42 runs of six seeds gave equal results on `03f0831b`.
Seeds 7,200 to 7,399 are continuous jobs with one absence of 20 to 200 rounds, and an export in every 40th of the next 1,600. Half ran on `03f0831b`, and half on `714c772b`.

| Absences | Runs | Wrong | Worst | Runs that name a returned worker at the end | Named workers | Goodput |
|---|---|---|---|---|---|---|
| Without churn | 1,000 | 1 | 3.2% | 0 | 0 | 0.90 |
| 5% of 30 or 100 workers always down | 200 | 9 | 5.1% | 185 | 7.9% | 0.98 |
| One of 4 or 10 always down | 200 | 13 | 14.3% | 189 | 37% | 0.33 |
| Continuous, in exports that name nobody | 200 | 0 | | 0 | 0 | 1 |

The wrong run without churn is an MLP of 100 workers with restarts, seed 7,179. Another order of its rows differs by 2.6%.
In 14 continuous jobs, an export that named the returned worker had too much loss for another one, by up to 7.7%.

## A much lower rate without a restore

This stays open, and I only reasoned about it. At a hundredth of the rate, a short memory needs about two passes of the schedule to forget an absence, so the 3,000 rounds are the price of the weight.
The remaining 2.8% is at a long memory, which [names nobody](steady-churn.md#one-signed-account) in a fixed job. An extension at the former rate would undo what the operator has asked for, perhaps after a divergence.
