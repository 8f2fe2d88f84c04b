# The clip's floor on data that the model fits well

## How it showed

In an independent test of the defence, one of 20 identically distributed shards sent ten times the gradient of flipped
labels. It was clipped and named, but the held-out loss rose by 34%, against a stated bound of 13%.

## Cause

The harm did not come from `influence.limit`. Every shard's radius had a floor of about half the zero-label gradient, for
frauds that differ from the job's. That gradient keeps its length as the model improves, while honest gradients shrink
with the loss. On this task, the floor admitted eight times as much as the limit did.

## Fix

The floor falls in proportion to the median training loss, once that is below half the loss of a constant prediction.

These are lockstep simulations of logistic regression, with the rise of the held-out loss. In the second task the classes are further apart.

| Rule | Fault-free loss 0.023 | Fault-free loss 0.0023 | Lowest honest weight on other tasks |
|---|---|---|---|
| Constant floor | 34% | 486% | 0.99 |
| No floor | 2.0% | 18% | 0.91 ([clipping.md](clipping.md)) |
| In proportion to the loss throughout | 3.2% | 18% | 0.974 in one of 28 jobs |
| **In proportion below half** | 6.5% | 20% | 1.00 in that job |

## Why no relative bound holds near a loss of 0

Without any floor, the radius is three times the noise of a minibatch average. The variance of that noise is proportional to
the curvature, so a bias of that length costs a fixed amount of loss, however small the fault-free loss is. The rise on the
second task was 0.00045, and 0.0007 (29%) for the worst of five attacks on the MLP. A rule that admits honest noise must admit
that bias. The stated bound therefore has an absolute part.

A factor that falls again beyond twice the radius (commit 9cc2f5d) was tried again. It removed the harm of the tenfold
gradient, to 0.0% and 0.9%. But the same fault at a scale of 0.03 or 0.01 lands at the radius, and still cost 6.5% and 20%.
It changes no bound, and would take more from an unusual honest shard, so it is not adopted.

## Cost

If the model fits most shards well, an honest shard that it fits badly is clipped sooner. It is named, and an allowance restores its weight.

## Tests

`test_flipped_labels_stay_within_the_bound_if_the_model_fits_well` in `tests/protocol/test_clip_calibration.py`.
