# The default optimizer on the reference task

## Problem

The time to the target should be half of the best peer's. The exchange can at best equal the peer's, so the rest had to come from fewer rounds. The
default optimizer saved only 8% of them, took a pass over the whole table, and needed 2 s for a step of a dense 40M model.

Chosen: SOAP with new bases in every step, from one step of the power iteration; Adam for matrices beyond 3M values; and for tables from 65,536 rows,
Adagrad with one sum for each row and a lazy penalty. row-sampling.md has the cheaper gradient, and peer-tuning.md the peers.

Unless stated, a figure is one lockstep run of `reduced` with seed 0 and products in bfloat16. `30 x 2` is 30 rounds of 2 batches of 4,096 rows for each worker.
The target is 0.1352. Runs that differ only in rounding are 0.0001 apart, and 0.0009 is about a tenth of the rounds.

## The limit

A filter that knows the true network and the workers' offsets, and estimates each key's effect by a diagonal Kalman update, is about the best that any optimizer can do.

| Batches for each worker | 16 | 24 | 40 | 56 | 80 |
|---|---|---|---|---|---|
| `reduced`, target 0.1352 | 0.1419 | 0.1388 | 0.1351 | 0.1329 | 0.1309 |
| `reference`, target 0.1371 | 0.1491 | 0.1468 | 0.1439 | 0.1418 | 0.1397 |

So the task is limited by its rows. On `reduced` the filter needs 40 batches, where Adam and Adagrad need about 70. No optimizer can halve the rows.
One can only use more rows in fewer rounds.

## Outdated bases

The fraud example ended at 0.289 in 20 rounds, and at 0.25 with half the rate. I took that for a rate that is too high. But the bases were renewed only in every eighth step.
In an outdated basis, the strongest direction has a component in every coordinate, and Adam normalizes each. So the step along the direction with the highest curvature grows with the tile's size.

| New bases | Fraud example, 8 seeds | 40 x 1 | 30 x 2 |
|---|---|---|---|
| Every 8 steps, the earlier default with its other rules | 0.264 to 0.305 | 0.1560 | |
| Every 4 | | 0.1532 | |
| In the first 10 steps, then every 3 | | | 0.1376 |
| In every step, by a full decomposition | 0.243 to 0.246 | 0.1401 | 0.1365 |
| **By one power iteration and Householder's QR** | | | 0.1364 |
| The same, without rotating the second moments, as in the paper | | | Diverged |

The earlier tuning saw nothing of this in 256 rounds, whose rate is lower. Starting the iteration from the identity costs nothing, so the full decomposition is deleted.

## Dense layers, one change at a time

| From 0.1365, at 30 x 2 | Loss |
|---|---|
| Tiles of 64; of 32 (chosen: 128, which keeps the stored state) | 0.1364; 0.1371 |
| A basis only for the inputs; only for the outputs | 0.1374; 0.1392 |
| Muon on the same tiles, the better of two rates | 0.1377 |

| From 0.1363, at a higher rate | Loss |
|---|---|
| No Nesterov term | 0.1365 |
| The momentum of matrices falls to 0 by the last 20 rounds | 0.1372 |

That fall exists for the weight test, which has no matrix. Keeping the vectors' momentum too gained another 0.0005, so it now applies only to models without matrices.
No gain: weight decay, `beta2` from 0.9 to 0.99, no warm-up, a constant first half of the schedule, tiles of 256. At 18 x 4, a rate of 0.5 instead of 0.35 gained 0.001, and momentum 0.8 a further 0.0003.

## Table rows

| Rule, at 30 x 2 | Loss |
|---|---|
| Adagrad at a constant rate, with a sum for each row; the rate halved | 0.1362; 0.1362 |
| The power 3/4 of the sum instead of its root | 0.1363 |
| Ten times the floor | 0.1369 |
| Adam's equivalent: the rate times `sqrt(t)` and the linear decay | 0.1369 |
| **A constant rate that falls in the last quarter** | 0.0005 above the constant one |

