# A rollback to the best version lost about 10 steps

**Found by** the fuzzer, in simulation: seeds 1100864 and 1101199. Both jobs are far from converged without faults, and all weights were equal.

**Cause.** The optimizer's state was saved after the best version, so that rollback set the momentum to 0. It then takes about 10 rounds to grow back. In the first seed, the
parameters ended at 0.0080 instead of 0.0099.

**Fix.** A built-in optimizer keeps that momentum. While a job improves, its best version is at most one interval before the saved state, so the momentum
is nearly the right one. In simulated jobs of 60 to 200 rounds with one absence, the largest distance from the fault-free model fell from 7% to 1.4%.

The momentum was discarded because it has the direction of discarded steps. That still matters, so it is still discarded, if a worker was absent
shortly before the saved state, or joined after the best version. A custom optimizer's state can also hold a copy of the later model.

**Open.** Those rollbacks lose their 10 steps, as does one whose saved state a failover has lost. An exact rollback would need the state of each best version.

Case `1100864` passed with the fix, but a later change of the waits reordered its lost messages. A worker now loses its connection in the first round of a full repeat.
A second one would exceed twice the job's rounds, so that worker is named, and the case is an expected failure. Seven other timing seeds pass before and after that change.

**Tests:** the stored case `1101199`, and `tests/protocol/test_rollback_momentum.py`, with an expected failure for a custom optimizer.
