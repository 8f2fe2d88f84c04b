# The optimizer at the root

## Problem

On trees a round is one optimizer step. One set of defaults must reach, in 256 rounds, the loss of 2,048
steps of tuned Adam; pass the weight test from 20 rounds; survive the loss of its state in any round;
and be affordable at 40 million parameters.

Chosen: SOAP on tiles of 128, Adam on tables and vectors; rate `min(0.35, 3 / sqrt(rounds))`, scaled by the
width; linear decay; momentum 0.7, falling to 0 at the end; the state is handed over on schedule, and
every version carries a summary of it. Every step has the same bits on every processor.

## Results on real processes

MLP of 64 and 32 units, 256 rounds, one run each. The reference is the best of 20 settings of Adam
(rate and `l2`) after 2,048 steps on the same number of rows. "Teacher" is a generator outside the
repository: a teacher network, Zipf keys and regional sites. Its seed 0 was the tuning task. "Waves" is
`benchmarks/accuracy/long_task_data.py`. "Before" is the first measurement, with tables at the dense rate.

| Task | Workers | Adam | Trees | Before | Gossip | Gossip with Adam's `l2` |
|---|---|---|---|---|---|---|
| Teacher, seed 11 | 24 | 0.07445 | -0.91% | -0.55% | +4.52% | +3.25% |
| Teacher, seed 12 | 24 | 0.09149 | -1.16% | -0.56% | +6.37% | +5.36% |
| Teacher, seed 13 | 24 | 0.08601 | -1.27% | -0.43% | +3.47% | +2.91% |
| Teacher, seed 11 | 96 | 0.08555 | -0.44% | -0.25% | +5.49% | +5.94% |
| Teacher, seed 12 | 96 | 0.08886 | -0.43% | +0.51% | +7.64% | +7.34% |
| Waves | 24 | 0.09529 | -0.90% | -0.32% | +6.70% | +5.81% |
| Waves | 96 | 0.09370 | -0.77% | +0.14% | +8.66% | +7.92% |
| Flights, split 2 | 24 | 0.44511 | +0.04% | +3.20% | +4.56% | +3.35% |
| Flights, split 3 | 24 | 0.44650 | +0.20% | | +4.82% | +3.04% |
| Adult | 24 | 0.30238 | +1.60% | +1.34% | +1.21% | +5.57% |
| Credit | 24 | 0.41951 | +1.44% | +1.69% | +9.35% | +9.43% |
| Movies | 24 | 0.47387 | +1.52% | | +2.20% | +1.05% |
| Wages | 24 | 0.34017 | -0.15% | | +1.70% | +0.94% |

The rate of tables was changed because of the flights result, so that set is tuned on; movies and wages
were added afterwards. Adam's rates were 0.007 to 0.056 in rows with a "before", and 0.014 to 0.112 in the others.

Three small public sets miss 0.5%. For adult and movies the cause is the default `l2`: against Adam at
that `l2` the gaps are +0.34% and +0.06%. On credit SOAP overfits more than Adam. A penalty 1.7 times as
large removes credit's gap and raises adult's to 2.2%, so no constant serves both.

## Each choice by itself

Lockstep simulation of the tuning task, 24 workers, 256 rounds, mean of two initial models. Differences
under 0.0002 are noise. Adam after 2,048 steps has 0.0958.

| Change | Loss |
|---|---|
| None | 0.09534 |
| Adam, best of six settings | 0.09629 |
| Momentum 0.9 | 0.09554 |
| Momentum does not fall at the end | 0.09537 |
| Gossip's epsilon, 1e-4 | 0.09668 |
| Gossip's beta2, 0.999 | 0.09538 |
| Gossip's quadratic decay | 0.09585 |
| No width scaling | 0.09833 |
| Tables at the dense rate; at the unscaled rate | 0.09527; 0.09565 |
| Tiles of 16 | 0.09562 |
| New eigenbases in every step; every 60 (chosen: 8) | 0.09531; 0.09600 |
| A quarter of the workers compute in every third round only | 0.09623 |

With two hidden layers of 512 and 64 rounds, the defaults give 0.0980, tiles of 64 the same, single rates
of 0.004 and 0.06 give 0.1008 and 0.0997, and Adam 0.0999. At 1,024 rounds the default rate beat half and
twice itself by 0.0002. At 20 rounds it is too high for a network (0.1058, against 0.1035 at about half of it,
both with unscaled tables); the weight test decided that.

### Tables

Wrong guess: one rate suits all tables. PyTorch's start with deviation 1 and must forget that: on
movielens, the unscaled rate ends 0.2% below central training and the dense rate 5.2% above. A rate that
follows the table's current size ended 1.8% above, because it falls as the penalty shrinks the table. So
the initial deviation sets it. For tables that start at zero, the one-epoch task favored the dense rate. Over many
epochs they then memorize rare keys: flights had +1.9% and +2.4% in two lockstep runs, and -0.6% and
-0.8% at 2.5 times the rate. The geometric mean of the two rates costs nothing on either.

