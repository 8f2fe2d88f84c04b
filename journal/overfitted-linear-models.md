# Small logistic jobs kept an overfitted last version

An independent test of the fix in early-stopping-evidence.md found this regression. With 3,000 rows and 300 keys, the
held-out loss was 7% to 8% above the earlier release's. The limit of `8 / v` had no cap for logistic regression, and 150 validation rows could never exceed it.

The cap of 2% now applies to it too, unless its expected overfitting is below the cap anyway. That is estimated as its parameters
over twice the effective rows. A model with few parameters thus keeps its protection against a handful of positives.

Those three jobs still ended 2.7% to 3.7% above the earlier release. A version from the warm-up needed a lead of four limits, or 8% of the
label entropy, so round 60 replaced it. On few rows the warm-up is already tens of epochs, and its last version is often the best.

## Second fix

We recorded the validation and held-out losses of 360 lockstep jobs on generated data, with 1,000 to 200,000 rows, up to 2,000 keys and 0.1% to 30%
positives, and replayed the selection. A setting is the mean of four seeds. These runs also chose the rule.

| Rule | Logistic: mean loss above the best version's | Worst setting, against the lowest validation loss | MLP: mean | Worst setting |
|---|---|---|---|---|
| A cap of 2%, and four limits for the warm-up | 2.3% | +7.4 points | 6.3% | +5.6 points |
| The lowest validation loss, as in 0.4.0 | 1.7% | | 5.9% | |
| A cap of 2%, and one limit | 1.9% | +4.0 | 5.9% | +2.8 |
| **Half of that limit** | 1.6% | +0.9 | 5.9% | +2.8 |

The cap is now 1%, and the warm-up has no factor of its own. On 20 new simulated jobs of 2,000 to 6,000 rows, 19 end within 0.6% of release 0.4.0, and one 1.6% above it.

**Cost.** With five validation positives or fewer, single settings are up to 1.5 points worse than under the first rule for logistic regression, and 3.8 for the MLP.
None of these rules selects well there.

**Tests:** `tests/protocol/test_overfitted_versions.py`, and `test_small_linear_model_with_many_keys_returns_a_version_before_it_overfits` in `tests/protocol/test_stopping_evidence.py`.
