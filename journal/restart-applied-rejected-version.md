# A restart applied a part of a rejected table version

An independent test of the connectors let a Delta UPDATE write one invalid label. The worker kept the previous version, but after a restart it trained on 50 of 5,000 rows.

The history had the names of the accepted files, but not their schema, partition values and deleted rows. So a restart looked for them in the current version.
The history now stores those entries for its latest files, and a restart uses them while all these files exist. The first scan then takes a later version, if it is valid.
A history of 0.6.0 gets the entries at its first start. Validating the current version at the start instead would delay it by a whole compaction.

A replacement machine, or a restart after a vacuum, has no previous version. It still trains on the valid files of the current one, and reports the others.

The same test found that the incomplete metadata file of a failed Iceberg commit prevented a start, because the table's UUID came from the newest file. It now comes from the newest readable one.

Tests: `test_restart_keeps_the_version_before_a_rejected_one` and `test_incomplete_metadata_of_a_failed_commit_is_ignored`.
