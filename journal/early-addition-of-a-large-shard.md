# An early addition left the earlier members overweighted

**Found by** an independent test of the core, on real processes. With `weighting = "rows"` and `sgd`, a shard of 100,000 rows joined three of 100 in round 12
of 1,000. Their private parameters ended at 2.6 times their values, and nobody was named.

**Cause.** The added worker had missed under 2% of the rate, which was tolerated. But in those steps the others had 334 times their final weight.

**Fix.** An added worker's first gradient always causes a rollback to the initial model. Scaling the tolerance by its weight would miss a series of small
additions. The same case now ends within 1% of the job that was rolled back in round 100.

A test of that fix found that a long warm-up still hid an addition just after 5% of the rounds: the rollback was deferred, and then tolerated.
So it is also immediate within 5% of the rate, and if a PyTorch loop sets the rates.

**Cost.** The rounds before such an addition are repeated.

**Tests.** `test_an_early_addition_gives_the_model_of_a_job_that_began_with_it`, and `test_an_addition_during_a_long_warmup_restarts_the_job`.
