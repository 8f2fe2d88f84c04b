# Early stopping preferred a version without the fraud hotspot

**Found by** an independent test of the core.

**How it showed.** The hotspot of 20 workers was paused for 45 rounds, and then contributed to over 900. It ended named, at a weight of 0.03 to 0.13.

**Cause.** Without the hotspot, the others' validation loss was lower. That version became the best, and replaced each repaired one until the budget was spent.

**Fix.** A [rollback](undertrained-returned-worker.md) also discards a best version from after the savepoint. The same job ends with a weight of 1.00 and the fault-free bias.

**Cost.** That of the rollback: 1,443 versions, against 742 without the pause.

**Test:** `test_early_stopping_selects_among_versions_with_all_workers` in `tests/protocol/test_rollback.py`.
