# A rate that the loop sets hid a wrong weight

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A loop wrote a cosine rate into `param_groups`. One of three workers was absent from round 500 to 930 of 1,000.
Its true weight ended at 0.02, and every worker logged full weights.

**Cause.** Without a scheduler, the tally took every rate for the peak. It counted the last rounds, whose rate is near 0, as a full repair.

**Fix.** The [rollback](undertrained-returned-worker.md) discards the rounds that lacked the worker, whatever their rates were. The same job now
returns from round 933 to 506, and ends with true weights of 1.00.

An independent test of that fix killed a worker 12 rounds before the loop divided its rate by 10. The job had excused those rounds by later ones at the old
rate, and the true weight ended at 0.94. So once a version's summary shows that a loop has set a rate, the job expects no later steps, releases
a savepoint that relied on them, and rolls back every absence. Doing so for all loops would discard the optimizer's state at every restart of a worker.

While another worker was absent too, the rollback waited, and later rounds still counted at equal rates. The tally now gets each step's true rate, which all
roots derive from the leader's proposal. A rate that the loop sets in every round was missing from the summary, so such a job did not count as having set one. It now does.

**Cost.** In such a job, every absence causes a rollback. One shortly before the loop's first change of a rate starts the job again.

**Tests:** those with `unknown` in their names in `tests/protocol/test_rollback.py`.

A layer that the loop freezes later hid a weight of 0.51 in the same way, so a freeze after round 0 also counts as an unscheduled rate.
An absence that later steps have outweighed before the freeze is within the tolerance.
