# Under row weighting, the first rows of an empty shard were ignored

**Found by** an independent test of the clients, on real processes.

**How it showed.** A shard that was provisioned empty gained 5,000 rows with 40% positives. Its worker logged `shard_changed`, the job exited with 0 and named nobody,
and the model predicted 3% for those rows.

**Cause.** Weights are fixed at provisioning, and this one was 0. The worker reported a gradient with that weight as an empty shard.

**Fix.** Such a gradient is an error with the remedy, also in a PyTorch loop. Only a signed amendment can give a worker another weight, because parents check it.
After `members remove` and `members add`, the same job predicts 40.2%.

**Test.** `test_rows_with_an_objective_weight_of_0_are_refused` in `tests/protocol/test_empty_shards.py`.
