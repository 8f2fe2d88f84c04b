# A restored aggregator published the round of its backup

An independent test of client histories restored an aggregator from a backup, and delayed its syncs. `gradmesh_round` fell from 201 to 30
until the next sync. No training was lost.

The worker's first entry has its nonce and its old round. A leaf's would be dropped as outdated, but an aggregator's travels with its
children's entries. So a version listed the nonce, and the process counted as caught up before it had synced a current round.

A process now publishes nothing until it has synced the round that was committed at its admission. It writes that round at once,
because its next push can wait for a gradient. That costs at most one commit for each start.

The test is `tests/protocol/test_restored_aggregator.py`.
