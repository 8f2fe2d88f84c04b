# The default bits of small built-in models

**Problem.** With 16 bits, a step was about 5e-5 from the mean gradient, and the promise is 1e-6. A check of the promises found it. A small factory module already had 64 bits.

Four jobs of 60 workers and 10,000 parameters ran at the same time on six cores, so that all had the same noise.

| Bits | CPU a worker-round | Worker-rounds a second |
|---|---|---|
| 16 | 17.07, 17.02 ms | 67, 65 |
| 32 | 17.50, 17.64 ms | 63, 67 |

**Decision.** A built-in model of up to 65,536 values has 32 bits, for 3% more CPU and twice the bytes in its vectors. A job of 0.6.0 keeps 16.

The limit is that of the 64 bits for factories. At that size, 24 children take 50 ms of a link of 1 Gbit/s, instead of 25. With 500,000 values they would take 380 ms instead of 190, which is no small cost.
Those are calculations, and larger models remain in the known issues.

**Test.** `test_first_step_is_within_1e_6_of_the_mean_gradient` was an expected failure with the default, and now passes.
