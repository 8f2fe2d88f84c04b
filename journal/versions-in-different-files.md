# Versions in different files had one key

A review of the manual's limits listed this. `1.1` in January's file and `1.10` in October's were one key without a message.

I first thought that no rule could help, because a decimal column and a float column give exactly that pair for one key. But a file shows what wrote it:
a decimal type has one number of decimals, and a float has no final zero. A file with `1.10` beside `1.9` is neither, so its zeros count.
The statistics now refuse a shard that has such a file and two spellings of one fraction in any files. Refusing such a file alone would refuse versions that never collide.

Hashed columns, different shards, and files that arrive during the job are not compared. The encoding is unchanged.

Test: `test_versions_of_different_files_are_refused_if_their_zeros_count`.

## Different shards

I built the same rule for shards, with each key's number of decimals in the statistics, and removed it. It failed `test_equal_values_encode_equally`, rightly:
a database's numbers without a fixed scale have `0.0004810` beside `0.9856`, and another site exports that key from a float. So such a file is no proof that its zeros count.
The expected failure has `1.1` and `1.10` in two files, and `test_other_spellings_of_a_key_are_equal` requires those to be one key. Only a declaration in the job could tell them apart.
