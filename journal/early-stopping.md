# Early stopping and the default penalty

## Problem

The default 2,000 rounds are hundreds of epochs of a typical table, and a network overfits. A default job
should come within 2% of central training at its best rate, `l2` and epoch. The leader has no data, and
may change in any round.

Chosen: 5% validation rows; every 20 rounds the model moves to the mean of those rounds and is validated;
a plateau of five validations starts halving the remaining schedule; the best version is the result;
`l2 = 8 * sqrt(epochs) / rows`, at most the former default.

## Results

docs/models.md has the gaps on real processes: -0.7% to +1.7% over five data sets and three models. The
first measurement, on adult, credit and flights, which nothing had been tuned on, passed in 17 of 18 runs.
The MLP on flights had +1.8% and +2.8%. The rate of tables was then raised for another reason, on evidence
that included those three sets (root-optimizer.md); movies and wages are untouched by it.

The tables below are single lockstep runs on the tuning sets with eight workers, in percent above central
training. "Generated" and "rare" come from `gradmesh generate`, with 3% and 0.3% positives.

## What to validate

Wrong guess: the best version at the peak rate only needs a decay of the rate afterwards. On movielens, a decay from
the best version or from the last one left the MLP at +2.9% (`l2` 1e-5), because it overfits while it decays.
Averaging removes the step noise without further epochs. With `l2 = 3 / rows`:

| Validated model | MLP: movielens | votes | diamonds | PyTorch: movielens | votes | diamonds |
|---|---|---|---|---|---|---|
| The current one, every 5 rounds | 2.5 | 1.8 | 0.9 | 2.1 | 2.4 | 13.9 |
| After a rate that decays in each 20 rounds | 1.4 | 1.4 | 1.0 | 1.1 | 1.1 | 13.4 |
| A separate moving average over a fifth of the run | 0.6 | 1.0 | 0.8 | 0.5 | 0.7 | 13.3 |
| A move to the mean of 20 rounds | 1.0 | 1.9 | 3.4 | 0.7 | 1.8 | 15.9 |
| **The same, at twice the rate** | 0.4 | 1.3 | 0.2 | 0.5 | 0.4 | 12.5 |

A separate average would be a third replicated model. The move is an ordinary step, so the protocol does not know of it.
From the first row, 10% validation rows changed the MLP's mean gap over four sets from 1.3 to 1.4, batches of 64 to 1.7,
and Adam to 1.9. Decoupled weight decay of 0.01 a round cost 40% on diamonds.

## The penalty

| `l2` | Model | movielens | votes | diamonds | generated | rare |
|---|---|---|---|---|---|---|
| Former default | MLP | 2.3 | 1.2 | 23.0 | 1.3 | 3.0 |
| 3 / rows | | 0.4 | 1.3 | 0.4 | 1.7 | 2.6 |
| **8 / rows** | | 0.3 | 1.1 | 4.9 | 1.2 | 1.5 |
| 12 / rows | | 0.3 | 0.4 | 6.0 | 1.3 | 1.1 |
| 0, the former default | PyTorch | 4.3 | 1.7 | 17.5 | 6.4 | 9.8 |
| 3 / rows | | 0.5 | 0.4 | 12.5 | 2.2 | 5.0 |
| **8 / rows** | | -0.2 | 0.9 | 11.8 | 1.3 | 2.3 |
| 12 / rows | | 0.1 | 0.2 | 10.2 | 1.1 | 1.8 |

Stopping alone is not enough for a plain network, so it gets a default penalty too. No constant serves
diamonds, whose labels have little noise: all three models miss 2% there, or nearly (logistic regression has 2.0).

A job with explicit `rounds` has only the penalty. On a one-epoch task of six million rows, the former default cost 3.6%.
For the MLP at 256 rounds, with `8 * epochs^k / rows`:

| k | movielens | votes | diamonds | generated | rare |
|---|---|---|---|---|---|
| 0 | 13.8 | 1.5 | 7.9 | 3.5 | 3.2 |
| 1/3 | 3.6 | 0.7 | 14.1 | 0.7 | 1.1 |
| **1/2** | 0.9 | 1.2 | 24.9 | 0.6 | 0.6 |
| 1 | 2.2 | 1.2 | 25.2 | 0.8 | 1.8 |

