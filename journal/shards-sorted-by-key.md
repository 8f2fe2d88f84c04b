# A large shard that is sorted by a feature gave a worse model

An independent test of the clients partitioned 10M rows by merchant category. A default job never left its
first 32 row groups, so two thirds of the keys got no gradient, and the log loss was 13% to 17% higher.

Shards of that size are now cached whole (clustered-positives.md). A larger one is too, if one random
segment lacks keys that are frequent in another. Stripes cannot help here, since
every segment would need every row group. Such a shard costs a whole encoded copy. The test is `test_shard_sorted_by_a_key_mixes_all_keys`.

The first fix compared the key ranges in the footers. An independent review showed that a partitioning by hash
gives overlapping ranges. It also cached a shard whole for a rising session key, whose few rows no order could spread.
The keys of two segments are now read, once for each set of files. `tests/data/test_row_order.py` has both cases.
