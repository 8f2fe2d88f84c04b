# An honest shard with its own frauds was clipped once the model fitted well

## How it showed

A developer's simulation of the known issue of unusual shards used the MLP. One of 20 honest shards had a fraud pattern of its own, and the median loss was about 0.002.
That shard kept a weight of 0.16, and was named. The held-out loss was 54% higher than without the defence, and 85% with more distant frauds. More rounds did not help.
On real processes it kept 0.16 too, and release 0.4.0 did not clip it.

## Cause

Its push was at half of its radius. The limit on enlarging the model clipped it, because that is proportional to the median loss. To learn a pattern, the
model must grow along it, however well it fits the other shards. While the clip prevents that, the shard's push stays long.

## Fix

That limit uses at least `rate * (1 - rate)` as the loss. A row with the margin `z` enlarges a linear model by `z / (1 + exp(z))`, which is at most 0.28, so
a shard's frauds can do so by 0.28 times the label rate. The limit exists to stop a feedback that raises the loss, and is unchanged above that loss.

Both jobs now have the loss of the job without the defence, and name nobody. Attacks that enlarge the model cost at most 1% and 3% on tasks with losses of 0.024 and 0.0024, against
1% and 2% before.

## Left open

- At a label rate of 1%, that shard keeps 0.77 instead of 0.26, and the loss is 6% higher instead of 38%.
- Logistic regression cannot fit both patterns, so that shard's push stays at twice its radius. It keeps 0.48, which costs 3.6%. A radius that admits it would admit
  every attacker too. The mean features of each shard's frauds could tell them apart, but for a shard with one fraud that statistic is a row. It was not built.

## Tests

`test_an_mlp_that_fits_well_learns_the_frauds_that_only_one_shard_has` in `tests/protocol/test_clip_calibration.py`. The logistic case is an expected failure there.
