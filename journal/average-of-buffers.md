# The moving average broke `spectral_norm` and masks

**Found by** an independent test of the manual's recipes. A loop with eight `spectral_norm` layers exported a log loss of 1.76, where its live module had 0.46.

**Cause.** The average covered the whole vector, buffers included. The mean of the power iteration's unit vectors had the norm 0.21, so evaluation divided by too small a singular value. A pruning mask became fractional in the same way.

**Fix.** `select_average` decides when the average is read. If a buffer differs from its average, the export and the live quality use the latest model. Otherwise they use the averaged weights with the exact buffers.

| Option, by reasoning | Why not |
|---|---|
| Averaged weights with the latest buffers, as PyTorch's `AveragedModel` | The latest singular vectors do not belong to the averaged matrix, nor does a new mask to weights that were trained with the old one |
| Forward passes in training mode before the export | The export of a loop has no module and no rows |
| Restarting the average at each change | It changes the bytes of checkpoints, so running jobs would keep the bug |

My first version still averaged BatchNorm's statistics. In lockstep training on 100,000 rows, that gained 2% with three layers (0.1706 against 0.1736 in round 1,000).
With ten layers it lost 8% (0.1964 against 0.1821), so the exception went.

**Test.** `tests/pytorch/test_model_averages.py`. The original case exports 0.464.

**Cost.** A module with a buffer that always changes gets no average, which is worth 1% to 2% (continuous-jobs.md). A loop's checkpoint of 0.6.0 does not name its buffers, so any tensor that the last step has not trained counts as one.
At first all its tensors did, and so did any integer counter. An independent test of the fix found that this cost a linear model 3%: `tests/pytorch/test_module_state.py`.
