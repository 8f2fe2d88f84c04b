# The reference task, and the peers' settings

## The problem

The earlier `large` workload ended in 6 s, and its data did not need a 40M model. Its peers sent whole rings across the sites, and its runner subclassed
gradmesh's driver. `peer-comparison.md` describes it. Flower and hivemind went with it: the first was slower than DDP, and the second never converged.
`benchmarks/peers/README.md` has the new method and the results.

## Decisions

- **Score final models, and interpolate.** Snapshots need each system's internals, and a 160 MB copy disturbs the round that it measures. A decaying schedule
  also reaches the target only at its end. Three seeds of central training end at 0.087888, 0.087873 and 0.087841, which is about one round apart.
- **True probabilities as held-out labels.** They remove the label noise from the score.
- **Keys as row indexes in numeric columns.** Otherwise gradmesh hashes keys and the peers do not, and the models differ. The cost: gradmesh has no key statistics here.
- **Packet loss instead of message loss,** because the peers have no messages above TCP.

All trials below use seed 0 and one process, with overlap and DiLoCo simulated in lockstep, and one run each. They multiply in bfloat16, which changed two
repeated trials by 0.02% and 0.19%. A constant score has a loss of 0.181, and the true probabilities 0.124.

## The task needs its table and its rounds

| Table | `reduced` | `reference` |
|---|---|---|
| Whole | 0.13520 | 0.13780 |
| 1/4 | 0.13735 | 0.13895 |
| 1/16 | 0.14593 | |

| Rounds of `reduced` | 20 | 40 | 56 | 80 | 120 |
|---|---|---|---|---|---|
| Loss | 0.15188 | 0.14120 | 0.13769 | 0.13520 | 0.13239 |

## Optimizers on `reduced`, with 80 steps

"Equal rounds" is where the curve above has the same loss.

| Method | Trials | Range searched | Best settings | Loss | Equal rounds |
|---|---|---|---|---|---|
| Adam, table on Adagrad | 27 | Rate 0.002 to 0.03, momentum 0.7 to 0.9, table rate 0.03 to 0.3, epsilon 1e-7 to 3e-5, warm-up 5% and 15% | 0.01, 0.9, 0.1, 3e-6, 5% | 0.13492 | 83 |
| The same, as chosen | | | 0.01, 0.85, 0.07, 1e-5, 5% | 0.13520 | 80 |
| Adam, table on `SparseAdam` | 4 | Table rate 0.01 and 0.04, epsilon 1e-8 and 1e-6 | 0.04, 1e-8 | 0.13635 | 68 |
| Muon, table on Adagrad | 38 | Rate 0.01 to 0.4, momentum 0.5 to 0.92, table rate 0.05 to 0.8 | 0.1, 0.9, 0.3 | 0.13481 | 85 |
| Adam with overlap | 18 | Rate 0.001 to 0.01, momentum 0.5 to 0.9, table rate 0.03 to 0.16 | 0.002, 0.8, 0.08 | 0.14029 | 44 |
| Muon with overlap | 6 | Rate 0.02 to 0.08, table rate 0.15 and 0.4 | 0.08, 0.4 | 0.14014 | 44 |
| DiLoCo, 2 steps | 6 | Table rate 0.06 to 0.2, outer table rate 2.5 and 4 | 0.12, 4 | 0.13688 | 63 |
| DiLoCo, 4 steps | 18 | Table rate 0.05 to 0.25, outer table rate 1 to 5.5, outer momentum 0 to 0.5 | 0.25, 4, 0.3 | 0.13672 | 64 |
| Of those, local SGD | 2 | Table rate 0.05 and 0.12 | 0.12 | 0.13925 | 48 |

The best Adam trial has unstable neighbors, at 0.140 and 0.146, so the chosen settings are from the flat region beside it. Muon's best trial is as isolated: the
next is 0.13526. Its step would also run on every worker, so the peers use Adam.

## Optimizers on `reference`, with 200 steps

A trial takes 27 minutes of a core, so there were only four. The best is at a corner of the grid, and more tuning may lower the target slightly.
DiLoCo's settings there are copied from `reduced`, and are untested. Trials with overlap, Muon and DiLoCo were stopped for lack of cores.

| Adam's rate | Table rate 0.05 | 0.12 |
|---|---|---|
| 0.002 | 0.13780 | 0.13728 |
| 0.005 | 0.13737 | 0.13706 |

## The exchange

Real processes: 24 workers of `reduced` on 6 cores, with 16 steps, or 4 for DDP. The cores are the limit, so these settings need another look on separate machines.

| System | Seconds a step | MB that a site sends in a step |
|---|---|---|
| DDP as shipped | 4.91 | 18.3 |
| Stripes, one hop between sites | 0.51 | 5.7 |
| Stripes, two hops | 0.48 | 4.7 |
| One hop, with overlap | 0.46 | 5.7 |
| One hop, under torchft | 0.52 | 5.7 |
| One hop, DiLoCo with 4 steps | 0.40 | 2.0 |

