# The clip's floor on data that the model fits well

## How it showed

In an independent test of the defence, one of 20 identically distributed shards sent ten times the gradient of flipped
labels. It was clipped and named, but the held-out loss rose by 34%, against a stated bound of 13%.

## Cause

The harm did not come from `influence.limit`. Every shard's radius had a floor of about half the zero-label gradient, for
frauds that differ from the job's. That gradient keeps its length as the model improves, while honest gradients shrink
with the loss. On this task, the floor admitted eight times as much as the limit did.

## Fix

A push may shrink the model by at most 5 times the median loss. Only enlarging it was limited before. A model that fits
well has little curvature along itself, so flipped labels did nearly all their harm in that direction.

The first attempt let the floor fall with the median loss, below some fraction of the loss of a constant prediction. An
independent test of the clip then had three honest shards with their own fraud pattern clipped to 0.14, which cost 19% of
loss without any fault. That attempt is undone.

These are lockstep simulations of 600 rounds, one run each. A pair is the rise of the held-out loss on two tasks, whose
fault-free losses are 0.023 and 0.0023. The last column is the weight of an honest shard, 30% of whose frauds are of a
kind that no other shard has, with logistic regression.

| Floor falls below | Limit on shrinking | Flipped labels, logistic | Worst informed attack, MLP | Unusual shard |
|---|---|---|---|---|
| Never | None | 34%, 486% | Not run | 1.00 |
| 0.5 | None | 6.5%, 20% | 5.3%, 29% | 0.42 |
| 0.3 | 4 | Not run | 17%, 45% | 0.67 |
| 0.18 | 4 | 2.8%, 9.0% | 32%, 150% | 1.00 |
| Never | 4 | 2.8%, 9.0% | 32%, 373% | Not run |
| **Never** | **5** | 4.1%, 10% | Not run | Not run |

No statistic distinguishes that shard from an attacker, so a floor that admits one admits the other. The chosen rule
prefers the fault-free job. An informed attack on an MLP that fits well therefore still exceeds the bound.

A factor that falls again beyond twice the radius (commit 9cc2f5d) was tried with the second row. It removed the harm of
the tenfold gradient, to 0.0% and 0.9%. But the same fault at a scale of 0.03 or 0.01 lands at the radius, and still cost
6.5% and 20%. It changes no bound, and would take more from an unusual honest shard, so it is not adopted.

## Near a loss of 0

Without any floor or limit on shrinking, flipped labels still cost 2.0% and 18%, or 0.0004 on both tasks. The radius is
then three times the noise of a minibatch average. The variance of that noise is proportional to the curvature, so a bias
of that length costs a fixed amount, however small the loss is. A model that has not converged loses more: with the chosen
rule and 200 rounds, a loss of 0.0036 rose by 0.0014.

No defence can have a relative bound there. Shuffle the labels of one of 20 shards, which changes none of its statistics. That shard is either an
attacker, or an honest site whose frauds look like its other rows. A defence sees the same messages, and returns the same model. These are
the exact optima of logistic regression on the two tasks, over all weights of that shard:

| Fault-free loss, if it attacks | With its full weight, if it attacks | The best weight costs, if it attacks and if it is honest |
|---|---|---|
| 0.023 | 24%, or 0.0055 | 5% and 6% |
| 0.0015 | 556%, or 0.0084 | 43% and 53% |

So an honest shard of that kind cannot keep its weight under a bound of 13%, and on the second task no weight is within 13% in both cases. The clip leaves
that shard 0.49 and 0.12, and as an attacker it costs 9% and 20%. An absolute allowance of 0.002 does not follow from this, and is withdrawn.

## Informed attacks

One attack on hotspots rose from 20% to 33% when the calibration's copy of the model began to [follow the model](growth-against-an-outdated-model.md).
The clip had not become weaker. The attack cancels its growth against that copy, and had become stronger: an attacker
that cancels against the current model costs 42% under either rule.

These are single simulations of the MLP: two attacks on hotspots, and the informed one on the task with a loss of 0.024. No rule brought all three within the bound, and none was adopted.

| Rule | `used`, seed 23 | `adam_ascent` with a decoy, seed 21 | Well fitted |
|---|---|---|---|
| Unchanged | 31% | 35% | 22% |
| Four times the Euclidean half of the norm | 36% | 35% | 22% |
| A band's damping of 1, not 0.01 | 39% | 36% | 19% |
| A third of the limit on growth | 36% | 27% | 20% |
| An orthogonal factor of 0.7, and 0.3 of it without alignment | 30% | 32% | 14% |

## A gradient that is multiplied within the radius

Twice the gradient of one of 20 equal shards changed the loss by less than 0.1%. With `influence.limit = 1.5` that worker is named, at 0.95. On
shards that differ, it is not named even then, and a limit of 2.5 has already [clipped honest shards](clipping.md). Its pushes are those of an
honest shard with a steeper loss.

## Cost

Honest shards whose frauds are far harder to separate also shrink the model. Three such shards of 20 kept 0.82 with a limit
of 4, and 0.997 with 5. With the MLP they keep only 0.64, which costs 0.7% of loss, and are named. A limit of 6 left them
0.97, but let flipped labels cost 14% in a job of 200 rounds.

## Tests

`tests/protocol/test_clip_calibration.py`. The informed attack, the almost separable task and a shard with only unusual frauds are expected failures there.
