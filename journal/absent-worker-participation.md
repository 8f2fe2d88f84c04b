# `report` showed full participation for a dead worker

**Found by** an independent test of the operator's tools.

**How it showed.** A worker that was dead for the last 1,400 of 1,500 rounds had "Rounds computed 100%", and was no straggler.

**Cause.** The meter skipped members that were not `training`, and divided by each member's own rounds.

**Fix.** It divides by the job's rounds, but by no more than the fastest member's gradients, since early stopping skips rounds.

**Test:** `test_participation_counts_the_rounds_that_an_absent_worker_missed` in `tests/monitoring/test_history.py`.
