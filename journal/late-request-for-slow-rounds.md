# A worker that fell behind asked for slow rounds too late

**Found by** `test_a_worker_behind_a_narrow_link_catches_up_with_short_rounds`, which began to fail after unrelated changes of the timing.

**How it showed.** A paused worker's link carried 20 entries a second, and the job made 57. It was not back within 20 s.

**Cause.** Its first download counted as a gain on the job. Once the monitor saw that the backlog grew, the worker still waited 1.5 liveness timeouts
before it asked for slow rounds, as one does that has only just missed a step. The backlog doubled meanwhile.

**Fix.** It asks at once if the monitor has seen the gain fail. That test shows it.
