# Early stopping's mean ignored a module's writes

**Found by** an independent test of the clients. A module that clamps its weights in `forward` never stopped early, and had 5% to 7% more loss than in plain PyTorch.

**Cause.** The mean of a window is the latest model plus the weighted optimizer steps. A clamp undid 20 outward steps without being one of them, so the weight jumped inward before every validation. `max_norm` did the same.

**Fix.** Once a job has had a write, each body copies the model and adds the difference to the weighted steps. So does the renormalization of `max_norm`. Only the job's first write is missed, equally on all workers.
Restarting the window at a write needs no copy, but a clamp writes in every round, and the unaveraged model costs about 2% (early-stopping.md).

**Test.** `tests/pytorch/test_model_averages.py` compares the result with the mean of 20 separately trained versions.

**Cost.** A copy of the model in each round, only for a module that writes, with early stopping. `Manifest.trainer_version` keeps the steps of a job of 0.6.0.
