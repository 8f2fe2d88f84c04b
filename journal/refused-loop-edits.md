# Restarted loops were refused although their rate followed the round

**Found by** an independent test of the fixes to loop edits.

**How it showed.** A cyclic rate raised `InputError` if the job resumed in the round where it first returns to its initial value. So did any
`lr = f(optimizer.round)` at an epoch's end. In the other direction, a loop that assigns its initial rate before `iterate_batches` undid the job's decay.

**Cause.** Both refusals took a sign of a loop's own counter for proof. The assignment counted as an edit, because round 0 had recorded none.

**Fix.** A loop whose state starts again replays the job's edits, so only a possible replay is refused.

- A return to the initial rate is probed: the loop runs with the round of the job's latest edit, and is refused if it still assigns that rate.
- An edit that no rerun repeats is refused if it returns to one of the job's first two values, or multiplies the job's value. That value is perturbed
  by about 1e-10, so a multiplication has a factor with few digits or a power of the job's, and an assignment has not.
- An assignment of the loop's own initial value before the loop is no edit.

A `float` subclass would show every use of the value, but checkpoints that contain it would not load. Leaving the loop its own outdated value would
give a wrong rate to a group that it adds later.

An independent test of this fix found that the perturbation turned an integer, such as Muon's `ns_steps`, into a float, and cancelled an edit that tests `lr == 0.02`.
Integers now stay exact, and so do short literals among the first two edits. Exempting all literals refused ordinary halving schedules. A subtraction is refused by its difference.

[compared-rates.md](compared-rates.md) has the rule that replaced this perturbation.

**Tests:** `set_cyclic_rate`, and the tests from `run_epoch_loop` on in `tests/pytorch/test_loop_edits.py`.
