# Weights were used with other code than they were trained with

**Found by** two independent tests of the clients. After `ReLU` became `Tanh`, `train` reported the old weights with the loss 0.78 instead of 0.20.
In Python, `evaluate_files` ran the module of the previous job's directory, and a second `train_job` trained the code from before an edit.

**Cause.** Only names and shapes of tensors were compared. Only the commands chose the module's directory, and an imported module was never imported again.

**Fix.** The manifest and each model file have the logits of 64 fixed rows for fixed parameters. The Python functions prefer the working directory, and a directory's modules are imported again if one is newer than the last call.

| Option, by reasoning | Why not |
|---|---|
| A digest of the source or of its syntax tree | It refuses a log statement, and misses an edit of an imported module |
| Scores of the initial parameters | They refuse another initialization, and a layer that starts at zero hides all others |
| Scores of the trained parameters, when a file is written | Workers would write unequal files on unequal hardware, and a running job would have no check |

The tolerance of 2% is a guess for bfloat16 on other hardware. It has not been measured on a GPU. It tells `ReLU` from `GELU`.

The probe binds its parameters to a module. A factory that returns one instance, or shares a submodule, would have kept them. That already let scoring disturb training
(one job in six had the loss 0.535 for 0.40).

An independent test of the fix found two mistakes:

- I first made a deep copy of any module with a shared tensor. Its closures then used the original, so a table stayed untrained, its hooks were lost, and `weight_norm` crashed. Now only the shared constants are copied, and a shared trainable parameter is refused.
- The rows had only positive inputs, so an added sign went unnoticed. They now range from -4 to 4, and are positive only for a model that needs that.

**Test.** `tests/pytorch/test_factory_edits.py`, and the tests of shared modules and constants in `test_trainer.py`.

**Cost.** Each start creates one more module and scores 64 rows. Edits that affect only training mode, and a module that the caller imported and edited before its first call of gradmesh, are not detected at that time.
