# A defended job with early stopping reset its model

**Found by** an independent test of the protocol.

**How it showed.** One of 20 workers was paused shortly before position 160. The job went from 161 to 0, and its loss from 0.50 to the initial 0.68.

**Cause.** Position 160 both validates and calibrates. A calibration takes no step, so the model equalled the best one.
The planner took that equality for the job's result, and started again to repair it.

**Fix.** That planner is deleted. Only the last position is a result, and a [rollback](undertrained-returned-worker.md) from there
returns to the version before the absence.

**Cost.** None of its own.

**Test:** `test_a_calibration_at_a_validation_does_not_reset_the_model` in `tests/protocol/test_rollback.py`.
