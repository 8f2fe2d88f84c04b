# An MLP on recurring key pairs was almost untrained

**Found by** an independent test of the fix for key combinations in duplicated-validation-rows.md.

**How it showed.** Two sites had 20,000 draws from 1,500 pairs of a payer and a payee, and 10% of the pairs were fraudulent.
A default MLP returned the version of round 20. On real processes, its held-out loss was 0.319.

**Cause.** A combination of keys counted as one duplicated record if independent columns would rarely repeat it. Payers and payees are not independent.
So the job validated only on pairs that it never trained on, and learning the other pairs raised that loss.

**Fix.** The rule now tests the copy counts themselves. Independent draws from any distribution give a mixture of Poisson counts, which cannot have a narrow peak.
Repeated exports and exact oversampling make such a peak. If the majority label hardly recurs beyond it, all copies are duplicates, as after oversampling with replacement.
The same job ends at 0.007. Duplicated rows with two key columns are now withheld too.

**Cost.** Key rows with random numbers of duplicates, as a join makes, now count as recurring, as in 0.4.0.

An independent test of this fix had one row a month for each pair. Twelve copies of every row make a narrow peak too, and the loss was 0.31.
More than three copies of the majority label's rows now count as periodic, and the loss is 0.016. So four or more exports of key rows overfit, as in 0.4.0.
The test is `test_key_pairs_that_recur_monthly_are_trained_on`.

## Is there a simpler rule?

We looked for one rule that discards a later version only if every reading of equal rows supports that, and that does not overfit on duplicates. None exists.
Duplicates with random copy counts have the same distribution as recurring rows, and only future rows differ. Under the second reading memorizing them always helps,
so such a rule never stops on duplicates.

Cells are the mean held-out loss of four simulated jobs, with an MLP on two generated shards of 300 to 20,000 rows. The same runs chose the rule.
"Position" treats all equal rows as independent, "Group" withholds all copies of a validation row, and "Single" validates only rows without a copy.
"Numeric" has no rule for keys, and "Counts" applies the new rule to continuous columns too.

| Data | Before | **Chosen** | Position | Group | Single | Numeric | Counts |
|---|---|---|---|---|---|---|---|
| Continuous columns, each row twice | 0.382 | 0.382 | 0.450 | 0.382 | 0.448 | 0.382 | 0.382 |
| 40% of their positives 20 times | 0.549 | 0.549 | 1.104 | 0.549 | 0.901 | 0.549 | 0.549 |
| 4 recurring bursts of 100 positives | 0.369 | 0.369 | 0.370 | 0.400 | 0.369 | 0.369 | 0.369 |
| 40 bursts of 20 | 0.513 | 0.513 | 0.420 | 0.497 | 0.428 | 0.513 | 0.513 |
| Four keys, each row twice | 0.389 | 0.389 | 0.735 | 0.390 | 0.728 | 0.735 | 0.389 |
| Four keys, one to three copies | 0.389 | 0.389 | 0.662 | 0.389 | 0.390 | 0.662 | 0.389 |
| Two keys, each row twice | 0.540 | 0.397 | 0.540 | 0.383 | 0.537 | 0.540 | 0.397 |
| One key, each row twice | 0.496 | 0.496 | 0.496 | 0.444 | 0.496 | 0.496 | 0.496 |
| Each cell of a grid 30 times | 0.116 | 0.116 | 0.116 | 0.147 | 0.143 | 0.116 | 0.116 |
| Recurring pairs with Zipf frequencies | 0.117 | 0.117 | 0.117 | 0.287 | 0.286 | 0.117 | 0.117 |
| Recurring pairs, exported twice | 0.283 | 0.003 | 0.003 | 0.283 | 0.003 | 0.003 | 0.003 |
| Recurring pairs | 0.193 | 0.006 | 0.006 | 0.284 | 0.006 | 0.006 | 0.006 |
| Four keys, random copy counts | 0.391 | 0.826 | 0.826 | 0.391 | 0.400 | 0.826 | 0.826 |
| Recurring pairs with a fixed amount | 0.287 | 0.287 | 0.007 | 0.287 | 0.007 | 0.287 | 0.007 |
| Continuous columns, random copy counts | 0.383 | 0.383 | 0.486 | 0.383 | 0.388 | 0.383 | 0.486 |
| Only fraudulent pairs recur | 0.282 | 0.282 | 0.023 | 0.283 | 0.023 | 0.023 | 0.282 |
| Four keys, positives oversampled with replacement | 0.591 | 0.591 | 1.692 | 0.591 | 1.144 | 1.692 | 0.591 |

Without equal rows, and with about 100 positives, all rules are within 2% of each other. The last six rows are three pairs that look alike, so each rule loses one of each pair.
A continuous column makes duplicates the likelier reading, and keys alone make recurrence the likelier one. So "Counts" is not better overall, although it is shorter.

**Open.** The misjudged half of each pair, duplicates with one key column, and many bursts. Each has an expected failure in the test file.

**Tests:** `test_recurring_key_pairs_are_trained_on` and `test_duplicates_of_rows_with_two_keys_are_withheld` in `tests/data/test_validation_copies.py`.
