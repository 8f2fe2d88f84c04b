# After an upgrade, the validation rows never followed the files

**Found by** the fix of a regression in stale-validation-rows.md, which left it open.

**How it showed.** If most of a shard had changed under 0.4.0, no file that arrived after the upgrade was ever validated.

**Cause.** The old selection stayed unchanged, so it stored no roles, and every later row counted as trained too.

**Fix.** The roles are stored at once, and later files give their fraction. The old rows stay beside them until the present ones give half of that fraction.
After a further replacement of its file, a real worker validated on 198 new rows, and had trained on none of them.

**Open.** Without later files, the old rows are the only ones that are known not to have been trained on.
`test_rows_that_changed_before_an_upgrade_are_validated` is the expected failure.

**Test.** `test_selection_of_an_earlier_release_is_kept_if_most_rows_are_unknown`.
