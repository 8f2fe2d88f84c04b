# Readers that ignored `set`

Three independent tests found that `set data.label_delay` reached neither the validation of new files, nor a restarted worker, nor `members add`. Each read the manifest's table.
A worker now opens its shard with the amendments of its log, and the commands use `Cluster.job`. A search for the same mistake found `speedup`, which divided by the first `local_steps`, and the clock of a run's worker.

A job file that gained the `rounds` of a `set` was also refused, because the default of `early_stopping` depends on that key.
`tests/steering/test_all_keys.py` sets every key, and checks the rows and the round size at running, restarted and added workers.
