# Small logistic jobs kept an overfitted last version

An independent test of the fix in early-stopping-evidence.md found this regression. With 3,000 rows and 300 keys, the
held-out loss was 7% to 8% above the earlier release's. The limit of `8 / v` had no cap for logistic regression, and 150 validation rows could never exceed it.

The cap of 2% now applies to it too, unless its expected overfitting is below the cap anyway. That is estimated as its parameters
over twice the effective rows. A model with few parameters thus keeps its protection against a handful of positives.
Those three jobs still end 2.7% to 3.7% above the earlier release, because round 60 replaces their better versions from the warm-up.

`test_small_linear_model_with_many_keys_returns_a_version_before_it_overfits` in `tests/protocol/test_stopping_evidence.py` shows the bug.
