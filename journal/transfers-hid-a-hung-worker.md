# The pushes of other workers extended the wait for a hung one

**Found by** a reading of [the timeout in repeated rounds](hung-worker-stopped-a-repeat.md), and confirmed on five real processes with 150,000 parameters.
A hung gradient stopped the repeat for the test's whole 150 s. The earlier tests had models whose messages arrive in one read.

**Cause.** The leader kept waiting, and postponed its handover, during any transfer. But all workers push again after each idle version.

**Fix.** Workers report who has a transfer, and only those of the awaited workers count. The same job now continues after 28 s, and a defended one of 20 workers after 34 s.

**Cost.** One more mask in each message. A hung aggregator that still forwards sums counts as busy, for at most 30 start timeouts.

**Tests:** `test_the_transfers_of_others_*` in `tests/protocol/test_long_waits.py`.
