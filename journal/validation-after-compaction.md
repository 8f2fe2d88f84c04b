# A compaction released all validation rows

An independent test of the fix in validation-copies.md found this regression. Two sites had a merged file and its parts for
25 seconds. Each validation row then had a copy, and was trained on until the process ended. Early stopping rewarded
overfitting, and the result was worse than a constant score.

Unless the rows were just selected from the present files, it now takes more than twice a row's count in one epoch to release it.
Removing a file withholds all validation rows again. The cost is that a row with one true copy loses it after a restart or a change of files.

`test_compaction_releases_no_validation_row_for_good` in `tests/data/test_validation_copies.py` shows the bug.

## A retried compaction

An independent review of that fix left two merged files beside the parts. The third copy exceeded the fixed limit, with the same result.
The limit is now multiplied by the shard's growth since the selection, so no number of copies of the whole shard reaches it. A frequent row's count
grows with the shard, and still does. The row count is stored with the selection; a file without it uses the count at the start of the process.
Three or more redundant copies of a small part of a shard still release that part's rows, because a batch does not tell which file a row came from.
That now applies only to rows that can recur by chance (duplicated-validation-rows.md).

`test_retried_compaction_releases_only_a_frequent_row` shows the bug.
