# An attacker on a fraud hotspot exceeded the bound

## Problem

With `--fast`, the attack with a decoy added 0.27 C to the MLP's loss on `hotspots`, where the manual states 0.2 C. On `rare`, one seed had 0.22 C, and the manual had a second bound for such data.

Unless stated, figures are from lockstep runs of the real learners, attacks, sums and clip on 20 workers, one run each. They are the rise of the honest workers' mean loss, in % of `C`.
The attack on the MLP is chaotic: lockstep gave 24 where the simulator gave 27, and differences under 3 mean little there.

## Cause

The sparse table was not the cause. The same attack cost 15 with a dense table, and 13 to 15 on the two other seeds with a sparse one, so the cell was the unlucky end of a wide range.
The range was so high because of the allowance across the zero-label gradient. Its unit below is the gradient that the shard's label deviation causes.

| Length across the zero-label gradient | Rounds 0 to 10 | From round 30 on |
|---|---|---|
| Honest hotspots of three seeds, logistic regression | 0.84 to 1.02 | 0.34 to 0.56 |
| The same, MLP | 0.46 to 0.73 | 0.25 to 0.40 |
| An honest hotspot whose frauds have a pattern of their own | 0.72 to 1.09 | 0.13 to 0.69 |
| The limit for that attacker, whose `gradient_scale` is 1.49 | 1.34 | 1.34 |

The limit was sized for the first rounds, in which the zero-label gradient does not point along the frauds yet. A second rule halved it for a push without a parallel part.
The decoy defeats that rule, and an honest hotspot with its own pattern has hardly any parallel part, so the rule clipped the wrong worker.

## Options

| Rule | MLP with the decoy, seeds 21 to 23 | Logistic, Newton with the holdout | Lowest weight of honest hotspots with their own pattern |
|---|---|---|---|
| Before | 24, 15, 13 | 17, 3.0, 19 | 0.99, 0.92, 0.37, 1.00 |
| Half the limit throughout, without the second rule | 13 | | Not run. A replay clips ordinary hotspots in the first rounds, with scores up to 1.4 |
| At most twice the median gradient, times the ratio of the label rates | 14 | 16 | 0.31, 0.56, 0.27, 0.42 |
| From round 28 on, 0.9 without `gradient_scale` and without the second rule | 18, 16, 14 | | |
| **The same with 0.8** | 14, 13, 16 | 6.9, 6.0, 6.9 | 0.99, 0.93, 0.65, 0.99 |

The last column has four jobs. Worker 0 has 20% frauds and the others 2%. In the first two, half of its frauds differ in four other features by 2 deviations. In the last two, all do, by 1.
Each pair is logistic regression and the MLP.

The limit relative to the median fitted every honest hotspot of the benchmark better than any other rule, and I nearly adopted it. I wrote the four jobs only to be sure, and it ruined them:
on data that the model fits well, the median says nothing about a shard with other frauds.

The last rule then failed `test_no_honest_shard_is_clipped`: a shard with a column that is shifted by 5 deviations kept 0.71. Its `gradient_scale` is 2.9, and logistic regression cannot learn that shift away.
So the code has `0.8 * max(1, sqrt(gradient_scale**2 - 1.3**2))` from round 28 on. That equals the last rule up to a scale of 1.64, and the three attackers have at most 1.65.
An attacker on a hotspot with such shifted features keeps most of its former limit. I did not measure that case.

Rejected on paper:

- Withdrawing the allowance while the median loss is above its earlier minimum. An attacker that starts in round 0 leaves no such minimum, and a loss spike is when honest hotspots need it most.
- Counting the 28 rounds by the worker's own cursor, for shards that are added later. An attacker controls its cursor.

The margin cannot grow much further. Late in its run, that attack used less of this limit than the honest hotspot with its own pattern does.

## A hotspot widened its own allowance

The rerun of the whole table showed that a hotspot's gradient times 10 cost 14, where the manual had 3.3 and 4.0. That cell was older than the [factor on all limits](oscillation-clipped-honest-sites.md),
and the rules before this entry cost logistic regression 15 too. The attacker raises the predicted rate, so ordinary workers need over half of their limits. The factor then rose to 1.4, and multiplied the attacker's large allowance.

| Rule | Logistic, seeds 21 to 23 | MLP | Lowest weight in the oscillating job |
|---|---|---|---|
| The factor multiplies the whole limit | 14 on seed 21 | 9.0 on seed 21 | 1.000 |
| No factor | 1.9, 2.1, 0.7 | 3.7, 2.7, 2.8 | Not run |
| Only the orthogonal part of a score raises it | 1.9, 2.1, 0.7 | 3.7, 2.7, 2.8 | 0.974, and named |
| Signed lengths must be half as long again to confirm it | 1.9, 13, 12 | 4.5, 12, 8.4 | 1.000 |
| **It multiplies the radius, but not the label allowance** | 1.9, 2.2, 0.9 | 3.9, 2.8, 3.3 | 1.000 |

The fourth rule looked right on seed 21 alone. With the last one, 60 oscillating workers whose groups all use the job's medians kept 0.987, against 0.988 with the first.

## Rare positives

Every shard of `rare` has about 25 positives, so its `gradient_scale` is 2.0 to 2.2. That scale multiplied the floor that every shard gets, although the median has the same noise already.
The floor is proportional to the zero-label gradient, which the attack lengthened eightfold against the median.

| Rule | MLP, Newton, seeds 21, 24 and 25 | Predicted rate without an attack, logistic, seeds 21 and 24 |
|---|---|---|
| Before | 15, 29, 19 | -2.3%, -1.6% |
| One positive row may be 2 times as long as the mean one, not 3.5 | 4.1, 14, 4.2 | -5.0%, -3.7% |
| The floor has only the scale relative to the smallest one | 11, 12, 9.0 | -2.4%, -1.7% |
| **The smallest scale counts for at most 1.3** | 11, 16, 8.3 | Not run, -1.7% |

The third rule also lowers the floor of ordinary jobs by a fifth, and an honest shard on `hotspots` fell to 0.995. The chosen one leaves those jobs as they were.

**Open:** in the simulator and on the final rules, the Newton attack on seed 24 cost the MLP 21, and its worst worker 51. The same cell had 16 and 35 two small changes earlier, so this attack is chaotic too, and the margin is too thin.
The second rule is the next one to try, together with the last. There is no expected failure, because another processor's rounding could put that run on either side of the bound.

## Figures that left the manual

I had no time to repeat the runs with 100 workers. Before this entry's rules, an informed bias cost the MLP 8.0 on the long task, and its worst worker 26.
Forged sums with a colluding leader raised the loss by 11%, and lowered 13 honest workers to 0.85.

Against release 0.5.0, one cell is worse: the worst attack with the holdout costs logistic regression 9.5% of loss on the long task, against 8.2%. It did so before this entry too.
