# A paused worker's stale total counts as present

**Found by** an independent test of applied weights, on real processes. One of three PyTorch loops paused once. In four runs
with Adam and Adagrad, that worker's final loss was 1.0% to 1.9% higher, and nobody was named. With SGD it was 0.1% higher.

**Cause.** A worker's last total stays in the sum for up to 64 rounds, and the tally counts it as a contribution. So its applied
weight stays 1, and nothing is rolled back. An adaptive optimizer follows that one minibatch's gradient at its full rate.

**Fix.** None yet.

**Test.** The `stall` case of `tests/protocol/test_stale_totals.py` is an expected failure. In that simulation, the stalled worker
ends with 0.9% more loss. The `kill` case has the same interval, ends with 0.3% more, and passes.
