# Faults delay the convergence of a short job

**Found by** the fuzzer, in simulation: seeds 1003289, 1003424, 1003559, 1003592, 1004345 and 1004375.

**How it showed.** Jobs of 45 or 70 rounds with `adam` or `momentum` ended 2.3% to 3.1% off the optimum, against 0.8% to 1.9% without faults. All workers had equal weights.

**Cause,** inferred and not traced. Seed 1003424 only loses and duplicates messages. A reused total delays the gradient, and these optimizers still oscillate at the last round.

**Open.** No fix was tried.

**Test.** The stored case `1003424` is an expected failure in `tests/verification/test_fuzz.py`.
