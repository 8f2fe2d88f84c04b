# `train` resumed a run on other shards

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `data.shards` named unrelated Delta tables. The run returned its old model, or a mixture of both data sets | A table may lose every recorded file, so any table passed for a moved one | At a new path, a shard needs a recorded file, or one of its worker's latest start |
| An added worker's file was overwritten, and the model had only the new rows | Only its worker checked it, which accepts any content at the previous path | `train` compares it with the signed digests |
| After a removal, a new `site-3/data.csv` was ignored | Its name passed for the moved shard of the removed worker | It also needs one of that worker's signed digests |

**Cost.** A table that moved and lost all known files while the run was stopped is refused. A symbolic link from its old path shows that it is the same.

**Open until the IDs of shard-identity.md.** The last two checks accept any table, and any shard without signed digests. An added directory is not compared either:
a second independent test showed that this refused runs of 0.4.0 with a rolling window.

**Tests:** `test_another_table_is_no_moved_shard` and the three after it, in `tests/launcher/test_changed_runs.py`.
