# `export` wrote an overfitted model for a whole repeat

**Found by** reading the code. We reproduced it on four real processes, with an MLP, default training settings and one removal.

**How it showed.** After the rollback, the exported model had a holdout loss of 0.497. The job had discarded a best version with 0.356, which `export` now writes.

**Cause.** With early stopping, a job rolls back from its last position, before it selects its best version. [`export` prefers that state](export-after-a-rollback.md)
until the repeat ends, and took its last model.

**Fix.** `export` compares that state's latest validation with its best one, by the job's tolerance, weights and clipping. As at a job's end, it names the workers that either version lacks.

**Cost.** The exported `position` is then that of the best version. Without a rollback, an export in mid-run is still the newest model.

**Test.** `test_export_during_a_repeat_has_the_best_discarded_version`.
