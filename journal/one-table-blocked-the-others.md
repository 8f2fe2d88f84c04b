# One table's invalid file blocked the other tables of its shard

**Found by** an independent test of the clients. A shard had two Delta tables and plain files. After a commit with a null label to one table, no later commit to the other and no new file was trained on, and `status` named only that one file. 0.6.0 has it too.

**Cause.** A table's version applies whole or not at all. The scanner ensured that by dropping the whole scan.

**Fix.** Only that table keeps its loaded files, and the other changes apply.

**Limit.** If a vacuum has deleted a file of the kept version, the other changes still wait for a valid version. A new selection could not load that file, and would have a part of the table.

**Tests.** `test_rejected_version_blocks_only_its_own_table` and `test_vacuumed_version_before_a_rejected_one_stays_whole`.
