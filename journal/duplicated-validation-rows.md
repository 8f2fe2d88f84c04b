# Early stopping overfitted duplicated rows

An independent review of the fix in validation-copies.md found this. A validation row with a copy stayed in training, so a shard that was
exported twice, or had its positives oversampled, validated on training rows. Temporary copies of a small part had the same effect.

Withholding every copy would be simpler, but it is the bug of validation-copies.md. The two cases differ in whether independent rows can be equal.
If they can, their numeric inputs also occur with other keys or the other label. So a row is a record if the numeric inputs alone tell it, and
90% of each label's distinct rows in the sample, from all others. Every copy of a selected record is withheld, and none is counted.
A record's first copy decides about its selection, so the validation fraction and the label's share stay as they are.

On real processes, an MLP on two generated shards of 3,000 rows had a held-out log loss of 0.466. With each row twice, it had 0.695 before
the fix and 0.472 after it (one run each).

Selections that are already stored keep the earlier rule. `test_duplicates_of_a_validation_row_are_withheld` shows the bug.

An independent test of the data fixes found a regression. A burst of identical frauds, 0.5% of a shard, counted as one record and could be withheld whole.
It then dominated the validation loss, and an early version with 25% more loss was returned. Repeated exports and oversampling multiply all rows of a label alike,
so a row with over five times its label's median number of copies is now a frequent value. The test is `test_bursts_of_identical_positives_are_trained_on`.

## Partly oversampled positives

A further test had 20 copies of 40% of the positives. Those rows counted as frequent, so they were both trained on and validated, and the loss doubled.

Such a shard can equal one with bursts, and only future rows differ. The table has lockstep simulations of an MLP on generated data, which also chose the rule.
A cell is the mean of 16 runs, in percent above the best version's loss on new rows that are oversampled alike or have the same bursts.

| Repeated positives | Trained on and validated | Only trained on | Withheld | Withheld, with equal weights |
|---|---|---|---|---|
| 40%, 20 times | 75 | 55 | 3.9 | 3.2 |
| 10%, 20 times | 16 | 9.5 | 4.7 | 1.3 |
| 3%, 20 times | 2.8 | 1.9 | 2.3 | 1.4 |
| 4 bursts of 100 | 0.3 | 1.0 | 1.6 | 3.8 |
| 20 bursts of 30 | 0.5 | 2.2 | 14 | 15 |

So a number of copies that 5% of a label's distinct rows reach, and at least 10, counts as oversampling and gets the last column. Rarer ones get the second.
Counting each record once without restoring its label's share cost 44% in the first row. Oversampling of fewer rows, and more bursts, remain misjudged.

On real processes, with two shards of 3,000 rows and two new seeds, the held-out loss fell from 1.65 and 1.19 to 0.62 and 0.62.
The test is `test_partly_oversampled_positives_have_equal_weights_and_keep_their_share`.

## Rows that only keys tell apart

If the numeric inputs fail the test, it is repeated with the keys, on the rows whose combination is unlikely by the product of its values' frequencies.
Each value must also occur in other rows, so no key leaves training. With four key columns and each row twice, the loss on real processes fell from 1.07 and 0.72
to 0.45 and 0.41. Without duplicates it changed by 0.1% or less. The test is `test_duplicates_that_only_keys_distinguish_are_withheld`.

That product assumed independent columns. recurring-key-pairs.md has the rule that replaced it, and the cases that remain open.

## Adjacent duplicates

The test for keys found another fault. A shard of one batch is not shuffled, so with each row twice, every 20th row was a second copy and nothing was validated.
Records are now selected by their rank within their label. The test is `test_adjacent_duplicates_in_a_shard_of_one_batch_are_validated`.
