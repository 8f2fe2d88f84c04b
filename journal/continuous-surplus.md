# A continuous job hid the surplus of a repayment

**Found by** a review of weakened promises.

**How it showed.** On the ledger alone, a worker that had repaid an absence was no longer named while a model with a memory of a few such absences had up to 9% too much of it.

**Cause.** A surplus at a long memory counted with a quarter, to shorten the time of being named.

**Fix.** It counts in full. So that the name does not last twice as long, a repayment stops once its surplus would name the worker for as long as the rest of the debt stays above 1.5%.
After an absence `L`, a lack decays with `L / t` and the surplus of a full repayment with `(L / t)^2`, and a partial one has less of each.

## Options

On the ledger alone. The times are from the return until the name ends, in absences. The error is the largest at 40 memories, computed from the steps at that time.

| Unpaid limit | 40 workers, 300 steps after 4,000 | 6 workers, 100 after 200 | 2 workers, 300 after 1,000 | Lowest share | Largest error in ten jobs |
|---|---|---|---|---|---|
| None: a full repayment | 5.3 | 6.6 | 11.2 | 0.999 | 2.4% |
| 1% | 3.8 | 5.5 | 9.6 | 0.990 | 2.5% |
| **1.5%** | 3.4 | 5.0 | 9.2 | 0.985 | 2.4% |
| 2% | 3.0 | 4.9 | 8.8 | 0.980 | 2.9% |

With the first two, the result of a simulated job that was finished 60 rounds after an absence of 20 named that worker, at 0.973 and 0.978. With the built one it has 0.981, which is a narrow margin.

A surplus of 1/64 could repay the rest unnoticed. Under churn, every entry would then list a factor for most workers, so I did not build it.

## Cost, and what stays open

A worker is named for longer: among many workers for about 3.5 absences, where the quarter gave 2.7 by arithmetic, and among two for nine instead of six. A model that forgets nothing lacks up to 1.5% of it, until the job's growth dilutes that.

The ledger's memories are a factor of 2.5 apart, and an error between two of them can exceed both by a fifth. That is the remaining 2.5%.

**Test.** `test_a_continuous_job_repays_an_absence_and_names_the_worker_until_then`.
