# A half of only keys misidentified rows

**Found by** an independent test of the recognition of edited rows in stale-validation-rows.md.

**How it showed.** A shard had three continuous and three key columns. A correction of one continuous column replaced 89% of the validation rows by trained ones.
In a retention window without any edit, the withheld fraction rose from 5% to 17% in 150 changes.

**Cause.** The inputs were split in the middle, so the second half had only keys. It identified few rows, and matched long-deleted ones by chance.
A half that had ever been withheld stayed so, and those accumulated.

**Fix.** The split is where both halves distinguish the most rows. A half has only the role of its latest row, and the more identifying half decides a conflict.
The history has at most twice the halves of the largest file set. On real processes, the correction changes no role, and the fraction stays at 5.0%.

An edit of the only continuous column leaves no half that identifies a row: see rows-edited-in-place.md.

**Tests.** `test_rows_with_keys_keep_their_roles_through_repeated_edits` and `test_validation_fraction_is_constant_in_a_retention_window`.
