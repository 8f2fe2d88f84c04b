# A rollback did not undo an edit of a group's parameters

**Found by** an independent test of the PyTorch clients.

**How it showed.** A loop appended a parameter to `param_groups[0]["params"]` in round 300. After a rollback to round 70, it was trained in all repeated rounds.

**Cause.** The record of a loop's edits holds numbers, and had no entry for that list.

**Fix.** The record has the round of such an edit. A loop that must repeat an earlier round raises an error, and is right after a restart.

**Test:** `test_repeat_before_an_edit_of_a_parameter_list_needs_a_restart`.
