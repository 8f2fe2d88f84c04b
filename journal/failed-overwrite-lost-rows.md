# A slow overwrite that failed dropped a file's loaded rows

**Found by** an independent review of the fix in truncated-log-delayed-files.md.

**How it showed.** A CSV export overwrote its file slowly and failed inside a line, while another file arrived. The worker went from 20,000 rows to 50.

**Cause.** After 10 scans, the scanner took a file that was still changing, because it could be a truncated log. The two cannot be told apart.

**Fix.** No guess is needed: the new sampler copies that file's rows from the previous one. Other changes take effect, and the
accepted version stays in use until its replacement is valid and unchanged. A cache of several files has their row counts beside it.

**Cost.** A truncated log that never pauses for a scan keeps its earlier rows in use.

**Tests:** `test_slow_overwrite_that_fails_keeps_the_loaded_rows` and `test_slow_overwrite_keeps_the_rows_of_a_cached_shard` in `tests/data/test_changed_files.py`.
