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
