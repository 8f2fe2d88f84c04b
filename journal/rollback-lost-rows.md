# A rollback lost the rows of the discarded rounds

**Found by** an independent test of recorded client histories, with a model that has one parameter for each row.

**How it showed.** In a job of exactly one epoch, one of four workers was dead from 20% to 60%. The final model lacked 23% of each other
worker's rows, and had another 23% twice. The audit and the history checker passed.

**Cause.** The model returned to the savepoint, but the data positions did not. The checker's rule 4 expected just that.

**Fix.** The data positions return to the savepoint's, or to 0 with the initial model. The same job now has each of those rows once.
A shard is read by position. A field of the delta selects the new
rule, because the digests of stored rollbacks depend on the old one. Rule 4 now requires the positions of the ancestor to which the job returned.

**Cost.** `step_index` can fall by a whole job. For a shard that has changed since the savepoint, see [the regression](rollback-restored-old-files.md).

**Tests:** `test_the_model_has_each_minibatch_once_after_a_rollback` in `tests/protocol/test_rollback.py`, and
`test_rollback_that_keeps_the_data_positions` in `tests/verification/test_planted_bugs.py`.
