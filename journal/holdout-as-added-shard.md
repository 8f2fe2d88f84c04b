# A run accepted its holdout as a shard

An independent test of the operator's tools added a worker with the holdout as its shard. The reported average
precision rose from 0.218 to 0.343.

Only the provisioned shards were compared with the holdout. `members add` now compares their digests, and
`train` their paths. The test is `test_the_holdout_is_refused_as_a_shard`.

Only the holdout's largest file counts: a second test found that a part with only its header matched every shard.
