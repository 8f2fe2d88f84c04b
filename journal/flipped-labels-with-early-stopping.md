# `label_flip` crashed in a job with early stopping

A developer's simulation of flipped labels with default settings ended with an `AttributeError`. Every earlier test of that fault had set `training.rounds`.

The attacker's gradient source split its shard for validation, which needs a row count that `FlippedLabels` does not have. Attackers never validate, so
their sources now use every row. The test is `test_labels_can_be_flipped_in_a_job_with_early_stopping` in `tests/simulation/test_attack_files.py`.
