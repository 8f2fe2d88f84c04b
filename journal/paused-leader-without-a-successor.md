# A paused leader resigned although no successor was running

**Found by** an independent test of the leader's wait for its loop, on real processes. With one of two dialable workers dead, a pause of 25 s in the other's loop stopped the job for that long.

**Cause.** The leader resigned if the roster had another candidate, whether or not that one was running.

**Open.** With faad08e, only a connected candidate counted. An independent test then lost a loop's first rate edit in a pause of 5 s, and ended with a loss of 1,576 instead of 452. That is worse than the wait, so it is undone.

**Test:** the expected failure `test_job_continues_while_its_only_running_candidate_pauses`.
