# A restarted loop with round-derived epochs was refused

- **Finder:** an independent test of the PyTorch fixes.
- **Symptom:** a loop that assigns `0.05 * 0.9 ** (optimizer.round // 30)` when its epoch changes raised `InputError` after a restart. This was a regression of 19bab95.
- **Cause:** the confirmation of an ambiguous edit repeated one round, in which such an epoch never ends.
- **Attempt, undone:** d8c4d15 let the confirmation run the previous round first. An independent test then had a loop with counted epochs leave at half of the job, without an error.
- **Open:** such loops are refused. Undoing 19bab95 would bring back the [silently wrong rates](compared-rates.md).
- **Test:** an expected failure of `test_rate_that_is_assigned_when_the_epoch_changes_survives_a_restart`.
