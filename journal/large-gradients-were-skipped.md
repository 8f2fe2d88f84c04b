# Large finite gradients were skipped

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A loop fitted amounts in cents by their squared error, with 0.5% of the rows at $10,000. The model predicted a mean of $30.00, and plain
PyTorch $78.50. The job exited with 0 and logged nothing.

**Cause.** Totals are 64-bit integers, which limits a gradient value to 32,767. A larger one was skipped like an overflow of mixed precision.
Which batches are large depends on their rows, so that removed those rows from the objective.

**Fix.** A total has a shift of up to 20 bits, and a parent sums shifted pushes a second time in float64. The checksums hold modulo 2**64. A finite value above
3.4e10 raises `DivergenceError`, which names the remedy. Stored totals have no shift, and read as 0.
Built-in models keep the limit of 32,767: an independent test of this fix found that a diverged MLP otherwise exits with 0. Injected attacks use the job's limit.

**Tried and undone.** Refusing everything above 32,767 ended ordinary programs, such as a loss with `reduction="sum"`. Before that, commit 3986ea8 had a shift of up to
48 bits, and an independent test found a silent error. A buffer's change shared a block's exponent with its layer's gradients: with a peak gradient of 5e6, batch
normalization ended with a mean of 15.4 instead of 5. A module with buffers now exchanges 64 bits a value. A block above about 2**43 also added nothing to a checksum,
which sets the present limit.

**Limit.** The defence's zero-label gradient is still clipped at 262,144, so a factory model with larger gradients gives unusual shards a smaller allowance.

**Tests:** `tests/protocol/test_large_gradients.py` and `tests/protocol/test_divergence.py`.