## The rule

The first rule ended the job at a plateau, at the peak rate, and dropped a best version that lacked a returned
worker. Now a plateau skips through the schedule, so there is one end of a job, with a decayed rate.
A plateau of 40 rounds instead of 100 saved a fifth of the rounds, and cost the MLP 1.5% on diamonds.

A worker that is absent around the best round was the hardest case. On real processes, with one of eight
killed in round 30, the job restored its best version and repeated 644 rounds for that worker, which overfitted:
+15.3% on movielens, with a passing audit. If the best version has had fewer rounds than the repeat would take,
the job now starts again from the initial model, and the same fault ends at -0.5%.

Fault files name fractions of the rounds, and skipping passed over them. A run with one keeps the best version, and skips nothing.

At first nobody waited for a slow worker's validation loss: slow-worker-validation.md.

## The rows

Selecting by a hash of the content needs no state, but withholds all copies of a frequent row: with one
column of 20 values, a value would never be learned. Selecting by position in a file fails when files are
compacted, and a large CSV file is first read in slices without row numbers. So rows are selected once
by position in the shuffled order, stored, and then recognized by content, unless the sample has another copy.

## False validation losses

We recorded each worker's loss at every validation of 18 simulated MLP jobs (hotspots, tiny shards, tenfold fraud rates; three seeds), and
replayed the selection. The liars are 5% of the workers, random or the hotspots, and aim at the first or the last version. The table has the
worst increase of held-out loss over the honest mean, in percent. The rule was chosen on these runs.

| Sum of the workers' changes | 20 workers: honest | attacked | 100: honest | attacked |
|---|---|---|---|---|
| Mean | 0 | 13.0 | 0 | 9.5 |
| Trimmed mean | 0.4 | 1.5 | 0.1 | 4.6 |
| Median | 0.3 | 1.1 | 0.5 | 0.5 |
| Clipped at the size of rank `f + 1` | 0.4 | 1.5 | 0.1 | 7.3 |
| Clipped at twice that of rank `2f + 1` | 0.0 | 1.7 | 0.0 | 6.8 |
| Clipped at rank `2f + 1` | 0.4 | 1.5 | 0.1 | 1.1 |
| **The same, with a veto** | 0.4 | 1.5 | 0.1 | 1.1 |
| Rank `4f + 1`, with a veto | 1.0 | 1.5 | 0.1 | 0.6 |
| Rank `4f + 1`, outliers count both ways | 0.0 | 3.4 | 0.1 | 0.6 |

Our first guess was the factor of two. But liars fill the top `f` ranks, so the limit is a hotspot's change, and twice that outvotes everybody.
The median ignores a hotspot.

Any clip fails the weight test, as the fuzzer showed in about 1% of its seeds, by up to 17%. A version that neglects one worker is slightly
better for all others, and that worker's protest is clipped. So its change counts up to `2 / n` of a typical loss. Before the last round
it can only keep the best version, because liars would otherwise accept a slightly worse one at every validation.

On two new seeds in the whole engine, with 20 workers, three attacks cost 0.0%, and a lying hotspot that never stops 1.6%.

## Underweighted versions

An underweighted version could never replace a best one with equal weights. A worker that flaps from round 30 on could thus keep round 20 as
the result, and two fuzzer seeds returned the models of rounds 2 and 4. Unequal weights now cost a version 1% of its loss. The last version is
repaired before it is compared, and a restored best version stays as the fallback if a long repair overfits. A short repair has no
fallback: on one new seed it lost to the best version by noise again and again, until three honest workers had no budget and were named.

The restart moved from the end of the schedule to the plateau. With a flapping worker, the job took 3.3 times its regular time before, and 1.5 after.
It spends that worker's reserve, so one more disturbance names it (seed 330288). Without that charge, the flapping worker costs 2.04 times.

The 1% does not suffice against a version that a whole site neither trained nor validated: the others prefer it by more. Once more than `f`
such workers cannot pay for its repair, the first version with equal weights replaces it (seed 420062).
