# An export that failed before its first byte dropped the file's rows

**Found by** an independent test of the clients, on real processes.

**How it showed.** A running worker took a file that had been truncated to 0 bytes as a valid one without rows. The worker was named only if that was its last file.

**Cause.** A file of 0 bytes is valid, because writers leave such files for empty partitions. But it is also what `export > file.csv` leaves if the export fails.

**Fix.** A file of 0 bytes, before or after decompression, is no replacement for an accepted version, unless a rotation has moved that version's rows to another file of the shard.
The test also showed that a restart took any new file for that rotation if it had a line break at the old size. A stored digest now decides.

**Cost.** After a log is moved out of the shard and left at 0 bytes, other changes wait until it has a header or is deleted.

**Tests:** `test_file_that_is_overwritten_by_an_empty_one_keeps_its_rows` and `test_rotation_can_leave_an_empty_log` in `tests/data/test_changed_files.py`.

**Again,** in a review of that fix: `echo "$result" > file.csv` leaves one line break. Any file without a header now counts as empty, and the same test covers it.
