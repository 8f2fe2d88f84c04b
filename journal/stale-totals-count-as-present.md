# A paused worker's stale total counts as present

**Found by** an independent test of applied weights, on real processes. One of three PyTorch loops paused once. In four runs
with Adam and Adagrad, that worker's final loss was 1.0% to 1.9% higher, and nobody was named. With SGD it was 0.1% higher.

**Cause.** A worker's last total stayed in the sum for up to 64 rounds, and the tally counted it as a contribution. So its applied
weight stayed 1, and nothing was rolled back. An adaptive optimizer follows that one minibatch's gradient at its full rate.

**Fix.** A total expires after 4 rounds. The leader then waits for a slow worker, and a hung one becomes absent, which a rollback repairs.
Counting old totals as absent was rejected on paper: a worker that is always slow would need a rollback that repeats its deficit.

Cells are the rise of the affected worker's own held-out loss, in percent, in one simulated job of five workers with private keys.

| Job | Speed | Up to 64 rounds | 8 | 4 |
|---|---|---|---|---|
| `soap`, 100 rounds | 1/40 | 2.2 | 1.1 | 0.4 |
| `soap`, 300 rounds, 64 rows a minibatch | 1/3 | 0.3 | 0.3 | 0.3 |
| | 1/40 | 3.9 | 4.2 | 0.7 |
| The same with `adam` at a constant rate | 1/40 | 3.3 | 1.9 | 0.7 |

A slow worker still reads fewer rows, so its gradient is noisier. That shows where noise dominates the loss: with `adam` at a constant rate, 32 rows a minibatch and
200 keys a worker, a tenth of the speed cost 8.0% before, and costs 3.6% now. Only waiting in every round would remove that.

**Cost.** In simulations of 12 and 30 workers, two at a third of the speed lengthen the job by at most 3%. At a twentieth, it takes twice as long as before.

**No age is both fast and right.** A very slow worker sets the job's pace, so other ages were simulated on that constant-rate job, with three workers, 1,000 rounds and one seed.
Cells are the rise of the slow worker's own loss, and the job's time as a multiple of the fault-free time. No run named the worker.

| Speed | Age 1 | 2 | 4 | 16 | 64 | 256 |
|---|---|---|---|---|---|---|
| 1/10 | 0.9%, 5.0 | 1.3%, 4.2 | 3.4%, 3.2 | 8.3%, 1.3 | 8.0%, 1.3 | 8.0%, 1.3 |
| 1/100 | 0.7%, 68 | 1.6%, 46 | 4.6%, 29 | 18%, 11 | 52%, 6.0 | 62%, 4.5 |

No other use of the late gradients can replace the wait. At 1/100 and age 256, the worker supplies 66 minibatches instead of 1,000. The best estimator
from that many rows, the posterior mean under the true prior, has 3.1% more loss than from all.

A lower age slows ordinary jobs. With one of ten workers at a third of the speed and one minibatch a round, ages 4, 2 and 1 took 165, 197 and 249 simulated seconds,
against 152 without a slow worker. So the age stays 4, and the added noise stays open.

Since the last 128 rounds of such a job [reuse no total](convergence-under-message-loss.md), the rise is 2.0% at 1/10 of the speed, and 3.0% at 1/100.

**Test.** `tests/protocol/test_stale_totals.py`.
