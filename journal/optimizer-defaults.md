# Optimizer and regularizer defaults

## Problem

One set of defaults has to meet three conditions that conflict:

1. The logistic objective is within 0.1% of the optimum. Its slowest directions (rare keys, and the
   bias against a whole categorical column) have curvature `l2 = 1e-4`, so this needs long steps.
2. The weight test is within 2% on chains of sites with delay. Its curvature is 1 and the tracker
   mixes slowly, so this needs short steps.
3. The MLP's held-out loss is within 1% of central training, although two central runs of an
   overfitted MLP differ by more than that.

Chosen: Adam, learning rate 0.05 (0.1 for logistic regression), epsilon 1e-4,
betas 0.9 and 0.999, the squared correction added to
the second moment, 2% warm-up, quadratic decay, 2 local steps of 512 rows, the output bias
initialized from the positive rate; an MLP with 32 hidden units, embeddings of width 4 and
`l2 = 0.004 * sqrt(p * (1 - p))`.

## Method

Each figure is one run of 2,000 rounds unless stated. "Lockstep" is a scratch model of the round (one
pull and one push over four rotating permutations, 1 to 3 rounds of delay, float shares).
"Simulator" is the real protocol core on simulated time, with 2.5 rounds of latency between sites.
The tuning data sets came from the generator; those of `benchmarks/accuracy.py` were not tuned on.

| Set | Workers | Rows | Positives | Size ratio | Shards without positives |
|---|---|---|---|---|---|
| A | 8 | 200,000 | 3% | 10 | 0 |
| B | 8 | 200,000 | 0.3% | 100 | 2 |
| C | 8 | 200,000 | 10% | 100 | 2 |
| F | 24 | 60,000 | 10% | 100 | 4 |
| G | 8 | 30,000 | 3% | 100 | 1 |
| H | 12 | 100,000 | 0.3% | 100 | 2 |

X is a separate set of 160,000 rows whose signal is a product of the signs of two 20-key columns.
Its true model has a held-out loss of 0.149.

## Logistic regression: step length

Lockstep, 4 steps of 256 rows, linear decay. Objective above the L-BFGS optimum:

| Optimizer | Rate | Epsilon | A | B | C |
|---|---|---|---|---|---|
| SGD | 0.3 | | 1.910% | 7.030% | 2.344% |
| SGD | 1 | | 0.670% | 3.022% | 0.968% |
| SGD | 10 | | 0.012% | 0.051% | 0.017% |
| Momentum | 10 | | 0.007% | 0.046% | 0.004% |
| Adam | 0.003 | 1e-8 | 0.091% | 0.143% | 0.032% |
| Adam | 0.003 | 1e-3 | 0.379% | 1.445% | 0.437% |
| Adam | 0.01 | 1e-4 | 0.028% | 0.020% | 0.012% |
| Adam | 0.03 | 1e-3 | 0.011% | 0.008% | 0.006% |
| Adam | 0.1 | 1e-2 | 0.010% | 0.056% | 0.007% |
| Adam | 0.3 | 1e-2 | 0.002% | 0.001% | 0.001% |

Wrong guess: I expected the bias of per-worker Adam on rare keys to dominate, and a large epsilon to
be the cure. The gap follows the distance that the slow directions can travel; a larger epsilon at
the same rate only made it worse. SGD needs a rate of 10, which is five times its stability limit at
curvature 1. A fixed diagonal preconditioner was not built: the encoding has no key frequencies.

## MLP: regularization

Held-out loss of central training with two seeds (2,000 steps):

| `l2` | A | B | C |
|---|---|---|---|
| 1e-4 | 0.0944, 0.0946 | 0.01842, 0.01865 | 0.2593, 0.2607 |
| 3e-4 | 0.0934, 0.0933 | 0.01779, 0.01768 | 0.2461, 0.2472 |
| 1e-3 | 0.0950, 0.0950 | 0.01850, 0.01848 | 0.2351, 0.2349 |
| 3e-3 | 0.1039, 0.1041 | 0.01962, 0.01959 | 0.2374, 0.2375 |
| Logistic, 1e-4 | 0.1015 | 0.01813 | 0.2552 |

