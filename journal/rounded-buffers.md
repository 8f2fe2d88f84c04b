# Large gradients rounded away their neighbors

**Found by** an independent test of the PyTorch clients.

**How it showed.** With BatchNorm on raw housing features and a peak gradient of 3,570, the running statistics were wrong, and the loss was 57% above
PyTorch's. With Adam on unscaled features, the small features ended at under half of their weights.

**Cause.** 64 neighboring values of a push share an exponent, and had 16 bits each.

**Fix.** A PyTorch module with floating-point buffers, or with at most 65,536 values, uses 64 bits. Separate blocks for buffers would change the stored layout.

**Cost.** Pushes, sums and steps of those modules have four times the bytes.

**Open.** A larger module without buffers keeps 16 bits, because it could be limited by bandwidth. With Adam, it needs scaled features or `share_bits = 64`.

**Test:** `test_large_gradients_do_not_change_buffers` in `tests/pytorch/test_buffer_jobs.py`.
