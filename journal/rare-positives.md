# Rare risk flags had the wrong sign

An independent test of default jobs found this. With 0.1% positives in 8 million rows, ten flags that each triple the
fraud rate ended with a sum of scores of 24 to 80 for their 240 positives. Seven to ten of them lowered the score.
There was no fault, and the audit passed.

## Causes

1. A flagged positive came every 325 rounds, and Adam's second moment forgot it in 100. So the positive was divided by
   a large value, and the negatives after it by a small one. That moves the fixed point, and more rounds did not help.
2. Each step of a vector was clipped at the rate, which cut only the steps that positives cause.
3. One worker read 2 million rows in 2,000 rounds: six positives for each flag, where two are expected without it.
4. Early stopping skipped most of those rounds (early-stopping-evidence.md).

## What was tried

Lockstep simulations, one run each. The first three columns are the flags' predicted positives over their true ones, with
the number of inverted flags, for one worker at 1,024 rows a round. The last is the largest rise of the held-out loss in
18 ordinary jobs: five public sets and the waves task, with logistic regression and two MLPs. `B` is the rows in a round.

| Rule | Logistic | MLP | Logistic, as keys | Worst cost |
|---|---|---|---|---|
| Before | 0.21, 8 | 0.25, 7 | 0.49, 2 | |
| No clip, `beta2` 0.999 | 0.63, 3 | 0.69, 1 | 0.79, 0 | 0.2% |
| The divisor keeps the largest gradient, and decays with the distance moved | 0.44, 5 | 0.81, 0 | 0.49, 1 | 1.0% |
| A floor of `10 / B` for vectors, `3 / B` for matrices and `0.3 / B` for tables | 0.89, 0 | 0.63, 2 | 0.73, 0 | 0.6% |
| `3 / B`, and `0.3 / B` for tables, over the root of the width | 0.83, 0 | 0.63, 1 | 0.75, 0 | 0.3% |
| The same, with 16 positives a round | 0.94, 0 | 0.98, 0 | 0.89, 0 | 0.3% |

No rule that sees only gradients can act before a feature's first positive, and until then the negatives take full steps.
The floor uses what the job knows in advance: the size of one row's gradient. Below it, Adam is momentum SGD, which has no such bias.

Wrong guess: one floor suits every length of job. The rate falls with the root of the rounds, so at 8,000 rounds rare keys
reached half of their positives. `beta2` now averages over a tenth of the job, up to 1,000 rounds, and the floor falls with it.

A floor of `0.35 / B` was still too high for tables. With 20,000 keys and a strong effect of each, it cost 4.7% in 300 rounds. With merchants of
six positive rows and `l2 = 1e-7`, it cost 27% in 2,000 rounds and 48% in 300. A floor of 0.15 times that, with ten times the memory,
gives -0.3%, 1.7% and 14%, and the ten keys above get 0.83 of their positives. The merchants remain a cost.

## The fix

The last row, with those two changes. The clip remains only in steps without momentum, where the weight test needs it. Workers derive the floor
from the manifest, so a job that was provisioned earlier gets it too. Such a job keeps its `local_steps` and `beta2`.

A large shard with a rare label and few workers now takes up to 32 times the minibatches in a round. The floor does not scale
with a user's class weight, so it is a key of the job.

`tests/training/test_rare_labels.py` shows the bug.

## Later checks

Default jobs on real processes, with new generated data: two million rows in shards that differ fivefold, about 0.1% positives, and eight flags in 0.1% to 2% of the rows.
Each is one run, against scikit-learn's Newton solver. No flag had the opposite sign.

| Workers | Rounds | Held-out loss | Mean error of a flag's log odds |
|---|---|---|---|
| 1 | Default | +0.02% | -0.05 |
| 4 | Default | -0.01% | -0.03 |
| 21 | Default | +0.02% | -0.07 |
| 1 | 256 | +0.09% | -0.23 |
| 4 | 256 | +0.03% | -0.18 |
| 4 | 64 | +0.23% | -0.57 |

rare-flags-in-short-jobs.md has the later fix for the last three rows.

