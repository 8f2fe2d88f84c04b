# Repeats that start during an absence spend the limit, and a returned worker is named

**Found by** the fuzzer, in simulation: seed 1100864, and 1200090, 1201317, 1201564 and 1203667 with `--recovery`. Each result names workers that could contribute at its end.

**Cause.** At its last round, a job rolls back to the initial model for one worker, while others are absent. They return a few rounds later, and need the same rollback.
That would exceed twice the job's rounds, so the job ends and names them. In seed 1200090, the third absence was one cut connection.
Seed 1203667 has the same symptom, was not traced, and takes too long for the tests.

**Open.** The limit makes a job end under steady faults, and bounds the delay that an attacker can cause. No fix was tried. Seed 1200090 passes now, without a change to that limit.

**Tests.** The stored cases of `tests/verification/test_fuzz.py`.
