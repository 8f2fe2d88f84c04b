# Early stopping overfitted duplicated rows

An independent review of the fix in validation-copies.md found this. A validation row with a copy stayed in training, so a shard that was
exported twice, or had its positives oversampled, validated on training rows. Temporary copies of a small part had the same effect.

Withholding every copy would be simpler, but it is the bug of validation-copies.md. The two cases differ in whether independent rows can be equal.
If they can, their numeric inputs also occur with other keys or the other label. So a row is a record if the numeric inputs alone tell it, and
90% of each label's distinct rows in the sample, from all others. Every copy of a selected record is withheld, and none is counted.
A record's first copy decides about its selection, so the validation fraction and the label's share stay as they are.

On real processes, an MLP on two generated shards of 3,000 rows had a held-out log loss of 0.466. With each row twice, it had 0.695 before
the fix and 0.472 after it (one run each).

Shards with only keys or coarse numbers keep the earlier rule, because there a duplicate cannot be told from an independent row. So do
selections that are already stored. `test_duplicates_of_a_validation_row_are_withheld` shows the bug, and is expected to fail for keys.

An independent test of the data fixes found a regression. A burst of identical frauds, 0.5% of a shard, counted as one record and could be withheld whole.
It then dominated the validation loss, and an early version with 25% more loss was returned. Repeated exports and oversampling multiply all rows of a label alike,
so a row with over five times its label's median number of copies is now a frequent value. The test is `test_bursts_of_identical_positives_are_trained_on`.

A further test showed what that rule leaves open. With 20 copies of 40% of the positives, those rows count as frequent, and the loss on new rows was 0.94
and 0.75, against 0.47 and 0.44 when they were withheld. Training on them without validating them was tried, and gave 0.85 and 0.74. Withholding them
brings back the error with bursts. A fix needs a significance test that counts a record once. The case is an expected failure.
