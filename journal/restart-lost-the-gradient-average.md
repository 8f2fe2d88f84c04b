# With the defence, a restart changed the model

**Found by** an independent test of the optimizer's replicated state, and by the fuzzer: seed 1100023.

**How it showed.** 20 `MeshOptimizer` processes with Adam and 100 rounds equal one PyTorch process within 1.4e-7. After a stop or a SIGKILL of half
or all of them, the parameters were 1% to 2.4% off, and no worker was named.

**Cause.** The roots recover the gradient from two successive means of the workers' moving averages. Their previous mean survived a restart, but a worker's
average was only in memory. The inversion multiplied that discontinuity by the horizon.

**Fix.** The logged total is that average, so a restarted worker decodes the one that ends at the version's data position, and continues from it.
A logged total also has its version's `repeated_rounds`, so that only a later rollback resets the average.

Restoring it once, before the first gradient, left errors of 0.6% to 3.3%. A restarted loop answers the task for its logged version with a gradient at
the current one, which then counted twice. The logged totals therefore stay the source until a version has applied a total of the new process.
Six runs with the original script, three of them with four faults each, then ended within 1.4e-7.

**Open.** A worker that has lost its log and returns without a rollback starts a new average. That moved the same job's parameters by 1.7%, and by 1.3e-7 with
`tracking.smoothing = 0`. The roots keep only the mean, so they cannot take the lost average out of it. Resetting all averages on such a worker's
word was rejected on paper, because one attacker could then turn the smoothing off.

**Test.** `tests/protocol/test_defended_restarts.py`, with an expected failure for the lost log, and the stored case `1100023`.
