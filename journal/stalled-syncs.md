# A stalled sync blocked a worker's subtree and its event loop

**Found by** the fuzzer (seed 720967), and by independent tests on real processes. With `fdatasync` hung on 3 of 11 workers, the
others completed 0 to 128 rounds in 81 s, against 3,009 if the three were killed. On a disk that had been fast, the worker also stopped answering.

**Cause.** An aggregator forwards nothing without its own entry, and in a new term that entry waited for a commit. Commits ran on the event
loop for as long as they had been short.

**Fix.** A term's first entry enters the inbox at once. It names no version and has no total, so it is no vote, and the history checker
no longer requires its term to be synced. A leader still waits for its sync. All commits run on a thread.

That alone gave 134 rounds: each level of the tree still waited a grace period for the stalled workers, and those periods multiplied.
Nobody now waits for a worker that was connected but absent from the latest sum. Its next push counts in a later round.

**Cost.** One handover to a thread for each commit.

**Tests.** `test_a_gateway_whose_sync_hangs_forwards_its_subtree_in_later_terms` and `test_a_worker_answers_while_a_sync_hangs`.
