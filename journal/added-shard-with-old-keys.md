# `members add` refused keys that the job had accepted

**Found by** an independent test of the operator's tools.

**How it showed.** A job of 0.4.0 had the key `12kg`. A shard with such values could not be added, and declaring the column had no effect.

**Cause.** The command inferred the kinds of the columns again, by the stricter rules for new jobs.

**Fix.** For such a job, the columns, keys and numbers are those of its encoding. A `--statistics` file may declare the encoding's keys and numbers, and ignore its unused columns.

**Test:** `test_an_added_shard_may_have_the_keys_of_an_earlier_release`.
