# A compaction released all validation rows

An independent test of the fix in validation-copies.md found this regression. Two sites had a merged file and its parts for
25 seconds. Each validation row then had a copy, and was trained on until the process ended. Early stopping rewarded
overfitting, and the result was worse than a constant score.

Unless the rows were just selected from the present files, it now takes more than twice a row's count in one epoch to release it.
Removing a file withholds all validation rows again. The cost is that a row with one true copy loses it after a restart or a change of files.

`test_compaction_releases_no_validation_row_for_good` in `tests/data/test_validation_copies.py` shows the bug.
