# The clip removed the heaviest frauds

**Found by** an independent test of the defence. With log-normal row weights of sigma 2.5, the predicted rate was 5% to 15% low, and nobody was named.

**Cause.** A row with 3,400 times the mean weight is in one push of a hundred. The clip kept about 0.35 of that push, which lowered its worker's applied weight by under 1%, and removed most of that worker's frauds.

## Options

| Option | Result |
|---|---|
| A larger allowance for one row | [Tried before](ceilings-of-the-clip.md). An attacker gets it in every round, and cost 1.39 C |
| Weigh each clip factor by the length of its push | Would name the worker, and leave the model wrong. Not built |
| The worker carries the excess into its next rounds | State that a restart loses, and a short job ends before it is sent. Not built |
| **The sampler divides the row among the minibatches of its window** | Chosen. It is a function of the step, and each epoch has every row with exactly its weight |

I first doubted that this would help, because the clip's average already spans a term of 60 rounds, and an epoch had 98. But the limit is for the average so far, so a row early in a term met a small one.

Simulated runs of `benchmarks.attacks` on `amounts`, one each. The rate is relative to the undefended job with the same sampler.

| Model and seed | Predicted rate before | Lowest weight | After | Lowest weight |
|---|---|---|---|---|
| Logistic, 21 | -14.9% | 0.992 | 0.0% | 1.000 |
| Logistic, 52 | -7.5% | 0.989 | 0.0% | 1.000 |
| MLP, 21 | -12.0% | 0.994 | 0.0% | 1.000 |

## Cost and limits

A weighted shard's minibatches have up to an eighth more rows. Weights below 8 times the mean, as those of sampled negatives, add none.
The model now fits the heavy rows, as the objective says. On seed 21, one row is a tenth of the job's positive weight, and the loss on unweighted held-out rows is 3% above that of the clipped job.

Tests: `test_an_epoch_has_each_heavy_row_in_many_minibatches_with_its_weight` and `test_heavy_tailed_weights_keep_the_predicted_rate`.

## Your own loop

A loop has its own loader, and its statistics have no weights, so `check` cannot list its shards either, although the manual said so.
These are simulated logistic jobs with undivided rows and unweighted statistics, one run each on seed 21. The rate is relative to the undefended job.

| Sigma of the weights | Predicted rate | Named workers, lowest weight | If a clipped push counts by its length over 4 medians |
|---|---|---|---|
| 1.5 | -0.4% | 0, 0.990 | 4, 0.85 |
| 2.0 | -4.6% | **0**, 0.980 | 11, 0.27 |
| 2.5 | -23% | 4, 0.973 | Not run |

The last column overstates the loss about fourfold, so the divisor is 16 medians. The entry has that multiplier, and the ledger applies it. The model is unchanged: the fix makes the result name those workers.
The exact multiplier is a push's length over its worker's mean length, which would need every length in the log. So a worker that always sends over 16 medians is reported with less than its true weight.

An independent test then showed that one corrupt feature value reported a weight of 0, with a multiplier of up to 1,024. The clip cannot tell that row from a heavy one, so the multiplier is now at most 16.
A heavy row is then named if it occurs at least once in about 800 rounds. The same test found that a loop with one fraud in 16 batches names 4 workers, from 0.956, where 0.6.0 named one: the clip does cut those frauds.

**The corrupt row stays open.** Its push has the length and the loss of a heavy row's, and those are all that the roots know of a worker. Only the gradient of a bias differs, which would need a new field in the signed total.
Without the multiplier, a rate that is 4.6% low is silent again, which is worse than a name with 0.92. The expected failure is `test_one_corrupt_feature_value_names_no_worker_of_a_loop`.

**Rare frauds in a loop.** On real processes, that job with one fraud in 16 batches names all 20 workers, from 0.83, if it has no statistics. Release 0.6.0 named two, with the same loss.
With statistics, the clip assumes 512 rows in a batch, because `training.batch_size` is refused for a loop. So its allowance for one fraud is an eighth of what a batch of 64 needs.
Assuming small batches would give an attacker in every other loop that much more, and the true size would need a new field too.

Rejected on paper: a worker that sends the clipped rest later. It is clipped again at the same limit, and a restart or the job's end loses the rest silently.
Spreading every long gradient beforehand would also delay a loss spike that all workers share, and change jobs that the clip leaves alone.

**Both in the simulator.** `tests/simulation/test_open_loops.py` has a learner that reports only what a loop does. Without statistics, one fraud in 16 batches names 13 of 20 workers after 40 rounds, and a rate of 5% names none.
With statistics, a network with two hidden layers keeps 0.76 of an ordinary hotspot after 50 rounds if its output bias starts at 0, and 0.99 if that fits the label rate. The rare frauds and the bias of 0 are expected failures.
The [overshoot](attack-preceded-the-loss.md) is not the whole cause: with three hidden layers, that hotspot kept 0.86 after 60 rounds, and still only 0.93 with a fitted bias.

Test: `test_a_loop_whose_one_heavy_row_is_clipped_is_named`.
