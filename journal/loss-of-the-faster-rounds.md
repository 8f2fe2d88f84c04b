# The loss of the faster rounds

**Found by** [three runs of each build](where-the-time-goes.md#48-machines) of the reference task. The faster one ended 0.00025 higher, and twice missed the target.
The runs of one build differ by up to 0.0004, and those of release 0.6.0 had ended at 0.0987 to 0.09894. So that rise is only twice its standard error.

**It is not fixed.** No change costs more loss than it saves time, as far as this model can tell.

## Method

One process trained 48 workers for 26 rounds, with the task's rows and whole table, the real row sampling, time limit and optimizer, and a sixteenth of the MLP.
Each worker had a virtual clock. Its costs are from [large-computations.md](large-computations.md), and its speed is log-normal and drifts. The rules for the lookahead and for late totals were written again, and there is no rounding or clip.
So this is a simulation, whose speeds are assumed. It reads 7.2 batches of lookahead, as the real runs do. A run takes 10 to 15 minutes on one core, and its script is not kept.

## Results

| Seed | Before | After | After, and a worker makes up for missed lookahead |
|---|---|---|---|
| 1 | 0.09952 | 0.09944 | 0.09965 |
| 2 | 0.09923 | 0.09951 | 0.09942 |
| 3 | 0.09934 | 0.09946 | 0.09945 |
| 4 | 0.09940 | 0.09941 | 0.09921 |
| Minibatches of lookahead in a total | 29.2 | 28.7 | 31.2 |

The rise is 0.00009, with a standard error of 0.00008. The tables' gradients have 3% more variance, and a tenth of the rows is worth about 0.0003, so that predicts the same rise.

Each suspect was also undone by itself, on seed 1. Those runs allowed 48 minibatches of lookahead, where the task has 32. The difference of two runs has a noise of about 0.00015, so only the last two columns separate them.

| Undone | Loss | Variance of a table's gradient; of a dense one | Virtual time |
|---|---|---|---|
| Nothing | 0.09907 | 1; 1 | 37.5 s |
| The limit on a late worker's lookahead | 0.09893 | 0.99; 1.01 | 38.0 s |
| No pass over the remainder | 0.09901 | 1.00; 0.96 | 37.5 s, although such passes delayed [real rounds](late-worker-computations.md) |
| The pilot of 512 rows | 0.09898 | 1.00; 1.00 | 38.0 s |
| Two late totals in each of the last six rounds | 0.09893 | 0.98; 1.00 | 38.1 s |
| All four, with the former costs | 0.09865 | 0.96; 0.96 | 46.6 s |

The variance is the mean inverse of a total's minibatches, so it does not show the pilot, whose [own variance](row-sampling.md#estimated-logits) is unchanged.
The limit and the late totals each trade 1% to 2% of the rows for as much time. Undoing them would move the loss and the time along the same curve.

## What failed

- A lookahead that may exceed its limit until the worker has read its share of all rounds. It reads 5% more rows in the same time, but gained 0.00002, with a standard error of 0.00009. It is not kept.
- I took the first pair of runs, 0.00042 apart, for a reproduction. Four further pairs showed that most of it was noise.

The 26 rounds were tuned to end just below the target, so a rise of 0.0001 makes runs miss it. A comparison of times needs more runs on real machines, and 27 rounds beside 26.
