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

**Tests:** `test_recurring_key_pairs_are_trained_on` and `test_duplicates_of_rows_with_two_keys_are_withheld` in `tests/data/test_validation_copies.py`.
