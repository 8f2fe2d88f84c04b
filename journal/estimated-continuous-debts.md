# An upgraded continuous job passed with wrong weights

**Found by** an independent test of the [first conversion](upgrade-erased-continuous-debts.md), on real processes.

**How it showed.** After an outage of two of five workers under 0.6.0, both ended with 0.91 of their share. After an earlier `set` of the rate, one had 1.09. Nobody was named.

**Cause.** The conversion assumed the mean rate, and that a worker had been absent alone. It also kept each debt cancelled that 0.6.0 had cancelled without a repayment.

**Fix.** The earlier entry said that no log has the overlap. But the ledger of version 4 counts the steps that lacked any member, and the sum of the missed steps exceeds that count by the overlap.
That is exact for two workers, for one outage and for absences that do not overlap. Otherwise the conversion bounds the error, also from the range of the signed rates and of the members' weight.
The bound adds to the worker's shortfall, until the job's growth or `data.window` has removed it. Cancelled debts are repaid too.

An absence is forgiven if it is under 2% of the training since. I first counted rounds for that, also discarded ones and those at a twentieth of the rate. A second independent test then had 0.94 and 0.86 of an unnamed worker.

The bound assumes that a worker's missed steps had at most twice the mean number of absentees. Without that, steady churn allows half of the job to have been absent together, and would name every worker.

## Numbers

On the ledger alone, random jobs of 4 to 30 workers had up to three outages under version 4, and some a new rate. Each ran until it named nobody, or to round 8,000.

| Conversion | Jobs | Unnamed and over 2.1% off at some memory | Worst unnamed | Still named | Of those, over 2% off |
|---|---|---|---|---|---|
| Before | 40 | 40 | 34% | 0 | |
| Now, with a full repayment | The same | 0 | 2.1% | 5 | 4 |
| Now, with the [partial one](continuous-surplus.md) | 25 others | 0 | 1.9% | 4 | 2 |

**Cost.** A job that is finished soon after its upgrade now names a worker that 0.6.0 had stopped naming. In the stored job of the tests, that worker lacks 50 of 224 steps.
After a new rate, a worker can stay named for over ten times the job's age, because nothing shows on which side of it the absence was. The retained checkpoints could narrow that, which I did not build.

**Tests.** `test_a_continuous_job_repays_an_absence_from_before_the_upgrade`, and `test_an_upgrade_repays_no_absence_that_the_model_cannot_lack`.

## Open: a worker that 0.6.0 has added

An independent test on real processes paused such a worker for 40 rounds after the upgrade. It ended with 0.96 of its share, and the audit reported 0.988.
The conversion sets every `initial_share` to 0, so the worker counts as present since step 0, and its debt looks smaller than the 1.5% that is never repaid.
The expected failure is `test_an_upgraded_job_repays_the_absence_of_an_added_worker`, where it has 0.966.
