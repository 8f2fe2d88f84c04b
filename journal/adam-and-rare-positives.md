# `adam` and `adamw` underweight rare positives, as PyTorch's do

**Found by** an independent test of the fix in rare-positives.md, which gave only `soap` a floor.

One feature starts at its optimum, and has a positive at a fixed interval. Cells are its final score over the optimal one, without a cluster.

| Rounds | Interval | `soap` | `adam` | `torch.optim.Adam`, same settings | With PyTorch's default betas and epsilon |
|---|---|---|---|---|---|
| 8,000 | 800 | 0.97 | 0.784 | 0.784 | 0.82 |
| 2,000 | 200 | 0.98 | 0.795 | 0.795 | 0.94 |
| 256 | 64 | 0.94 | 0.542 | 0.542 | 0.67 |

The bias is Adam's own, and the cluster adds nothing to it. A job that names `adam` is promised PyTorch's result, which a floor would change.
So the code is unchanged, and docs/models.md states the bias.

**Test.** `tests/optimizers/test_rare_gradients.py` requires PyTorch's score within 0.1%, and shows that PyTorch has the bias.