## The weight test

Largest weight error over 2 to 100 workers, in lockstep with 16-bit rounding. Cells are the quadratic
loss / logistic regression with a private feature.

| Settings | 20 rounds | 30 | 64 |
|---|---|---|---|
| Rate at most 0.2, momentum 0.9 | 250% / 68% | 131% / 21% | 3.2% / 5.0% |
| Momentum 0.7 | 22% / 9.3% | 4.5% / 1.7% | 0.01% / 0.01% |
| And falling to 0 by the last 20 rounds | 0.00% / 4.3% | 0.00% / 0.16% | 0.00% / 0.02% |
| **And a rate of at most 0.35** | 0.00% / 0.04% | 0.00% / 0.01% | |
| The same, a quarter of the totals stale until the last 10 rounds | 0.01% / 0.11% | 0.00% / 0.03% | |

The chosen row passes at 14 rounds too (0.8%). Momentum `m` contracts an error by at best `sqrt(m)` a
round. Without it, the decaying rate passes through the reciprocal of each curvature, which removes that
component. On real processes the logistic error at 20 rounds was under 0.01% with 2, 6 and 24 workers.
A quadratic whose parameter is a 32 by 32 matrix has a scaled rate, and needs 64 rounds.

## State

| | Every 60 rounds | Every 8 rounds |
|---|---|---|
| Handed over in bfloat16 | 0.09534 | 0.09531 |
| Lost | 0.09545 | 0.09613 |
| Lost, without the four rounds of warm-up | | 0.09634 |

Wrong guess: the first version handed nothing over. That costs only 0.1% at 60 rounds a term, but 0.8% at 8, and
a job of 64 rounds failed the weight test (2.1%) because its last term began in round 60. At 40 million
parameters a handover is 194 MB and 0.6 s of one core, against 2.8 s for the first eigenbases after a loss;
a regular step is 0.29 s. The loss of a large table's moments was not measured.

Adam without state takes a full step however small the gradient is. The worst loss of state near the end left
a weight error of 57% at 20 rounds, 10% at 128, 2.9% at 256 and 0.3% at 2,000 (rate at most 0.2). So a failover
in the last 16 rounds repeats them, after which the error is at most 0.11% from 14 rounds on.

### A summary in every version

That 0.11% was measured with 16-bit rounding. With 8-bit pushes the fuzzer found five jobs of 20 to 45 rounds
up to 36% off. A converged model's sums are exactly 0 for the whole repeat, until the dither yields one
rounding unit in the last round. With no second moment, that is a step of the full rate.

Lockstep weight test with dithered 8-bit pushes, 2 to 60 workers, and one to four failovers in the last 20 rounds.
Cells are the worst error of 312 runs on the quadratic loss. "Loss" is the waves task at 256 rounds with a
failover every 60; without failovers it is 0.09455.

| Rule | 20 rounds | 30 | 45 | 100 | Loss |
|---|---|---|---|---|---|
| No state | 36.5% | 2.2% | 16.1% | 6.1% | 0.09467 |
| Epsilon is the pushes' mean rounding unit | 12.1% | 1.6% | 0.9% | 0.9% | |
| Second moments start at the tensor's mean square, worth one step | 11.9% | 7.8% | 2.2% | 1.0% | 0.09477 |
| Worth all earlier steps | 3.3% | 0.9% | 1.3% | 0.9% | 0.09525 |
| Times `(16 / remaining rounds)**2`, at most 1 | 3.3% | 0.9% | 1.3% | 0.9% | 0.09475 |
| The fourth power instead | 3.3% | 0.9% | 1.3% | 0.9% | 0.09463 |
| **And the mean square never falls in the last 16 rounds** | 0.8% | 0.8% | 0.9% | | 0.09459 |

Logistic regression went from 2.8% to 1.4%. Each header has 8 bytes more for each tensor.

