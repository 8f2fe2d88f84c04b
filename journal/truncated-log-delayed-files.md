# New files waited after a log was copied out and truncated

**Found by** an independent review of the fix in appended-files.md.

**How it showed.** After logrotate's `copytruncate` to another directory, no new file joined the shard while the log kept growing.

**Cause.** The shorter file counted as a rewrite in progress. Any change reloads all files, and would lose the rows that the rewrite has yet to write.

**Tried.** Taking any overwritten file as soon as it is valid dropped the rows of an export during its rewrite. A timeout alone moves that loss to larger exports.

**Fix.** A repeated export begins with the same bytes again, and a truncated log does not. If the first 4 KiB of a CSV file differ from the accepted ones,
other changes wait for 10 scans in which it keeps changing. Then they take effect, and the file [keeps its loaded rows](failed-overwrite-lost-rows.md).

**Tests:** `test_new_file_joins_after_a_log_is_copied_out_of_the_shard` and `test_new_file_waits_for_a_slow_export_of_the_same_rows` in `tests/data/test_changed_files.py`.
