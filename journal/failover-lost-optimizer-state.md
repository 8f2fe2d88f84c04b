# A failover changed the result of a short job

**Found by** a second reader of the fuzzer, whose `convergence` rule exempted, without a bound, every job with its own optimizer that had lost its state.

**How it showed.** In simulations, a failover near the end moved a converged model with PyTorch's Adam by 3%. On four real processes with `adam` and 60 rounds, a kill of all
workers in round 20 left every parameter 1.5% lower.

**Cause.** Only the roots held the state. A new leader warmed up for four rounds, and repeated the last 16 rounds if the failover was in them.

| Option | Why not |
|---|---|
| Repeat more rounds | It trains an unconverged job for longer, and damps nothing at a constant rate |
| Roll back to the initial model | Every stop of a short job would lose its training |
| Roll back to a checkpoint of the term's start | Each failover would repeat rounds, and frequent ones would make no progress |
| The state in every version of every job | It is 2.4 times the size of a step for the default optimizer at 40 million parameters, which recovers without it |
| **The state in the versions of the last 512 rounds, except for the default optimizer** | |

**Fix.** The last row. The header already had the state's digest, which co-signers check. A flag in the version's digest keeps a relay from removing the state.
It includes the state at the savepoint. The real job now ends within 0.1% of the one without the kill, and the exemption is gone.

No number of rounds repairs a reset of Adagrad's sums: a restart in round 70 of 700 left a simulated model 26% off. The meaning of a user's state is unknown, so a
PyTorch optimizer has it in the versions of all rounds (`test_early_restart_of_a_long_job_keeps_the_optimizers_state`).

A test of the fix found that an explicit rate with `width_scaling` counted as the default. The rate and the momentum are now compared too.

**Cost.** In those rounds, a version of `adam` has three times the bytes, or five with the defence, and every worker holds and syncs the state.

**Tests.** `tests/protocol/test_replicated_state.py`, and `test_late_failover_keeps_a_converged_model`.
