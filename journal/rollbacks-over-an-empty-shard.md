# A briefly empty shard caused endless rollbacks

**Found by** an independent test of refilled shards, on real processes. A CSV file had only its header for two rounds. The job of 40 rounds rolled back 90 times, and named that worker.

**Cause.** A rollback by a few steps looks like the replay after a restart, so the worker loaded the recorded files again. It had no rows in the same rounds, which caused the next rollback.

**Fix.** A step without rows is not replayed if the latest files have rows. That also ends a stall that the same test found: while all shards were empty, a restarted worker stayed in its replay, and took no new file.

**Tests:** `test_a_short_rollback_replays_no_step_without_rows` and `test_a_restarted_empty_shard_takes_new_rows_in_a_replayed_step`.
