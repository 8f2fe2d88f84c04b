# A worker could not start after its emptied shard had gained rows

**Found by** an independent test of the data fixes.

**How it showed.** A worker was killed while a rotation had left only a header. The shard then gained 2,000 rows, but each start exited with "has no rows".

**Cause.** A start restores the recorded files, and the header was a valid prefix of the refilled one. The check for rows precedes the first scan.

**Fix.** If the recorded files have no rows, a start takes all valid files.

**Test.** `test_restart_takes_new_rows_if_the_recorded_files_have_none`.

## A job with only empty shards never continued

The same test emptied every shard of a running job. No round could close, and a worker read its shard only for a new version, so none noticed the new rows.
A worker with an empty total now reads again after each liveness timeout of an open round. Jobs of one and three real workers continue.
The test is `test_a_job_continues_after_all_shards_were_empty`.
