# A large buffer lost most of a large change

A review of the manual's limits listed this. A round's mean has at most four times `1 + abs(value)` of a worker's change, and the median of the rest covers only 32,768 values. Beyond those, the rest was dropped.

Lifting the limit would let a late total, which counts again at the new scale, multiply the buffer. So a worker now keeps the rest, and its next body begins with it in the buffer. Only adding it to the next
change would count it twice for a moving average. These are ratios to the exact result after 30 rounds, in a lockstep simulation of four workers. The slow one computes every third round, and its total counts in all three.

| Buffer | Before | Kept rest | Before, one slow | Kept rest, one slow | Chosen: a skipped round drops it |
|---|---|---|---|---|---|
| Sum of 100 to 400 a round | 0.917 | 1.000 | 1.041 | 1.262 | 1.154 |
| Counts with rare bursts | 0.017 | 1.000 | 0.035 | 1.623 | 0.644 |
| Average with the momentum 0.01 | 0.967 | 1.000 | 1.020 | 1.083 | 1.034 |
| With 0.1 | 0.987 | 1.000 | 1.015 | 1.057 | 1.033 |

**Cost.** With a slow worker, a buffer that grows from 0 overshoots more, because a late total compounds. The last row's peak rose from 1.24 to 1.80. A restart or a loaded checkpoint loses the rest.

Test: `test_a_large_change_arrives_whole_in_the_next_rounds`.

An independent test of this fix found a case that stays wrong, before and after it. Three real workers averaged 1,000, 1,000 and -2,000 in a buffer, and ended at 46.7 instead of 0: the limit cuts the third one's change in every round. It is an expected failure.

## Changes that cancel

The bias does not depend on the buffer's size: the median of the rest is as one-sided as the limit. I tried to limit only the mean, and no single worker's change.
These are from a lockstep simulation of three workers, an average with the momentum 0.1 of 1,000, 1,000 and -2,000 with noise, and 60 rounds. The exact result is 0.

| Rule | Mean | RMS error | With one slow worker | Largest value of the gradient |
|---|---|---|---|---|
| Limit each worker, for 100 or 40,000 values | 46.7 | 46.7 | 46.7 | 4 |
| Limit only the mean | 0.0 | 1.3 | 22.1 | 204 |

So that is exact without a slow worker, and I did not keep it. A buffer's change counts in the clip's norm, and would be 50 times larger there. From 20 workers on, the worker with the odd statistic would lose the weight of its whole gradient, which is worse than the bias.
It would also drop the rest of a limited mean again, which is the bug above. Workers cannot keep that rest, because a late total would multiply it.
The remedy is an absolute encoding of buffers, outside the clip's norm and with a bound of its own. That changes the steps of stored jobs and the defence.
