# Early stopping discarded the training on new files

**Found by** an independent test of the clients and connectors.

**How it showed.** Each shard gained a file with a fraud wave at one merchant, or a table update corrected that merchant's labels. A default job returned
a version from before the change, with 20% more loss on the current rows. It scored the merchant at 0.015 where the rate was 0.21. The audit passed.

**Cause.** The validation rows were those of the first start, with their old labels. Learning the changed rows raised their loss, which looked like overfitting.

**Fix.** A change of files selects the rows again, and the worker validates the best version on them, as it did after a restart.
A compaction must not move trained rows into validation, so the selection stores a hash of each row. Known rows keep their role, and new ones give the same fraction.
On real processes the merchant now has 0.205 for 0.211, and 0.319 for 0.325 after the update.

Forgetting the best version would not suffice, because the old rows would then select the first version after the change.
Ending early stopping at a change would let every compaction overfit.

An MLP on two generated shards of 4,000 rows, one run each on real processes:

| Change during the job | Held-out loss | With the final files from the start |
|---|---|---|
| A compaction | 0.377 | 0.377 |
| The same, with only key columns | 0.344 | 0.344 |
| Twice as many new rows | 0.374 | 0.374 |
| The same, with a fraud wave | 0.418 | 0.422 |

**Cost.** A pass over a directory at the first start and at each change. A change takes 0.2 s of CPU for 60,000 rows of 20 columns, and 5 s and 260 MB for a million.

An independent test of this fix found a regression. Release 0.4.0 stored no hashes, so all present rows count as trained. If a retention window had replaced
the first files, no validation row remained, and an MLP ended with 78% more loss. Such a selection now stays unchanged unless half of its fraction remains,
so that job keeps the old bug. The test is `test_selection_of_an_earlier_release_is_kept_if_most_rows_are_unknown`.

The same test found two more. After an export with one recomputed column, every row looked new, so trained rows were validated and the loss rose by 20%.
A row now also keeps its role if one half of its inputs is unique and unchanged. A chance match is harmless, because it passes on both roles at their usual rates.
The loss is 0.39 again, with no trained row validated. The test is `test_rows_with_a_recomputed_column_keep_their_roles`.

If files arrived faster than a selection took, the worker validated the best version again without end. Both validations of a step now use the same rows,
and scans pause for four times a selection's duration. With 900,000 rows and a file each second, the job continues at about 50 rounds a second.
The tests are `test_validations_at_one_step_use_the_same_rows_while_files_arrive` and `test_no_periodic_scan_runs_during_a_pause`.

**Open.** A rewrite that edits both halves can make rows look new (rows-edited-in-place.md). The hashes of a shard of over 1,048,576 rows would cost too much, so it gets an independent sample. With 1.1 million rows and 130,000 keys,
one small new file cost an MLP 0.4% of loss, and 26 of them 1.8%.

**Tests:** `tests/data/test_validation_changes.py`, and `test_best_version_is_validated_again_on_revised_rows` in `tests/protocol/test_changed_validation_rows.py`.