A sum for each value was no better than one for each row, and takes 16 times the state. With the true network, Adagrad reaches 0.1334 in 56 batches, against the filter's 0.1329. So
the remaining gap is the network's. I expected the 15 surplus dimensions of a row to be the noise. But rows of 1 and 3 values end at 0.1372 and 0.1369, and whitening or sharpening by the rows' covariance changes nothing.

The constant rate is best in one epoch, and fails over many. Held-out losses of an MLP on public sets, in lockstep, with every table forced to be sparse:

| Table | movielens, 32 rounds | 256 | flights, 32 | 256 | votes, 256 | stops, 256 |
|---|---|---|---|---|---|---|
| Dense, before all changes | 0.5655 | 0.5684 | 0.4524 | 0.4354 | 0.2612 | 0.3025 |
| Dense | 0.5604 | 0.5677 | 0.4501 | 0.4343 | 0.2618 | 0.3026 |
| **Sparse** | 0.5657 | 0.5537 | 0.4504 | 0.4355 | 0.2620 | 0.3026 |
| Sparse, without the fall | 0.5743 | 0.5715 | 0.4519 | 0.4388 | 0.2621 | 0.3029 |

Logistic regression with a sparse table was within 0.08% of the dense one from 256 rounds on, and 0.4% at 32.

Those runs had the dense table's factor for the width, which makes the rate up to 7 times that of the reference task. An independent test with 12 columns of 20,000 keys then
ended 1.3% higher, because all columns correct the same residual. The factor is now 0.2, and a table with one value a key follows twice the decay. In lockstep, with 300 rounds:

| Rate of the sparse table | Logistic, 12 columns | 1 column of equally frequent keys | MLP, 12 columns | MLP, 2 Zipf columns |
|---|---|---|---|---|
| Dense table | 0.2748 | 0.4902 | 0.2753 | 0.3376 |
| First choice | 0.2778 | 0.4924 | 0.2782 | 0.3337 |
| 0.3 times, and times the decay; the MLP at 0.5 times, which is about the choice | 0.2748 | 0.4904 | 0.2762 | 0.3352 |
| 0.2 times, and times the decay; the MLP at 0.25 times | 0.2748 | 0.4918 | 0.2756 | 0.3404 |

The penalty is implicit: a row is divided by `1 + rate * l2 * missed steps`. That has the right fixed point for any interval between uses, and the model never has pending changes.
A row that is never used again would keep its weight, so each step also visits a fixed number of rows in turn.

## Formats and overlap

| From 0.1366, at 30 x 2 | Loss |
|---|---|
| 8-bit dense values in the total; 4-bit rows | 0.1365; 0.1365 |
| The largest 30% of the total's rows, with feedback; 10% | 0.1367; 0.1376 |

| Gradients one step old, at 40 x 2 | Loss |
|---|---|
| Default settings | 0.1394 |
| At a model one step ahead | 0.1408 |
| Momentum 0.4 | 0.1416 |
| 0.7 times the dense rate; 0.5 times | 0.1378; 0.1384 |
| **0.7 times, and momentum 0.85** | 0.1373 |
| 0.6 times the table's rate | 0.1393 |

So overlap needs about half as many rounds again at 2 batches, and a fifth at 1 (0.1359 at 72 x 1). I expected a step ahead to help, and less momentum. Both hurt: the error is an oscillation, which they pass on.

With all changes, 11 of the 15 cells of `benchmarks.accuracy.public_data --seed 3` were run again on real processes. They were 0.1% to 1.1% above central training, and at most 0.6 points
above their earlier values. The MLP on adult had +1.9%, +0.5% and +0.7% in three runs on a loaded machine. In lockstep its best loss is 0.3191 now, and was 0.3192.

## At full size

`reference`, seed 0, whose target is 0.1371. The last column is interpolated or extrapolated.

| Optimizer | Schedule | Loss | Rounds to the target |
|---|---|---|---|
| Ours, with row sampling | 48 x 4 | 0.1379 | 55 |
| The same at 1.7 times the rate, with momentum 0.8 | 48 x 4 | 0.1379 | |
| Ours | 32 x 8 | 0.1366 | 29 |
| Ours, with overlap | 100 x 2; 64 x 4 | 0.1378; 0.1368 | 113; 61 |
| Adam and Adagrad | 90 x 2; 60 x 3 | 0.1379; 0.1381 | 104; 72 |
| The same, with overlap | 100 x 2 | 0.1402 | 160 |
| Muon and Adagrad | 56 x 4 | 0.1379 | 65 |

