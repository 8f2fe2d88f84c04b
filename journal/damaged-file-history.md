# A damaged file history prevented every restart

An independent test of the core flipped a bit of `shard-files.json`. The worker exited with 2 at each start,
although a damaged state directory should only need a restart.

An unreadable history now counts as a lost one, so the worker uses all current files, as after the loss of its
disk. The test is `test_a_damaged_file_history_counts_as_a_lost_one`.
