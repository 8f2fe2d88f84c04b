# `status` showed a recovering worker as training

**Found by** an intermittent failure of `test_a_deployed_job_is_visible_from_any_worker`, in 10 of 48 concurrent runs.

**How it showed.** `status` of a deployment called a restarted worker `training` before it had published a round.

**Cause.** The state came from another worker's tally, which lists a worker from its first total on.

**Fix.** A worker's own answer of `recovering` has precedence. A worker that `status` does not query is still described by the tally. There is no cost.

**Test:** that one, in `tests/monitoring/test_live_job.py`.
