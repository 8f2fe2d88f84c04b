# A paused leader resigned although no successor was running

**Found by** an independent test of the leader's wait for its loop, on real processes. With one of two dialable workers dead, a pause of 25 s in the other's loop stopped the job for that long.

**Cause.** The leader resigned if the roster had another candidate, whether or not that one was running.

**Fix.** A candidate counts only if it is connected, or contributed to the latest version. If it pauses too, the job still waits: both loops may be about to edit their rate.

**Open.** A candidate that dies during the pause stays a contributor to the latest version, so the job waits.

**Test:** `test_job_continues_while_its_only_running_candidate_pauses`.
