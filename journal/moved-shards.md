# A run refused moved shards, and needed those of removed workers

An independent test of the operator's tools renamed the shard directory, moved a project with an added worker,
and deleted the shard of a removed worker. `train` refused to resume each time. It accepted an added worker's
shard that had become a copy of another's.

Shards were compared by name, former members included, and added shards not at all. They are now matched to
the present members by order, and a moved file is read again. An added shard follows the job file or the other
shards, and its worker checks it against the signed digests. The tests are the first three of
`tests/launcher/test_changed_runs.py`.

A second independent test showed that matching by file name alone confused shards that are all called `train.csv`. A
moved shard is now the one with the longest common path suffix (`test_shards_with_one_file_name_may_move_after_a_removal`).
