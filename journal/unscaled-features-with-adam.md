# Adam undertrained small features in a large module

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A loop trained 71,500 parameters with Adam, and one of 64 features was 100,000 times as large as the others. Three workers ended with
a loss of 7.7, and plain PyTorch with 6.1.

**Cause.** A block of 64 values shares one exponent, and a module of that size had mantissas of 16 bits. Adam divided the small gradients by their rounding noise.

**Fix.** `tracking.share_bits` defaults to 64 if `model.kind = "external"`. A factory's module keeps 16, because the job standardizes its features.
Carrying the rounding error to the next round would keep the mean, as the dither does, but not remove that noise.

**Cost.** Four times the bytes of each push and step.

**Test:** `test_adam_trains_a_large_module_on_features_of_different_scales` in `tests/pytorch/test_module_values.py`.
