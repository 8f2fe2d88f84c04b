# Links doubled rows, and a temporary file became a worker

An independent test of the clients found three faults in the selection of files. A link `latest` to a
directory of the same shard doubled its rows. A link in the holdout to a shard's file passed the test for
overlap. `shards/**/*.csv` matched a fragment under `_temporary`.

Only top-level paths were resolved, and only the last component of a match was tested. A shard with links now
keeps one name of each file, the test for overlap includes the links' targets, and no wildcard matches a skipped
name. Provisioning lists each directory once more. `tests/data/test_table_layouts.py` has all three.
