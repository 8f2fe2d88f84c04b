# A restore of round 0 ran a loop's code after `step` once too often

**Found by** the final independent check of the promises.

**How it showed.** The manual's loop with a `batch_count` in `loop_state` ended with 101 after 100 steps, and halved its rate one round early. Nothing was reported. One worker that started late was enough, because its repair restores round 0.

**Cause.** A loop waits in `step`, so each round's body begins with the code after the previous `step`. Round 0 has no previous one, but its repeat began there too.

**Fix.** Before such a repeat, the loop runs to its next read of `is_finished`, and those effects are discarded. The job's last writes already use such a body without a step.

My first version did that before every body of round 0, probes included. Two existing tests then showed that an undeclared counter was no longer refused after a restart, because its edit fell into the discarded part.
It now precedes only the round's own body, and the check that compares round 1 with it.

The same check then broke the second version. A loop that reads `is_finished` once an epoch was stopped only at its next `step`, and so lost an edit before that. The fix now applies only if such a read has preceded every `step`, as in `iterate_batches`.

**Open.** Any other loop still runs the code after `step` once more, and so does one that reads `is_finished` between `step` and its edit. By reading, a loop whose every iteration begins with an edit, and only then reads `is_finished`, now loses one edit.

**Test.** The scenario `restore_of_round_0` in `tests/pytorch/test_programs.py`. Four of its programs failed before. `test_a_loop_that_rarely_reads_is_finished_repeats_round_0` has the regression, and the open bug.
