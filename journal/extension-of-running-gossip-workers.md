# A finished job of 0.3.0 waited after its extension

**Found by** the fix of [the same hang at a start](extensions-that-hung.md), which left this case open.

**How it showed.** All workers had started with their final gossip versions and were lingering when `set training.rounds` arrived. They then refused each other's totals, and `set` ended with a pending change.

**Cause.** Those versions have one entry ID but different ledgers. Only a start gives each its own rank, because that rewrites the log.

**Fix.** A worker that holds such a result stops when the job is extended, and opens its log again in the same process, as it does for a new shard. A PyTorch program gets an error that asks for a new start.
Only the change from finished to extended triggers that, so a log that cannot be rewritten causes no loop. Rewriting the log of a running node would have needed the conversion inside the core.

**Test.** `test_finished_workers_with_different_cursors_get_an_extension_after_their_starts` in `tests/compatibility/test_resumption.py`.
