# A program's own checkpoint shifted its schedule

- **Finder:** an independent test of the clients.
- **Symptom:** a restarted program that loaded its optimizer and its scheduler trained at rate 0 for the last 40% of its job, without an error.
- **Cause:** the constructor took the loaded values for those of round 0.
- **Fix:** each `state_dict` includes the job's id and its values of round 0, which the same job restores. The state directory records the first `last_epoch`, and a higher one is refused.
- **Tests:** `tests/pytorch/test_own_checkpoints.py`.
- **Open:** a checkpoint of 0.4.0 looks like that of another job: `test_checkpoint_of_an_earlier_release_does_not_shift_the_schedule`.
- **Added groups:** an independent test of the fix got unrelated errors for a checkpoint with a group that the loop had added. The constructor now refuses it: `test_checkpoint_with_an_added_group_is_refused_before_the_constructor`.
