# An added worker could have another's rows

An independent test of the operator's tools added the gzip of a member's shard, and those rows had twice
their weight. `members add` compared only file digests.

In a run, it now also compares the row summaries with each member of the same row count, which costs one pass
over that shard. Provisioned kits store no summaries, so there only equal files are recognized. The test is
`tests/client/test_added_duplicates.py`.
