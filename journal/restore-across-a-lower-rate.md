# A lower rate after an absence tripled the job

**Found by** a review of changed tests, which had turned repairs off in this case.

**How it showed.** On the ledger alone, a worker of a job of 1,000 rounds missed 15 steps, and `set` then lowered the rate a hundredfold.
The job took 3,000 rounds, and the worker's weight was 2.8% off, unnamed.

**Cause.** No restore crossed a `set`, because it would have repeated the earlier steps at the new rate. That left repayment and extension, and both need a hundred steps for each missed one at that rate.

**Fix.** The ledger keeps the rate before each such `set`, and a repeated step has its former rate. So the restore is exact, and may cross it.
`Ledger.overrides`, and so `status`, keep the operator's value. Only the operator's own `restore` ends the former rates at once.

At first, any further `set` or `members update` did so too. An independent test on real processes ran one during the repetition, and the job lost 73% of its training, with a passed audit.
Now each repair's restore records the rates of the steps that it discards, and a new rate waits for their end.

A large job may have chosen a repayment just before the `set`, and dropped its restore point. After a lower rate it takes that from the retained checkpoints again, for each worker whose forecast exceeds 2% at any memory.

## Numbers

120 random jobs on the ledger alone: 4 or 30 workers, 300 or 600 rounds, one absence of up to 12%, and a rate of 0.5, 0.1 or 0.01 during it or up to 30 rounds after it.

| Rules | Named | Unnamed and over 2% off at some memory | Worst | Most added rounds |
|---|---|---|---|---|
| Before | 9 | 35 | 17% | 147% |
| A restore crosses the `set` | 1 | 4 | 15% | 80% |
| **Also the dropped restore points,** on those and 180 further jobs | 0 | 0 | 1.7% | 19% |

## Options that were not built

- An extension at the former rate would undo what the operator has asked for.
- A weight factor of 100 is no repayment: the sum is divided by its weight, and Adam normalizes it.
- Other keys could be repeated in the same way. They do not slow an extension down, and an earlier batch size or window may no longer be possible.

A job that cannot restore, as under churn, still has only the lower rate.

**Tests.** `test_an_absence_before_a_lower_rate_is_repaired`, and `test_a_repair_repeats_the_steps_before_a_lower_rate_at_their_own_rate`, which compares a simulated job with SGD's closed form.
