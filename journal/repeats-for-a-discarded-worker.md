# A short job repeated rounds for a worker that it had discarded

**Found by** the fuzzer, in simulation, once `convergence` had no exemption: seed 1003064.

**How it showed.** After a removal and the rollback to the initial model, a job of 20 rounds ran its schedule three times. It ended 2.5% further from the optimum.

**Cause.** The rollback resets each row's `recent_absence`, so the removed worker looked as if it had just contributed, and the job waited for that to decay.

**Fix.** A removed worker whose weight is 0 has no error, and causes no repeat.

**Test.** `test_a_removal_from_a_short_job_gives_the_model_of_a_job_without_that_worker`.
