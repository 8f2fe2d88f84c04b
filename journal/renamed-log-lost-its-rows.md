# A renamed log lost its accepted rows

An independent test of the clients renamed a log while its writer kept appending, as logrotate's `create` does. The worker trained on 10 of its 400 rows
to the end, with full weight. The new empty log replaced the accepted version, and the renamed file was never the same in two scans. A rotated file with an
invalid end, or one that was being compressed, had the same effect.

Before an accepted version is dropped, the scanner now seeks its bytes in the files that it skipped, if they have its inode or the stem of its name. Such a file takes
the version over as its prefix. A compressed one has no usable prefix, so the change waits. A restart applies the same rule, with a digest of each version's last bytes from the file history.
It exits with the cause if only an invalid compressed file has the rows. `tests/data/test_changed_files.py` has the tests.

The same test found that hard links were read twice. Equal inodes now count once in each partition, at the cost of one more `stat` for each file in a scan.
A hard link from the holdout to a shard is still treated like a copy. The test is `test_hard_link_within_a_partition_does_not_double_rows`.

At first a restart went only by the stem and a line break at the old size. A review and an independent test of the data fixes showed what that admits after a deletion:
rows of an invalid `part-100.csv` were trained on as `part-1.csv`, and an unrelated truncated upload prevented the start. Hence the stored digest. A version that an earlier
release accepted has none until the first start after the upgrade.
The test is `test_invalid_file_with_other_rows_does_not_replace_a_deleted_one_at_a_restart`.

That test also found that `train` then reported the unlisted name of a linked file as removed, and refused to resume. A known file that still exists in its shard
is now compared like a listed one. The test is `test_a_hard_link_to_a_known_file_does_not_prevent_a_resume`.

With numbered names, the rotated log replaces an accepted file, and a restart did not search that one: a log with a truncated last line lost 1,000 of 1,850 rows.
Every rejected file is now searched. The test is `test_restart_finds_a_truncated_log_under_an_accepted_name`.

An independent test of that fix found that a restart still kept only 50 of 1,050 rows if the rotated name had another stem, or if an earlier release had accepted
the log. A restart now compares the digest under any name, and each start stores the missing digests. The test is `test_restart_finds_a_truncated_rotated_log_by_its_digest`.

A rotation before that first start still lost the rows. Without a digest, a restart now takes an invalid file for the rotated one if it begins with as many bytes
of valid rows, and either its name is the stem and a separator or the old name exists again. `part-100.csv` is thus no rotation of `part-1.csv`.
A compressed file with an invalid end is only rejected then. The test is `test_first_start_after_an_upgrade_finds_a_truncated_rotated_log`.

An independent test of the clients found that a running worker still lost 2,000 rows if such a log was copied to another stem. A scan now also goes by the digest alone.
It compares that digest before it takes a longer file under the old name for an append. The tests are `test_truncated_log_that_is_copied_to_another_stem_keeps_its_rows`
and `test_new_log_that_outgrew_the_rotated_one_is_not_its_continuation`.