We repeated the check for default jobs after the last changes of 0.5.0, with six new sets of that kind and two million held-out rows.
Each job had to end within 2% of the solver's held-out loss, with no flag of the opposite sign. All six did.

| Workers | Held-out loss, two seeds | Mean error of a flag's log odds | Inverted flags |
|---|---|---|---|
| 1 | +0.06%, -0.03% | -0.11, -0.10 | 0 |
| 4 | 0.00%, +0.06% | -0.05, -0.03 | 0 |
| 21 | +0.04%, -0.02% | -0.11, -0.09 | 0 |

Nine further default jobs had shards that differ eightfold. In three of them, the flags were keys.

| Workers | Held-out loss, three seeds | Inverted flags |
|---|---|---|
| 1 | +0.03%, +0.17%, +0.04% | 0 |
| 4 | +0.06%, 0.00%, +0.05% | 0 |
| 21 | +0.02%, 0.00%, +0.02% | 0 |

## A key's first positives

A table divided its positive `k` by the root of `k` squares, and the negatives around it by that of `k - 0.5`, so the third weighed 9% too little.
It now divides each gradient before the momentum, with half of that gradient's square in the divisor. That needs no third array.
In 20 lockstep simulations with 300 to 20,000 keys and 64 to 2,000 rounds, the held-out loss changed by -0.56% to +0.35%.
The test is `test_each_early_positive_of_a_key_cancels_its_negatives`. It has positives at equal intervals; random ones leave a part of the bias.

## The clip and rare positives

With one positive row in ten rounds of a worker, most averages have none, so their median does not predict the length of one. The clip then removed only positives.
Lockstep runs of `benchmarks.attacks --data rare`, 20 workers, logistic regression and the MLP. The first column has three seeds, and the second the worst of three informed biases on seed 21.

| Rule | Predicted rate without an attack | Rise of the loss under attack |
|---|---|---|
| Before | -4.7% to -20% | 5.9% |
| The radius is at least 8 mean positive rows, at their weight in the average, and one row may shrink the model | 0.0% to +0.5% | 2,177% |
| That, and an average spans 16 positives | 0.0% to +1.2% | 78% |
| The same with 4 rows | -3.3% to +1.3% | 13% |

Without the allowance for shrinking, 32 rows left the rate up to 0.8% low and the lowest weight at 0.994, instead of 1.000.

Wrong guess: that this floor is harmless, because honest radii reach it as soon as the median has a positive. Its unit is the zero-label gradient, which grows with
the predicted rate. With a window of 10 rounds, an attacker raised that rate, and with it its own radius. A longer window keeps the burst and lowers the sustained rate.

The simulator then named 15 of 20 honest workers, with a lowest weight of 0.888. Its first term had groups of two, in which the median growth was often that of the only worker with a positive.
Two changes followed. A clipped positive no longer throttles the ordinary pushes after it, and a sum's floor grows with the root of its workers: 0.923. And the allowance for one row's growth
has both signs, because a worker without a positive enlarges the model: 0.991, with nobody named. Before all of this, that job named 16, and its predicted rate was 21% low.

More seeds then put one attack above the stated bound. The cells are the worst of two Newton attacks on the MLP, in % of a constant prediction's loss, and logistic regression's rate without an attack.

| Rows, growth of one | Seeds | Honest workers' mean | Worst honest worker | Predicted rate |
|---|---|---|---|---|
| Before | 21 to 23 | 4.7 | 14 | -8% to -20% |
| 4, 32 | 21, 22 | 32 | 67 | -1.1%, -3.0% |
| **3.5, 16** | 21 to 23 | 17 | 35 | -0.5% to -3.8% |
| 3, 16 | 21 to 23 | 17 | 32 | -0.7% to -5.0% |

The constants were chosen on those seeds. On seed 24, in the simulator, the MLP's figures were 22 and 46, so the manual states 0.25 C for such data.
A limit that admits an honest positive admits an attacker's push of that length. The cost remains: attacks on such data do about four times the harm, and can double the predicted rate. Two positives of one worker early in a term are still clipped.
