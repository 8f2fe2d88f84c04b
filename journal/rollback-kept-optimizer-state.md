# A rollback did not restore the optimizer's state

**Found by** an independent test of the rollback.

**How it showed.** Adagrad's sums kept the discarded rounds, which raised the healthy workers' loss by 5% after a long absence. Other optimizers were reset.
In simulated jobs of 100 rounds that do not converge, the model differed from the fault-free one by 3% to 23%.

**Cause.** The savepoint is part of a version, and only the roots have the optimizer's state.

**Fix.** The roots export the state before the step that creates a savepoint, hand it over with the current one, and load it at the rollback. Co-signers
compare both states. A restored optimizer needs no recovery rounds. With the defence, workers also restart their moving averages, whose discarded
gradients moved the model by 0.4%. Those jobs now end within 0.02% of plain PyTorch, and within 0.1% for built-in optimizers, whose saved state has 16 bits.

Putting the state in the version would survive a failover during the absence. But all workers would receive and sync it, and it is at least twice the model for Adam.
It would not help if the absent worker was the leader. A state for early stopping's best version would double every handover of a job without faults.

**Cost.** During an absence, each root holds a second state, and a handover carries it: 320 MB for Adam at 40 million parameters.

A failover then lost both states: [failover-lost-optimizer-state.md](failover-lost-optimizer-state.md).

**Tests:** `tests/pytorch/test_simulated_jobs.py`, and `test_a_rollback_restores_a_built_in_optimizer_across_handovers`.
