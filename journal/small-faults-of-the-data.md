# Three small faults of the data

| Found by | How it showed | Cause and fix | Test |
|---|---|---|---|
| A run of 2,000 changes with a scan every 0.1 s | Files that expired during a scan were rejected as missing, and `status` failed for a moment | A file that has gone is now left to the next scan, and a load no longer opens the oldest Parquet file | `test_file_that_is_deleted_during_a_scan_is_not_rejected` |
| An independent test of the clients, from the code | With two outliers among 1e8 values near 1,100, all ordinary inputs were 25 to 33 deviations from the center, and were clipped to one constant | The center comes from bins of 19%, but the scale could be far smaller than a bin. It is now at least the bins' own deviation | `test_few_outliers_do_not_clip_a_narrow_column_to_a_constant` |
| The same | A holdout that was a copy or a hard link of a shard's file was accepted | Only paths were compared. `check` and `train` now compare the digests of files of equal size, and refuse it | `test_holdout_that_is_a_copy_of_a_shard_file_is_refused` |

In that run, the worker had 170 to 172 MiB resident in every sample that I read, from change 246 to change 2,013, and its file history 4 to 6 kB. Only the event log grew, and that rotates.
