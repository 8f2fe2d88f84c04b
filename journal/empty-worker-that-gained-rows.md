# A worker whose empty shard gained rows was undertrained

**Found by** an independent test of the core, on real processes. A worker was provisioned without rows, and started with rows at 60% of the job.
Its fraudulent merchant scored 0.716 instead of 0.767, at an applied weight of 0.99. From 80% on it was named, although the whole budget was left.

**Cause.** The tally settled every step for a worker without rows, so nothing showed the missed steps when it reported some.

**Fix.** Such a worker misses every step, which is no error while it is empty. Its first gradient thus has the effect of an addition: a rollback to the initial model.

**Cost.** The job trains once more after a worker's first rows, within the budget for repairs.

**Tests.** `test_a_late_worker_that_has_gained_rows_has_its_fault_free_result`, and `test_a_running_worker_that_gains_its_first_rows_has_its_full_weight`.
