# The optimizer at the root

## Problem

On trees a round is one optimizer step. One set of defaults must reach, in 256 rounds, the loss of 2,048
steps of tuned Adam; pass the weight test from 20 rounds; survive the loss of its state in any round;
and be affordable at 40 million parameters.

Chosen: SOAP on tiles of 128, Adam on tables and vectors; rate `min(0.35, 3 / sqrt(rounds))`, scaled by the
width; linear decay; momentum 0.7, falling to 0 at the end; the state is handed over on schedule.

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
