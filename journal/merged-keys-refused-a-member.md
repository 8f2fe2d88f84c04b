# `members add` refused shards for a job of 0.4.0 with merged keys

**Found by** following a lead on the fix in merged-keys.md.

**How it showed.** In a run of 0.4.0 whose shards have the keys `1.1` and `1.10`, `members add` refused a further such shard. It also refused a shard
without them, with an error about a member's shard of the same row count. The advice, to prefix the keys, would have made all of them unknown to the model.

**Cause.** The command computes the statistics of both shards, which included the check for new jobs.

**Fix.** It omits that check if an earlier release signed the manifest. `gradmesh statistics` has only the job file, so it still refuses such a shard; `--data` works.

**Test:** `test_job_of_an_earlier_release_with_merged_keys_accepts_a_member` in `tests/client/test_added_duplicates.py`.