Overlap saves a tenth of a round and needs about 1.8 times the rounds, so it is off for the sparse workloads.
`dense` has it on. With six workers, its round takes 1.94 s with one stripe for each worker, and 1.66 s with eight.

torchft under faults, with `--fault-seconds 30`, on cores that tuning trials also used:

| Settings | Rounds | Seconds | Longest stall | Recovery |
|---|---|---|---|---|
| One gloo group, a majority, one hop, a timeout of 4 s | 30 | 63 | 12.2 | 28.9 |
| A group for each pair, connected concurrently | 24 | 50 | 6.4 | 12.5 |
| The same, waiting for all, two hops | 24 | 46 | 8.4 | 10.9 |
| Waiting for all, one hop, a timeout of 30 s | 24 | 51 | 8.9 | 10.6 |

One group took 6 s to form after each change of the quorum, and the pairs take 1 s. The last three rows are within the noise. I chose to wait for all.
On seed 1 that stalled once for 27 s, and took 127 s for 80 rounds. So I changed to a majority, which took 105 s and 108 s for 82 rounds on seeds 2 and 3.
That is the only choice made on a measuring seed, and it favors the peer.

## Wrong guesses

- I expected Muon to be well ahead with batches of 98,304 rows. It ties.
- I expected overlap to cost under a fifth more rounds. A schedule of 80 steps needs rates at which a stale gradient is unstable. A longer one may suffer less.
- DiLoCo's outer momentum hardly matters. Its outer rate for the table does: a mean over six sites divides the change of a site's own row by six.
- gradmesh first ended worse than a constant score. It passes numeric columns in the order of their names, and the holdout had the file's order. The names are now sorted.

## Larger rounds, and a table that keeps its rate

Tuning gradmesh's optimizer (row-optimizer.md) showed that a table should not follow the dense layers' decay. The peers gain as much from that, so they got
`table_decay_fraction`. With an exchange that outweighs a batch, they also need `batch_count`. `reduced`, seed 0, target 0.1352, where `44 x 2` is 44 rounds of 2 batches:

| Schedule | Method | Trials | Best loss |
|---|---|---|---|
| 72 x 1 | Adam; Muon | 1; 1 | 0.1349; 0.1361 |
| 44 x 2 | Adam, with table rates of 0.025 to 0.05; Muon | 5; 2 | 0.1350; 0.1360 |
| 28 x 4 | Adam; Muon | 2; 2 | 0.1404; 0.1380 |
| 100 x 1, with overlap | Adam; Muon | 2; 1 | 0.1357; 0.1375 |

On seeds 1 and 2, whose target is 0.0879, Adam at 44 x 2 ends at 0.0890 and 0.0883. gradmesh's defaults at 25 x 4, with row sampling, end at 0.0874 and 0.0877.
The targets are still those of the first settings.

At full size a trial takes 15 minutes of a core, so each schedule in row-optimizer.md had one setting, scaled from `reduced`. DiLoCo was not tuned again.

## Muon and sampled negatives

The peers of the first 48-machine runs were too weak in two ways. Dropping most negative rows is common practice, and needs none of our code. And Muon, which only tied with Adam in long schedules, is far ahead in short ones.
`torch.optim.Muon` multiplies in bfloat16, for which AVX2 has no instruction, so the peers have a copy in float32.

A coordinate search of 20 trials, with 6 workers and a sixteenth of the model at 32 x 8 and seed 0, raised Muon's rate to 0.2 and the table's to 0.2. At 24 x 10, Adam ended at 0.1437, Muon before that search at 0.1293, and our defaults at 0.1277.
These are all trials at full size. They take 11 to 15 minutes of a core, so there was no search, and a peer may have more to gain. Seed 1 has the target 0.0989, and seed 0 has 0.1371.

| System | Rows | Schedule | Seed | Loss |
|---|---|---|---|---|
| **Muon** | 30% of the negatives | 34 x 8 | 1 | 0.09854 |
| gradmesh's optimizer | The same | 34 x 8 | 1 | 0.09838 |
| Muon | 20% of the negatives | 26 x 12 | 1 | 0.09936 |
| Muon | Our sampling, and a lookahead of 8 | 26 x 4 | 0 | 0.13839 |
| Muon | Our sampling, and a lookahead of 6 | 32 x 4 | 1 | 0.09843 |
| Muon at half of both rates | The same | 32 x 4 | 1 | 0.10130 |
| **DiLoCo,** with Adam and 4 steps | 30% of the negatives | 25 x 4 x 3 | 1 | 0.09851 |

The first two rows are the optimizer's own contribution: our defaults equal a tuned Muon, within about a twentieth of the rows. DiLoCo's settings are scaled from `reduced`, and its one trial reached the target.
