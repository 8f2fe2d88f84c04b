# The fuzzer compared a model with that of other members

**Found by** the fuzzer, in simulation: seed 1200106 with `--recovery`. It reported a model 30% off the optimum, against 11% without faults.

**Cause.** A job of one worker proposed its final model before a second worker was added. The job without faults had all amendments from its start,
and so two workers and another optimum. Without the amendment, it ends with the same model as the job with faults.

**Fix.** The job without faults has only the amendments that precede the proposal. The tolerance is unchanged.

**Test.** The stored case `recovery-1200106` of `tests/verification/test_fuzz.py`.