Wrong guesses: that the rounding unit is the right scale (one unit is still half a step); that the true mean square
is harmless (one value for a whole matrix suppresses SOAP's weak directions for 100 steps); and that the summary
replaces the warm-up (0.09633 against 0.09584 with a failover every 8 rounds) or the clipping of vectors' steps
(logistic error 4.8%). A user's PyTorch optimizer has no summary.

## Many key columns

Logistic regression with 60 key columns ended 6% off after 200 rounds, without faults. Wrong guess: it had not
converged. It had by round 150, and diverged at 170. The table moves the logit by 60 times its rate, and the stability limit
`(1 + m) / (1 - m)` falls faster than the rate while the momentum `m` falls. The burst inflates the second moments of
the dense weights, which then cannot return. In shorter jobs the first oscillation does the same.

Lockstep, 15 workers, exact gradients; cells are the weight error. Costs are held-out losses on waves, flights, adult,
movielens and a generated task with 40 Zipf key columns ("40 keys"), of which the worst are named.

| Rule | 20 rounds | 32 | 64 | 200 | Cost |
|---|---|---|---|---|---|
| Before | 15.5% | 19.3% | 15.4% | 6.0% | |
| Table rate over `sqrt(columns)` | 2.2% | 0.1% | 0.1% | 0.1% | 40 keys +5.1% at 32 rounds; PyTorch modules do not state the count |
| Over `columns` | 0.1% | | 0.0% | 0.0% | 40 keys +8.7% at 256 rounds |
| The stability limit falls with the root of the remaining rounds | 15.5% | 28.0% | 4.8% | 0.0% | MLP +0.2% to +2.3% at 64 rounds |
| Every table's rate tapers in the second half | 14.6% | 17.9% | 1.1% | 0.0% | MLP: flights +0.7%, movielens +1.9% |
| **Tables with one value a key follow the square of the schedule** | 3.5% | 1.9% | 0.2% | 0.0% | At most +0.02% at 64 and 256 rounds; 40 keys +1.9% at 32 and +4.8% at 20 |
| The cube | 2.1% | 0.4% | 0.2% | 0.0% | 40 keys +6.1% at 32 and +9.4% at 20 |

The chosen rule leaves an MLP's embeddings alone. 200 columns need 64 rounds (1.9%, before 69%); 20 pass at 20 rounds. On real
processes with early stopping, 40 keys went from 0.28260 to 0.28219 and movielens from 0.57243 to 0.57254.
`kills --key-columns 60 --faults 30` at the default rate has a largest weight error of 0.003%.

## The same bits on every processor

Co-signers repeat each step. With BLAS products, SOAP's digest differed between two OpenBLAS core types on one machine.

| Source of differences | Replacement |
|---|---|
| BLAS products | A kernel that is vectorized across columns only |
| `eigh` | Householder reduction and implicit QL in float64 |
| `np.sum` of over 8,192 values, which differs between NumPy 2.0 and 2.4 | A kernel with 64 fixed lanes |
| libm's `pow` and `sin` | Repeated squaring, and a Taylor series |
| A table's initial deviation | Rounded to five bits at the first step, then carried in the summary |

The kernels use no fused multiply-add: a build without that instruction would need a library call for each term. On
this machine (AMD EPYC, AVX-512) separate multiplies and adds are no slower than BLAS; Intel processors were not measured.

| CPU time on a busy machine | BLAS and LAPACK | Ours |
|---|---|---|
| Product of 128 by 128 | 51 to 67 µs | 29 to 51 µs |
| The same with plain loops, whose sums GCC keeps on the stack; fully unrolled | | 115 µs; 1,000 µs |
| Eigenvectors of 64; of 128 | 0.41 ms; 1.8 ms | 0.19 ms; 1.2 ms |
| Step at 11,000 parameters, three alternating runs | 0.44, 0.43, 0.43 ms | 0.34, 0.35, 0.34 ms |
| Step at 40 million | 263, 284, 342 ms | 238, 278, 220 ms |

The paper's power iteration has the same loss (waves 0.09452 against 0.09453, flights 0.44325 against 0.44334). It
needs a full decomposition for its start anyway, and LAPACK's QR alone takes 0.9 ms. Jacobi was not built. Aligning
the eigenvectors to cache lines gained nothing. On 24 real processes without the defence, waves has 0.09455 and
flights 0.44410: 0.8% and 0.2% below the Adam figures of the first table.

The pinned digest is equal for SSE2, AVX2 and AVX-512 builds, for NumPy 2.0 and 2.4, and with subnormals flushed.
A C driver of the matrix and Adam kernels gave one hash with GCC, Clang, and AArch64 under QEMU.

## A user's PyTorch optimizer on co-signers

One process led with AVX-512, and another repeated 60 steps with `ATEN_CPU_CAPABILITY=default` and its own initial model, of
which 2,734 values differed. The network had embeddings, BatchNorm and a cosine schedule. For 16 configurations of `torch.optim`, few steps
were equal, all were within 1/32 of each block's largest step, and all states matched. Muon iterates in bfloat16, and passed 24
steps: its error reaches 0.083 of a block's largest step, but only 0.5% of the step's norm. With the tolerance changed to
1/64 of the whole step and 1/4 of a block's largest, all 17 pass every step.

States match within 2^-6 of each value, plus 2^-16 of its block's largest. A tensor without negative values gets 2^-32 instead,
because a leader that zeroes a small second moment would enlarge the next step without bound.

Wrong guess: that loops which run one program have one learning rate. A loop that counts its own batches or epochs does not, and 20
workers with rates 3% apart from one to the next never finished. So the leader's decision has its rates. A co-signer adopts one only if its own loop sets that rate, within a
factor of 16, and up to twice its own peak. The decision also lists the parameters that had a gradient, which a root without rows cannot know.
