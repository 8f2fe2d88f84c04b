# A rollback restored a growing shard's old files

**Found by** two independent tests of the fix that [rewinds the data positions](rollback-lost-rows.md).

**How it showed.** At a rollback, a running worker exited with 2 if a file was overwritten, its directory was emptied, or an old log was deleted
while the new one was in mid-line. A rotated log with a torn end fell from 5,000 accepted rows to 1,000. A file that had been accepted late
was missing from the final model if the repeat had fewer steps.

**Cause.** A step before the latest change discarded the loaded rows, and restored its own file set from the directory, without knowledge of the later ones.

**Fix.** The latest set is always loaded, and is the only one that a start repairs. A step that precedes the latest change by more than
a restart can repeat uses that set, which is recorded first. A closer step uses its own set if that can be loaded exactly, and otherwise also the latest.

**Cost.** The repeated steps of a changed shard have other batches than the discarded ones. While a worker reads the few steps before a change again, it holds two sets.

**Tests:** `test_a_rollback_*` in `tests/data/test_growing_shard.py`.
