# An edit of all continuous columns replaced the validation rows

**Found by** the tests in row-halves-of-keys.md, which left it open.

**How it showed.** A rewrite rescaled the continuous columns of 20,000 rows. A real worker then validated on 1,000 rows that it had trained on.

**Cause.** No half of a row was unchanged and unique, so every row looked new.

**Fix.** The selection stores a digest of the labels in their order, and the positions of the withheld rows. If the digest is unchanged, an unrecognized row takes the role of its position.
The same worker keeps all 1,000 validation rows (two seeds). A retention window or a sort can keep the labels too, so the rule applies only if it places more withheld rows than have moved.

**Open.** If the rewrite also reorders, adds, removes or relabels rows, nothing identifies them. An independent test showed that this includes a scan that accepts a partial rewrite, which has its own expected failure. Counting all unknown rows as trained would stop the validation of new ones, as in stale-validation-rows.md.

**Tests.** `test_rows_keep_their_roles_if_all_continuous_columns_are_edited`, whose reordered cases are expected failures, and the two tests after it.
