# A rollback waited for a worker's scan

**Found by** a review of the fix in selection-paused-the-job.md.

**How it showed.** Five real workers rolled back while one selected the validation rows of a million rows. The job paused for 6.2 s.
That worker was not left out, but a scan that exceeds the job's wait could have caused that.

**Cause.** A rollback to a step before the last change of files records the latest files for that step. It took the lock that a scan holds while it loads and selects.

**Fix.** Those files are already in use, so recording them needs no lock. The longest pause of the same job is 0.3 s.
A step that replays earlier files exactly, within a few rounds of a change, still takes the lock, because it loads them into the cache.

**Test.** `test_rollback_does_not_wait_for_the_selection_of_a_scan`.
