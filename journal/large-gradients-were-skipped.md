# Large finite gradients were skipped

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A loop fitted amounts in cents by their squared error, with 0.5% of the rows at $10,000. The model predicted a mean of $30.00, and plain
PyTorch $78.50. The job exited with 0 and logged nothing.

**Cause.** Totals are 64-bit integers, which limits a gradient value to 32,767. A larger one was skipped like an overflow of mixed precision.
Which batches are large depends on their rows, so that removed those rows from the objective.

**Fix.** A finite gradient above the limit raises `DivergenceError`, with its value and the remedy. Clipping it would bias the objective too.
Carrying the excess into later rounds would not, but it is state that a restart or an unapplied total loses. That was not built.

**Cost.** A job that survived such a batch now ends. Its loss must be divided by a constant.

**Test:** `test_a_finite_gradient_above_the_limit_is_not_skipped` in `tests/protocol/test_divergence.py`. It replaces a case that asserted the skip.
