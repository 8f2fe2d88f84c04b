# A job that seemed to publish no round for 220 s

A test of late absences once failed under heavy load, and was reported as a stall of 220 s after a worker had been paused.

That script has one timeout of 220 s. It is the wait for round 2,610 of 3,000, which comes *before* the pause; the later waits have 120 s and 70 s.
So the likely cause is a job of ten workers that made under 12 rounds a second on a loaded machine, and no stall. The run's logs were not available, and I did not repeat it, so this is unproven.
