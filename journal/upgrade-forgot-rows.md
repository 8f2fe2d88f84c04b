# An upgrade forgot that a worker had rows

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A worker's coefficient ended at 0 instead of 1.2, nobody was named, and the audit passed, if the worker:

1. had restarted on an empty shard under 0.4.0,
2. had gained its first rows under 0.3.0, and was absent after the upgrade, or
3. had been added without statistics under 0.3.0, and had an empty shard after the upgrade.

**Cause.** Release 0.4.0 stored `is_empty` from a worker's report, and only a later report cleared it. An import from 0.3.0 has no count of totals,
by which the roots know that a worker has had rows.

**Fix.**

1. The upgrade's idle version clears `is_empty` of the workers that were provisioned with rows or have a weight. `export` clears it for the former.
   `total_count` includes empty totals, so it no longer bounds the absence of a worker that is empty or was provisioned so. With that bound, rows
   that returned after the upgrade had 69% of their weight in a simulation.
2. In a job that 0.3.0 or earlier provisioned, a worker counts as empty only once it reports so, unless its weight in the objective is 0.
3. The converted log keeps the worker's training loss, which is 0 if it never had rows. Its empty totals carry that loss, and then count as absent.
   For a PyTorch loop that passed no loss, a nonzero gradient in the last checkpoint stands for it. If 0.4.0 has converted the log, the worker reads
   `commits-N.log.gossip`, and its total clears `is_empty` in any step. On real processes, both jobs ended with a coefficient of 0.02 or less instead of 0.98.
   They now name that worker, and not one that was always empty.

**Cost.** In a job of 0.3.0 or earlier, an empty worker that never starts after the upgrade is named. A job of 0.4.0 in which an empty shard gained rows can train once more.
An imported worker that never had rows reads the copy of its old log at each start. An empty loop is named too if it was killed before its second checkpoint, because the first has no gradient.

**Open.** A shard with signed or undescribed rows that was empty for a time under 0.4.0, and had rows again before the upgrade, has a full `total_count`, and
its `weight` recovers. Without that bound, every job that is upgraded after about 40% of its schedule would train again.

In a job that 0.4.0 imported, an undescribed shard that became empty under 0.4.0 is named only if its worker starts again, with a copy of a log that shows rows.
The tally cannot replace that evidence: an import gives a `weight` to every member, so clearing `is_empty` by it would name every worker of a neutral zone.
A loop that passed no loss and was already empty under 0.3.0 has no evidence either.

**Tests:** those with `rows` in their names in `tests/compatibility/test_prior_rates.py` and `tests/protocol/test_imports.py`.
