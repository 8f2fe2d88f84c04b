# A rollback to the best version loses about 10 steps

**Found by** the fuzzer, in simulation: seeds 1100864 and 1101199. Both jobs are far from converged without faults, and all weights were equal.

**Cause.** The optimizer's state was saved after the best version, so that rollback sets the momentum to 0. It then takes about 10 rounds to grow back. In the first seed, the
parameters ended at 0.0080 instead of 0.0099.

**Open.** Keeping the momentum passes both seeds, but carries the direction of discarded steps into the repeat, and was not adopted. An exact rollback would need the state of each best version.

**Tests:** both stored cases are expected failures in `tests/verification/test_fuzz.py`.
