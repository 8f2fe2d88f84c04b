# A gradient of another size trained without an error

**Found by** an independent test of custom models, on real processes. A `Trainer` returned 7 values for one parameter, and `train` exited with 0.

**Cause.** Nothing compared the two sizes.

**Fix.** The worker compares them for each minibatch, and exits with 2.

**Test.** `tests/training/test_gradient_size.py`.
