# Large finite gradients were skipped

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A loop fitted amounts in cents by their squared error, with 0.5% of the rows at $10,000. The model predicted a mean of $30.00, and plain
PyTorch $78.50. The job exited with 0 and logged nothing.

**Cause.** Totals are 64-bit integers, which limits a gradient value to 32,767. A larger one was skipped like an overflow of mixed precision.
Which batches are large depends on their rows, so that removed those rows from the objective.

**Fix.** A finite gradient above the limit raises `DivergenceError`, which names the remedy. That ends some ordinary programs, such as a regression on
prices or a recurrent network with `max_gradient_norm`, so the limit is a known issue.

**Tried and undone.** Commit 3986ea8 gave a total a shift of up to 48 bits, and summed such totals a second time in float64. An independent test of that
change found a silent error. A buffer's change shares a block, and so an exponent, with its layer's gradients. With a peak gradient of 5e6, batch
normalization ended with a mean of 15.4 instead of 5, and a loss of 160 instead of 0.007. A block above about 2**43 also added nothing to a checksum.
The refusal is the lesser fault. A larger range needs separate blocks for buffers, which changes the stored layout.

**Tests:** `tests/protocol/test_divergence.py`, and the expected failure in `tests/protocol/test_large_gradients.py`.
