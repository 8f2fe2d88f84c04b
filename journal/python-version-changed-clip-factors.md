# Python 3.11 and 3.12 computed different clip factors

**Found by** an independent test of the contracts of libraries. With 26 workers on two versions, co-signers refused 26 honest entries in 35 s.

**Cause.** The clip called `statistics.fmean` with weights. Python 3.11 rounds each product, and 3.12 calls `math.sumprod`, which does not.

**Fix.** `math.fsum` of the rounded products, whose result is defined exactly. It has the bits of 3.11, and costs nothing.

I searched the reduction, the ledger and the optimizers for the built-in `sum` of floats, which 3.12 compensates, for NumPy's sums and means, and for the C library's functions.
The only other case was NumPy's `sum` of the validation losses, which now adds in a fixed order. The length that a worker signs has a built-in `sum`, but nobody repeats it.

**Test:** `test_the_factors_do_not_depend_on_how_python_rounds_a_weighted_mean`.
