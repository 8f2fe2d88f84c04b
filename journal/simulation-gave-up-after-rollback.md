# A simulation gave up on a job that was repeating rounds

A review of the rollbacks suspected this, and a simulated job with a very slow worker showed it: `SimulationError` ended a healthy job.

The simulator gave up after 200 liveness timeouts without a new highest position, and a rollback can stay below that for longer.
Any change of the position now counts as progress. A job that repeats for ever still fails the fuzzer, which limits its versions.

The test is `test_job_that_repeats_rounds_for_long_is_not_given_up`.
