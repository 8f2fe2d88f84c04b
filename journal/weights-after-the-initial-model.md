# A worker was named for missing a round without a gradient step

**Found by** the fuzzer, in simulation, once it varied the schedule: the fault-free controls of seeds 1000025, 1000169 and 1000874.

**How it showed.** After a removal and an addition in the first rounds, the result named the added worker with a weight of 0.95. Its parameter equalled the others'.

**Cause.** The rollback to the initial model is a step with a discount of 1. It gave a full weight to the workers in its round and none to the
others, although the initial model contains nobody. A quickly decaying schedule never evened that out.

**Fix.** That rollback clears all weights, as at a job's start. `speedup` asks for a retry until the next step.

**Test.** `test_a_worker_that_misses_only_the_rollback_to_the_initial_model_is_not_named` in `tests/verification/test_fuzz.py`.
