# A run with a removed worker could not return to an earlier release

**Found by** an independent test of the operator's tools.

**How it showed.** After the documented downgrade, `train` of 0.3.0 and 0.4.0 exited with "shard-3.csv was added".

**Cause.** This release dropped the removed worker's files from `run.json`, and those releases still compare them.

**Fix.** The record keeps them.

**Test:** `test_a_removal_keeps_the_record_that_earlier_releases_compare`.
