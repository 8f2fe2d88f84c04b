# Each failover lowered the weights of risky keys

**Found by** an independent test of the clients, on real processes with default settings. Three leaders without rows were killed in turn, so no rollback followed.

| Leader kills in 2,000 rounds | Mean weight of 124 risky keys (L-BFGS: 0.914) | Average precision (L-BFGS: 0.1070) |
|---|---|---|
| 0 | 0.904 | 0.1068 |
| 9 | 0.796 | 0.1037 |
| 48 | 0.550 | 0.0966 |
| 48, with the fix | 0.905 | 0.1068 |

**Cause.** The state of a built-in optimizer counted as recomputable, but its second moments remember rare positives for hundreds of rounds. After a reset,
a positive is divided by a large part of its own size, and the negatives before it only by the floor. That is the bias of rare-positives.md, once for each failover.
Dense rare flags had it too. A rollback after a failover, or to the best version, also reset the state.

| Option | Why not |
|---|---|
| Second moments start at the floor, with full weight | A frequent key would take steps of up to 60 times the rate |
| Replicate only the tables | Dense flags keep the bias |
| The state in every version | It is exact, but a version of a dense model has five times the bytes, and nine during an absence |
| More often just after a failover | The largest versions would follow each timeout, and could cause the next |
| **The state in every 16th version** | |

**Fix.** The last row. Later versions retain that state, their digests cover it, and a snapshot has it. A new leader continues from it, also with its momentum, so no step is lost.
A rollback replicates the state at once. If a savepoint is newer than the replicated state, that state is saved for it. A rollback to the best version keeps the second moments.
The state of a sparse model made its log over four times the tested limit, because unused second moments are at the floor. So each array is now encoded relative to its least value.

**Open.** A positive among the lost gradients has moved the model, but is not in the divisor of later negatives. So a bias remains in proportion to the lost
fraction of all rounds. Cells are relative to the run without a failover, in lockstep simulations with failovers in random rounds.

| Versions between two states | Risky keys above, a failover every 40 rounds | Every 3 | Scores of the test's keys and flags, every 170 | Every 26 |
|---|---|---|---|---|
| 1 | +0.1% | +0.2% | 0.0%, 0.0% | 0.0%, 0.0% |
| 8 | 0.0% | 0.0% | -0.4%, +0.1% | -2.2%, -3.6% |
| 16 | 0.0% | -0.6% | -0.3%, -0.7% | -3.6%, -7.5% |
| 60 | -0.1% | -3.7% | | |

**Tried.** A leaky bucket in the roots' state put that state in every version after the third loss within 256 rounds. In the test's simulated job, the scores
were then at most 3.9% too low with 1 to 80 restarts, instead of up to 31%. With 256 such versions after every loss, they were at most 1.6% too low.
We kept neither rule: large versions can exclude a worker behind a slow link, and their timeouts would cause more of them.

**Tests.** `tests/protocol/test_repeated_failovers.py`, where 20 restarts in 600 rounds are an expected failure. They left the scores 49% and 71% too low before the fix, and leave 5% and 3%.
