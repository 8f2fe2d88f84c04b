# Key pairs that recurred in new files were never trained on

**Found by** reading the code. We reproduced it on real processes.

**How it showed.** Two shards of payer and payee pairs grew from one file to twelve. An MLP returned a version from its first 80 rounds.

**Cause.** A row kept its role while it had at most twice as many copies as the factor by which the shard had grown, which was meant for compactions.
Recurring rows stay within that limit, so the job validated on pairs that it never trained on, as in recurring-key-pairs.md.

**Fix.** That limit applies only while the number of distinct rows is unchanged. Otherwise the copy counts must indicate two or three exports, as in a shard that does not change.

Cells are the held-out loss of one run on generated pairs, with `l2 = 0.0003`. The same runs chose the rule.

| Each file has | Before | After |
|---|---|---|
| 1,000 draws from 1,500 pairs | 0.140 | 0.012 |
| Every pair once, and ten new ones | 0.320 | 0.010 |

**Cost.** Without a continuous column, a compaction that coincides with new rows can release validation rows until its parts are deleted,
if it is too small to show in the counts or makes more than two copies.

**Open.** Periodic files with exactly the same rows equal a retried compaction. That case is an expected failure.

**Tests.** `test_key_pairs_that_recur_in_new_files_are_trained_on` and `test_key_pairs_in_monthly_files_are_trained_on`.
