# With 8-bit pushes, a restart changes the end of an oscillating job

**Found by** the fuzzer, in simulation: seed 1201185. After a power loss, a defended job of 70 rounds with `adam` ended 2.4% off the optimum, against 0.9%. All weights were equal.

**Cause.** The case sets `tracking.share_bits = 8`. The roots invert the workers' moving average, which multiplies each rounding error by up to 10.
After the restart, one mean differs by one rounding step, and the two runs diverge from there. With the default of 16 bits, the case passes.
Seeds 1202484, 1202796 and 1203606 with `--recovery` end up to 3.3% off, against 1.6%, and also pass with 16 bits.

**Open.** No fix was tried: the run without faults has the same noise, and only more bits lower it.

**Tests.** The stored cases of `tests/verification/test_fuzz.py`.
