# A running job's export lacked the write after each step

**Found by** an independent test of the PyTorch clients. A continuous loop zeroed half of a layer after every `step`, and all 256 of those weights were nonzero in each export.

**Cause.** Checkpoints and the moving average take the parameters directly after the optimizer's step. A constrained weight is then off by one step, always in the same direction.

**Fix.** Before a step, a loop's learner copies the parameters that the round's body has written. Checkpoints have that copy, and the average and a running export use it.
Those tensors are therefore one step older than the others. A copy of the whole model would be consistent, but a clamp of one small layer would then copy every table in each round.

**Cost.** One copy of the written parameters in each round, and in each checkpoint.

**Test:** `test_a_running_export_has_the_write_after_each_step`.
