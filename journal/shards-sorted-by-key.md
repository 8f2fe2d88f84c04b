# A large shard that is sorted by a feature gave a worse model

An independent test of the clients partitioned 10M rows by merchant category. A default job never left its
first 32 row groups, so two thirds of the keys got no gradient, and the log loss was 13% to 17% higher.

Shards of that size are now cached whole (clustered-positives.md). A larger one is too, if the key ranges of
over 5% of its row groups overlap fewer row groups than there are segments. Stripes cannot help here, since
every segment would need every row group. Such a shard costs a whole encoded copy. A partitioning by hash
gives overlapping ranges, and is not detected. The test is `test_shard_sorted_by_a_key_mixes_all_keys`.
