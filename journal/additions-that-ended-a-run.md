# `members add` accepted shards that then ended the run

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| After `members add RUN/kits`, `train` exited with 2 | Those kits counted as a deployment, so no shard was recorded | They stand for their run, also in `stop`, which would otherwise leave the launcher running |
| So it did after the addition of a link to a file without a suffix | The run stored the link's target | It keeps the name of a link to a file with another suffix. Other links may be repointed later |
| With `weighting = "rows"`, a shard with 100,000 times the mean size gave exit code 4 | Its weighted gradient exceeded the limit of a share | `add` refuses a weight at which a standardized feature can do that: above 3,277 for a built-in model |

**Tests:** those with `addition` or `added_link` in their names, in `tests/launcher/test_changed_runs.py`.