No constant is good everywhere: at 1e-4 the MLP is worse than logistic regression on B and C, and at
1e-3 it is worse on B. With a weak penalty, decentralized training overfits more slowly than central
training, so the two differ (by -8.6% on F with a linear path and embeddings scaled by 0.2). The best
value grows with the positive rate, so I tried `l2 = k * sqrt(p * (1 - p))` (central, 4,000 steps):

| Variant | A | B | C | G | H | X |
|---|---|---|---|---|---|---|
| k = 0.0005 | 0.0969 | 0.02336 | 0.2600 | 0.1699 | 0.02246 | 0.149 |
| k = 0.003 | 0.0936 | 0.01797 | 0.2352 | 0.1175 | 0.01660 | 0.150 |
| **k = 0.004** | 0.0940 | 0.01779 | 0.2345 | 0.1142 | 0.01623 | 0.150 |
| k = 0.006, random embeddings | 0.0952 | 0.01758 | 0.2345 | 0.1093 | 0.01578 | 0.169 |
| k = 0.003, linear path for keys, embeddings scaled by 0.5 | 0.0948 | 0.01758 | 0.2345 | 0.1124 | 0.01607 | 0.169 |
| k = 0.003, linear path, large columns scaled by 0.15 | 0.0946 | 0.01770 | 0.2366 | 0.1128 | 0.01603 | 0.169 |

I nearly chose the wide-and-deep variant, because the generator has no interaction between keys. X
showed that it, and k = 0.006, fail to learn one. X is bistable at k = 0.004 too: one central run at
rate 0.1 ended at 0.169. Random initial embeddings (deviation 0.3) changed no result by more than
0.8%, so they start at zero, which gives unseen keys no effect.

The best values above fit `sqrt(p * (1 - p) / m)`, where `m = n^2 / sum(1 / rows_i)` is the
effective row count. The default now has the factor `sqrt(min(1, 250000 / m))`. The cap leaves the tuned
range alone: `m` is 117,000 for the generator's default, and about 210,000 for its sets of a million
rows with a size ratio of 100. Held-out loss of one central run each, on 8 shards that were not tuned on:

| Rows | Positives | `m` | Without the factor | With it |
|---|---|---|---|---|
| 4,000,000 | 3% | 2,340,000 | 0.09225 | 0.09085 |
| 2,000,000 | 0.3% | 1,170,000 | 0.01483 | 0.01425 |

## MLP: one change at a time

Lockstep, from rate 0.1, epsilon 3e-3, 4 steps of 256 rows, linear decay. Training objective:

| Change | A | B | C | G |
|---|---|---|---|---|
| Central | 0.10075 | 0.01462 | 0.23626 | 0.06727 |
| None | 0.10093 | 0.01470 | 0.23714 | 0.06748 |
| Other minibatch seed | 0.10092 | 0.01470 | 0.23724 | 0.06732 |
| Rate 0.03 | 0.10079 | 0.01497 | 0.23618 | 0.06762 |
| Rate 0.3 | 0.10130 | 0.01486 | 0.23948 | 0.07112 |
| Rate 0.03, epsilon 3e-4 | 0.10084 | 0.01466 | 0.23612 | 0.06731 |
| Momentum 0 | 0.10122 | 0.01501 | 0.23825 | 0.06967 |
| Momentum 0.97 | 0.10075 | 0.01465 | 0.23774 | 0.06733 |
| beta2 0.99 | 0.10095 | 0.01467 | 0.23726 | 0.06748 |
| Cosine decay | 0.10092 | 0.01471 | 0.23748 | 0.06767 |
| No warm-up | 0.10090 | 0.01471 | 0.23733 | 0.06765 |
| 2 steps of 512 | 0.10074 | 0.01471 | 0.23624 | 0.06742 |
| 8 steps of 256 | 0.10097 | 0.01472 | 0.23756 | 0.06905 |
| Smoothing 0 | 0.10131 | 0.01482 | 0.24003 | 0.07016 |
| Smoothing 0.98 | 0.10095 | 0.01467 | 0.23827 | 0.06780 |
| Push fraction 0.25 | 0.10089 | 0.01468 | 0.23744 | 0.06772 |
| int8 shares | 0.10093 | 0.01471 | 0.23720 | 0.06742 |

Two steps of 512 rows are closer to central training and cheaper. The protocol's settings are not
the limit: int8 shares cost nothing, and smoothing 0.9 beats 0 and is no worse than 0.98 overall.

