# `status` showed a recovering worker as training

**Found by** an intermittent failure of `test_a_deployed_job_is_visible_from_any_worker`, in 10 of 48 concurrent runs.

**How it showed.** `status` of a deployment called a restarted worker `training` before it had published a round.

**Cause.** The state came from another worker's tally, which lists a worker from its first total on.

**Fix.** A worker's own answer of `recovering` has precedence. A worker that `status` does not query is still described by the tally. There is no cost.

**Test:** that one, in `tests/monitoring/test_live_job.py`.

**Again,** in an independent test of the operator's tools: of six restarted workers that waited, `status` and the metrics showed those
that were not asked as `training`. A finished worker that was restarted alone showed exited ones so, from its final tally. Workers
without a version for a liveness timeout now exchange a mask of the recovering ones, which covers outbound-only workers and costs
113 bytes a message at 900 workers. Finished workers use the reachability masks, as waiting ones do. The tests are
`test_every_waiting_worker_knows_the_recovering_ones` and `test_a_restarted_finished_worker_shows_exited_ones_as_unreachable`.
