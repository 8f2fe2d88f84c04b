# A small `running_var` was lost in rounding

An independent test of the PyTorch clients gave BatchNorm a column with deviation 0.005. Its variance ended
at 0 or at 1.6 times the true one, and the loss was up to 78% higher. A change was divided by `1 + |value|`,
and shared a 16-bit block with gradients whose rounding unit exceeded the variance.

Blocks of their own for buffers would change the vector of stored jobs. Instead, a variance's change is now
relative to the variance plus 1e-5, and a mean's to the deviation plus its magnitude. One worker's change is
limited to 32 such units, which slows the rise of a variance near 0. Other buffers are as before.

The test is `test_small_statistics_beside_large_gradients_equal_pytorchs`.
