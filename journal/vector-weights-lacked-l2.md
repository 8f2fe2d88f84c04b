# `l2` skipped a module's one-dimensional weights

**Found by** an independent test of the clients. A linear model with one weight for each key in a vector had the loss 0.409, and 0.340 with the shape `(n, 1)`.

**Cause.** Every tensor with fewer than two dimensions counted as a bias.

**Fix.** A bias is now a single value, or a row or vector with `bias` in its name. The scales of normalizations and of `PReLU` stay unpenalized, as is usual, so ordinary networks keep their objective.
The flags are part of the layout's fingerprint, so a loop keeps the old ones, which it never uses.

**Test.** `tests/pytorch/test_penalized_tensors.py`.

**Cost.** A bias vector with another name is now penalized. `Manifest.trainer_version` keeps the objective of a job of 0.6.0.
