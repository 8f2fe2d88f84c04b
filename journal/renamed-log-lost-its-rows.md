# A renamed log lost its accepted rows

An independent test of the clients renamed a log while its writer kept appending, as logrotate's `create` does. The worker trained on 10 of its 400 rows
to the end, with full weight. The new empty log replaced the accepted version, and the renamed file was never the same in two scans. A rotated file with an
invalid end, or one that was being compressed, had the same effect.

Before an accepted version is dropped, the scanner now seeks its bytes in the files that it skipped, if they have its inode or the stem of its name. Such a file takes
the version over as its prefix. A compressed one has no usable prefix, so the change waits. A restart knows only the size, and goes by the stem and a valid prefix.
It exits with the cause if only an invalid compressed file has the rows. `tests/data/test_changed_files.py` has the tests.

The same test found that hard links were read twice. Equal inodes now count once in each partition, at the cost of one more `stat` for each file in a scan.
A hard link from the holdout to a shard is still treated like a copy. The test is `test_hard_link_within_a_partition_does_not_double_rows`.
