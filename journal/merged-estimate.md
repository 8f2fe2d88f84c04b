# The estimate of a merged ranking metric was a third of the true value

The manual admitted that `merge-histograms --json` could be off by half with few positives. It spread each pool's rows evenly over the pool's range of scores.
I tried better estimates of the average precision, on synthetic scores, as the mean of three seeds:

| Scores | True | Even | Tilted by the odds | Tilted by the rank |
|---|---|---|---|---|
| Calibrated, 50 sites of 500 rows | 0.43 | 0.15 | 0.38 | 0.50 |
| The same, overconfident | 0.43 | 0.17 | 0.68 | 0.44 |
| The same, underconfident | 0.43 | 0.15 | 0.21 | 0.50 |
| Well separated, 100 sites of 300 rows | 0.77 | 0.15 | 0.77 | 0.59 |
| Weak | 0.048 | 0.043 | Not run | 0.094 |

The pools do not have the information, so each estimate is wrong somewhere. The field is now null unless the estimate is within 5% of both limits. The test is in `tests/training/test_evaluation.py`.
