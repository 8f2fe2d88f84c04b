# Early stopping hid a dead worker

**Found by** an independent test of recorded client histories.

**How it showed.** Of four workers with default early stopping, the one with most rows was killed in round 61 and never returned.
The job returned the model of round 60, with 12% more held-out loss than without the fault. It named nobody, and its audit passed.

**Cause.** The others overfitted their own rows, so the best version was the last one before the kill. The return to it restored its
weights, which erased the absence. A worker that came back after that return had no deficit either, so nothing was rolled back.

**Fix.** The delta lists the members that the last version lacks, and they keep their errors in the restored tally. So they are named,
and one that returns before the proposal causes a rollback. The same job now names the worker, and its audit is incomplete. Its loss is unchanged.
Stored deltas have no such list, and keep their digests.

**Cost.** A dead worker is named even if the best version would also have won with it, which the job cannot know.

**Tests:** `test_a_selection_without_a_dead_worker_names_it` (a worker, a site, the defence) and
`test_a_worker_that_returns_after_the_selection_causes_a_rollback` in `tests/protocol/test_stopping.py`.
