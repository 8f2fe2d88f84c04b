# An added worker could have another's rows

An independent test of the operator's tools added the gzip of a member's shard, and those rows had twice
their weight. `members add` compared only file digests.

The manifest and each addition now sign a digest of the shard's row summaries, and the command compares those.
A run of an earlier release has none, so there it summarizes each member's shard of the same row count. With
kits of an earlier release, only equal files are recognized. The tests are `tests/client/test_added_duplicates.py`
and `test_added_duplicates_in_kits.py`.
