# A restarted loop missed an edit under `lr == value`

**Found by** an independent test of the fixes to loop edits.

**How it showed.** After a restart, a loop that finds its stage by comparing the rate stayed in that stage. The exemption for short literals in turn refused halving schedules.

**Cause.** The job's value was [perturbed](refused-loop-edits.md) until the loop's first edit, to tell an assignment from a multiplication. In the round of the restart, the loop saw only its own initial value.

**Fix.** The value stays exact, and the round of a catch-up also runs with it. An edit that may be a replay must be confirmed: the round repeats with a perturbed value,
and discarded gradients, until the loop assigns the same result. That takes one of its epochs. A periodic edit that is smaller than a replay needs no confirmation.

**Open.** An assignment that the loop never repeats, because it stores its epoch, can be refused.

**Tests:** `test_edit_that_compares_the_rate_of_any_stage_survives_a_restart` and the one after it in `tests/pytorch/test_loop_edits.py`.
