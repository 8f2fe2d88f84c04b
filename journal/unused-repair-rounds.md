# A few absences left a recovered worker out of the model

**Found by** simulations of the known limit of the budget for repairs.

**How it showed.** In a defended job of 150 rounds, one worker was partitioned five times for 20 rounds. It was then present until the end, and was named.
The job had repeated only 63 rounds. Without the defence, it took eight partitions and 115 repeated rounds.

**Cause.** Short rollbacks spend the budget, and the extra rounds for a long one need some budget to remain.

| Option | Why not |
|---|---|
| Use the extra rounds first | It repaired 10 and 13 such partitions. But a flapping worker took 2.4 times the job's time instead of 2.2, and further partitions were still not repaired |
| Let the last rollback overdraw the budget | On paper, that spends the other workers' reserves before the repeat, which needs them |
| No limit | A worker that fails in each repeat keeps the job from ending |
| **At the last round, a recovered worker needs no budget** | |

**Fix.** The last row, for a worker whose presence is at least 0.98, and while all repeated rounds stay within twice the job's.
A rollback now also replaces a shorter repeat of final rounds that the budget does not cover.

**Cost.** Steady faults or an attacker can make a job repeat twice its rounds.

**Open.** Beyond that limit the job still ends without the worker, as it does after a return in about the last 37 rounds with a spent budget.

**Tests.** `test_a_recovered_worker_gets_its_rollback_at_the_last_round_without_a_budget`, and the expected failure after it.
