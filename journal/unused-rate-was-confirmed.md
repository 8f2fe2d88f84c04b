# `set` confirmed a rate that no step used

**Found by** a review of the known limits.

**How it showed.** A job had reached its last position, and a repair repeated its last steps. `set training.learning_rate` exited with 0, and `status` showed the value, but no step had it.

**Cause.** A repeated step [keeps its former rate](restore-across-a-lower-rate.md), and the command took the log entry as evidence of its effect. The same held for a rate that was logged after the last step.

**Fix.** The ledger derives the position from which the latest rate applies. If no step follows it, the change is a failed one: the command exits with 1, and `status`, `audit` and the model file list it.
More rounds or the operator's `restore` end that. If some step follows, the command names the position in a warning.

## Options that I only reasoned about

| Option | Why not |
|---|---|
| Apply the rate to the repeated steps | An earlier version did, and a job lost 73% of its training |
| Scale the repeated steps by the ratio of the new rate to the last one | A hundredth would still discard nearly all of the repeated training |
| Add steps for the new rate | The operator has asked for no more rounds |

**Tests.** `test_set_fails_while_a_repair_repeats_the_last_steps_of_the_job` on real processes, `test_a_rate_that_no_step_uses_is_a_failed_change` and `test_a_rate_that_follows_the_last_step_is_a_failed_change`.
