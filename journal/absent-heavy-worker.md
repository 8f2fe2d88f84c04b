# A short absence of the largest shard overweighted the other workers

**Found by** an independent test of the core, on real processes. With `weighting = "rows"` and `sgd`, a worker with 98% of the rows was paused for
0.4% of the rounds. The other workers' private coefficients ended 15% too high, and all applied weights were 1.

**Cause.** The leader divides by the weight in the sum, so the present workers counted 50 times. The tally bounded only the rate that the absent worker missed.

**Fix.** The tally multiplies a step's rate by the absent weight over the present weight, if that exceeds 1. The tolerance then also bounds the excess,
and the job rolls back. The same case now ends within 0.04% of the fault-free job.

**Cost.** Shorter absences of over half of the weight cause a rollback.

**Limit.** The absent weight is the provisioned one, which is 1 for each worker of a job without row weighting.

**Test.** `tests/protocol/test_heavy_worker_absence.py`.
