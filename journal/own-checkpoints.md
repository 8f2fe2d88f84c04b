# A program's own checkpoint shifted its schedule

- **Finder:** an independent test of the clients.
- **Symptom:** a restarted program that loaded its optimizer and its scheduler trained at rate 0 for the last 40% of its job, without an error.
- **Cause:** the constructor took the loaded values for those of round 0.
- **Fix:** each `state_dict` includes the job's id and its values of round 0, which the same job restores. The state directory records the first `last_epoch`, and a higher one is refused.
- **Tests:** `tests/pytorch/test_own_checkpoints.py`.
- **Added groups:** an independent test of the fix got unrelated errors for a checkpoint with a group that the loop had added. The constructor now refuses it: `test_checkpoint_with_an_added_group_is_refused_before_the_constructor`.

## After an upgrade

The job's state now has the schedule, so the fix above went. But a converted state has none, and the learner derives it from the program. That reopened the bug for every program of 0.5.0
which loads its own checkpoint, and not only for those of 0.4.0. On real processes, with 8 rounds under 0.5.0 and 4 under 0.6.0, a parameter ended at -9.73 instead of -10.71.
My first trial showed no error: its cosine had the job's length, so the shifted rates had the same sum.

`migration/pytorch_checkpoints.py` restores the values that 0.5.0 put into the checkpoint, which gives -10.71. A checkpoint without them can be this job's or the one that it began with,
and nothing stored tells which, so the start is refused with the remedy for each. A loaded optimizer is recognized by the position of "params" in its groups, since plain SGD has no state that would show it.