Without overlap, ours and Adam need 210 to 230 batches, and ours includes the tenth that the sampling costs. What SOAP adds is that 8 batches a round, or overlap, cost it almost no rows.

## The step

`python -m benchmarks.peers.steps`, and the least time of each kernel on one core of a busy Xeon:

| Part | Work | Roofline of a core | Measured |
|---|---|---|---|
| A tile of 128 by 128 | 14 products and 2 QR: 70 MFLOP | 0.84 ms, at 83 GFLOP/s without fused multiply-add | 1.26 ms. It was 3 ms with the full decomposition |
| 600,000 of 2.4M rows | 135 MB of memory traffic | 11 ms, at 12 GB/s | 15 ms |
| Adam on 40M values | 1.6 GB | 130 ms | 115 ms |

The reference model has about 100 tiles, so a step is 141 ms of CPU. Fused multiply-adds would halve the products, but a processor without them could not repeat the bits at a usable speed.

## A second search, for few rounds

With cheaper rows, the best schedule has about 24 rounds. `search.py` of commit b82e95e8 ran about 130 variants in lockstep, with 6 workers and a sixteenth of the model. It was written for a GPU, and none was available.
The changes are from 0.1277, at 24 x 10, in units of 0.0001, one run each. The noise is about 2, and 6 is a tenth of the rows.

| Change | Loss |
|---|---|
| 44 x 6 | -20 |
| A batch that grows sevenfold in the first 40% of the rounds; in all of them | -9; -4 |
| The table's floor times 0.3; 3; 10 | -5; +6; +27 |
| The table's rate never falls; falls over 60% | -5; +8 |
| The table's rate times 0.5; 2 | +8; -3 |
| Momentum on the table; sums that forget; columns whitened; sharpened; a larger first step | -2; -2; +2; 0; -2 |
| The power 3/4 of the sum, the best of four | +11 |
| The last layer's rate times 3; the first layer's times 2.5; the biases' times 0.3 | -5; -4; +3 |
| The dense rate times 0.6; 1.6 | +13; +3 |
| Momentum 0.85; 0.5; 0 or 2 Nesterov terms | -2; +1; -1 |
| Three power iterations; `beta2` of 0.8; a longer warm-up; a constant first half | -3; +2; +1; -1 |
| Averaged weights with a shorter decay; weight decay | +10; +44 |
| `sampling_variance` of 0; 0.2; 0.4, at 44 x 6 | -4; +4; +12 |

So no single idea gains more than a sixth of the rows. With the best of them, 120 x 2 is only 11 below 24 x 10: few rounds already cost little.

The small size misled me. At full size, 22 rounds of 4 batches with a lookahead of 10 end at 0.13693. The lower floor and the constant table rate together give 0.13646. Adding the last layer's rate and momentum 0.8, which gained 7 more at
the small size, gives 0.13655. Tiles of 64, which would halve the step, then give 0.13704.
On seed 1, from 0.09850, the dense rate times 1.5 gives 0.09866, and the table's times 1.75 gives 0.09833, which is worth less than a round. No default changed.

On seven public sets, in lockstep, with 24 and 256 rounds and two seeds each:

| Change | Held-out loss | Verdict |
|---|---|---|
| The last layer's rate times 3 | -0.8% to +1.1%, and up to +10% for a module that overfits | Rejected |
| Momentum 0.8 | -0.4% to +0.3%, and up to +3.4% | Rejected |
| A sparse table's rate falls only in the last 5% | Up to +0.8% | Rejected |
| Its floor times 0.3 | -0.05% to +0.1% | Rejected: at full size, seed 1 ends at 0.09850 with it and without |

The growing batch is not built. The lookahead has a part of its effect, since an untrained model's rows cost twice as much.