## The weight test on chains

Lockstep passed the weight test with every setting, which misled me. In the simulator, rate 0.05,
epsilon 1e-3 and linear decay failed on chains of six sites. The corrected direction tends to zero,
so Adam's step grows until the delayed tracker oscillates, and the end of the schedule freezes the
oscillation. Largest weight error with 12 workers:

| Change | One-way chain | Two-way chain |
|---|---|---|
| None | 5.36% | 7.54% |
| Momentum 0 | 5.03% | 7.35% |
| beta2 0.9999 | 3.58% | 8.43% |
| AMSGrad | 1.73% | 8.28% |
| Rate 0.01, epsilon 1e-4 | 0.21% | 2.38% |
| Cosine decay | 1.68% | 3.27% |
| Quadratic decay | 0.37% | 1.62% |
| Squared correction in the second moment | 0.54% | 1.12% |
| Both of the last two | 0.23% | 0.51% |
| SGD, rate 1 | 0.01% | 1.24% |

Wrong guess: I expected AMSGrad to fix it by bounding the step. The squared correction works because
it stays large exactly where the workers disagree. It slows logistic regression, so the rate is a
compromise. With 24 workers, and on B with two slow workers and 2% of messages lost:

| Squared correction | Decay power | Rate | Epsilon | One-way | Two-way | Logistic gap on B |
|---|---|---|---|---|---|---|
| No | 2 | 0.05 | 3e-4 | 1.24% | 11.24% | 0.049% |
| No | 2 | 0.02 | 1e-4 | 0.25% | 5.38% | 0.144% |
| Yes | 2 | 0.02 | 1e-4 | 0.08% | 0.29% | 0.297% |
| Yes | 2 | 0.05 | 3e-4 | 0.59% | 1.19% | 0.104% |
| **Yes** | **2** | **0.05** | **1e-4** | 0.71% | 1.20% | 0.091% |
| Yes | 2 | 0.07 | 1e-4 | 2.04% | 2.14% | 0.048% |
| Yes | 3 | 0.1 | 3e-4 | 2.12% | 1.63% | 0.053% |
| Yes | 4 | 0.15 | 3e-4 | 2.15% | 2.60% | 0.036% |

The window is narrow. With the chosen row, one site, half the workers outbound-only, slow workers, a
star and a ring of six give at most 0.0001%, and a site cut off for 40% of the run gives 0.07%.

## A separate rate for logistic regression

Objective gap on the benchmark's five data sets (8, 12, 20, 50 and 100 workers):

| Run | Rate | Gaps |
|---|---|---|
| Simulator, seed 1000 | 0.05 | 0.033%, 0.009%, 0.014%, 0.048%, 0.018% |
| Processes, seed 2000 | 0.05 | 0.078%, 0.013%, 0.094%, 0.098%, 0.049% |
| Processes, seed 3000 | 0.1 | 0.025%, 0.006%, 0.046%, 0.033%, 0.025% |

The second row passed with no margin. On its 20-worker data the simulator gave 0.046% and a second
run of processes 0.090%. Those processes ran under a load average of about 500 and skipped 5 to 13%
of their steps; I did not separate that from the staleness of pulls. I therefore doubled the rate of
logistic regression only, and measured the third row on fresh seeds. In the simulator, 0.15 instead
of 0.05 took B with slow workers from 0.091% to 0.005%, but C on a chain of four sites from 0.021% to
0.090%; 0.1 is between them. The weight test runs at the general rate of 0.05. At 0.1 it would
probably miss 2% on a chain of six, as 0.07 does; logistic loss has far less curvature than that test.

## Subnormal numbers

After 4,000 steps, 735 of the MLP's 9,581 parameters and 766 first moments were subnormal, because
the penalty decays unused units exponentially. Flushing small values every 16 steps leaves none. It
made no measurable difference on this AMD EPYC; it is there for processors that trap on them.

## Limits

- At rate 0.05, with 500 rounds the logistic gap on B is 0.25% (lockstep); with 2,000 it is 0.02%.
- `sgd` and `momentum` at rate 1 (2 for logistic regression, not measured) are stable but far from converged: SGD's logistic gap is 6.6% on B
  and 2.2% on C.
- docs/models.md has the results on the data sets that were not tuned on.
