# A restarted loop with round-derived epochs was refused

- **Finder:** an independent test of the PyTorch fixes.
- **Symptom:** a loop that assigns `0.05 * 0.9 ** (optimizer.round // 30)` when its epoch changes raised `InputError` after a restart. This was a regression of 19bab95.
- **Cause:** the confirmation of an ambiguous edit repeated one round, in which such an epoch never ends.
- **Fix:** before it refuses, the confirmation runs the previous round and then the current one. That costs two iterations. A replayed multiplication is still refused.
- **Test:** `test_rate_that_is_assigned_when_the_epoch_changes_survives_a_restart`.
- **Open:** a loop whose stored epoch only increases never repeats its edit, so it is still refused: `test_rate_that_is_assigned_when_the_epoch_increases_survives_a_restart`. A revert would bring back the [silently wrong rates](compared-rates.md).
