# A revoked worker stayed in the final model

**Found by** an independent test of the core.

**How it showed.** One of four workers was revoked at round 1,408 of 2,000. The fraudulent merchant that only its shard has still scored 0.44, against 0.005 for
a key without rows. Nobody was named.

**Cause.** The tally assumed that the model forgets at the learning rate, but only `l2` moves a key without rows.

**Fix.** The job [rolls back](undertrained-returned-worker.md) to its initial model. That merchant now scores 0.005.

**Cost.** The job runs once more. That includes a shard that only moved to a new worker.

**Test:** `test_a_removed_worker_has_no_share_and_an_added_one_its_full_share` in `tests/protocol/test_rollback.py`.
