# A removal revived an expired waiver

**Found by** an independent test of the operator's tools.

**How it showed.** Two of three workers were waived, returned, and trained to round 3,150. With only the stale third worker running,
`members remove` of both succeeded, and the job continued from round 224.

**Cause.** A restart voided only the waivers of current members. Once a worker was removed, every waiver since the stale model counted.

**Fix.** A waiver outlasts a restart only if it was signed with or after the removal. `members remove` learns from the workers' answers, or from
a run's logs, which waivers are in force, and signs such a waiver again with the removal.

**Again,** in a review of that fix: the stale worker was paused instead of restarted, so nothing voided the waiver. The others had needed a waiver of that
worker to continue, so a waiver of a reporter now voids the earlier ones (`test_a_waiver_of_the_remaining_worker_voids_the_earlier_waivers`).

**Open.** If the waived workers return and train as a quorum without such a waiver, the cut-off workers have no evidence of it.

**Tests:** `test_a_used_waiver_does_not_apply_again_after_a_disk_loss` in `tests/protocol/test_recovery.py`, and `test_only_a_waiver_that_is_in_force_permits_a_removal`.
