# Large finite gradients were skipped

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A loop fitted amounts in cents by their squared error, with 0.5% of the rows at $10,000. The model predicted a mean of $30.00, and plain
PyTorch $78.50. The job exited with 0 and logged nothing.

**Cause.** Totals are 64-bit integers, which limits a gradient value to 32,767. A larger one was skipped like an overflow of mixed precision.
Which batches are large depends on their rows, so that removed those rows from the objective.

**First fix.** A finite gradient above the limit raised `DivergenceError`. A review found that this ends ordinary programs, such as a regression on
prices or a recurrent network with `max_gradient_norm`.

**Fix.** A total has a shift of up to 48 bits, as sums already had. Checksums and integer sums are modulo 2**64, so the audit needs no change when they overflow.
A parent with a shifted input takes its values from a second sum, in float64. Scaling one worker's gradient down would bias the objective, and a scale for
the whole job would be state that late totals lack and that an attacker could raise.

**Cost.** That second sum. A block with values above about 2**43 adds nothing to a checksum. Above 9e18, where squares overflow float32, the error remains.

**Tests:** `tests/protocol/test_large_gradients.py`, and `scale_loss` in `tests/pytorch/test_training_scripts.py`.
