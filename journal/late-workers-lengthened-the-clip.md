# Late workers in a calibration lengthened every radius

**Found by** CI on busy cores. In `tests/client/test_attack_reports.py`, a worker that scaled its gradient ended with 3.167 times
the mean weight, where 3.116 is usual and 3.15 is the limit.

**Cause.** The run's logs had the calibration of round 160, which lacked five late workers. The mean of the other 15 had the
length 0.199, and that of a complete calibration 0.115. Every shard's allowance is proportional to that length, so the attacker's
weight was 3.255 until round 192, and the last learning rates were too small to undo that. The usual 3.116 is no fault: the clip
limits a length, the attacker's own gradient is shorter near its optimum, and its statistics add 2.6%.

**Fix.** The roots estimate the squared sampling error from the workers' median squared length and the missing weight. They keep
that error's fraction of the squared distance to the previous calibration. A complete calibration is unchanged, and any other
lies between the previous one and the measured mean. No round waits longer.

| Workers of 20 that are late in round 160 (simulated) | Final weight before | After |
|---|---|---|
| None | 3.116 | 3.116 |
| 3 honest ones | 3.123 | 3.116 |
| The attacker and 1 other | 3.155 | 3.119 |
| The attacker and 4 others | 3.167 | 3.118 |
| The attacker and 7 others | 3.188 | 3.118 |

We did not let the leader wait for all workers in such a round, because a worker could then delay each one by a timeout.
A job's first calibration has no predecessor, and keeps its sampling error.

**Test:** `tests/protocol/test_partial_calibrations.py`.
