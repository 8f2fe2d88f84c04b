# An oscillating model clipped honest sites

Fixed: all limits widen while more workers exceed them than attackers can explain. The tests are
`tests/protocol/test_clip_oscillation.py` and `test_radius_factor.py`.

## How it showed

The peer benchmark's `reference` workload ran on 48 machines with overlap, `reroute_rounds = 3`, kills and a site cut, and no attacker. The two sites
with the highest positive rates ended with weights of 0.94 and 0.98, and were named. The simulator shows the same without any fault.

## Cause

All figures below are from the simulator: that workload with 24 workers in six sites, one run each.

The model oscillates. In the second job of the table, the mean zero-label loss, which is about the mean prediction, was 0.057 in round 17,
0.007 in round 21 and 0.060 in round 26. The sites with the highest positive rates respond most, presumably because their loss has the largest
curvature. In a job of 104 rounds at scale 0.02, the last site's component along the zero-label gradient was -14.8 in round 9 and +13.8 in round 20.
In round 20 its orthogonal component was 28.7, against 2.8 and 4.7 for the sums of two ordinary sites, and its factor was 0.32.

The radius does not follow that. It comes from the median input, and from an allowance for a constant label deviation, which applies to one
sign only. A site with a high rate gets almost none of it while the model predicts too much.

Short terms amplify it. An average over ten rounds cancels much of an oscillation, but each term begins with new averages.

| Change to a job of 40 rounds of 4,096 rows, at scale 0.004 | Lowest weight | Named workers |
|---|---|---|
| None: overlap, and terms of 3 rounds | 0.886 | 6 |
| A calibration in every round | 0.888 | 6 |
| Terms of 60 rounds | 0.972 | 3 |
| A momentum of 0.5, not 0.85 | 0.965 | 4 |
| No overlap, and the optimizer's defaults for that | 0.987 | 0 |
| A quarter of the learning rate | 0.988 | 0 |

A job of 30 rounds of 2,048 rows at scale 0.002 had 0.935, 1.000 with terms of 60 rounds, and 0.969 without overlap.

With 48 workers it was worse: a lowest weight of 0.72, and 16 named. Recordings without the clip showed the cause more clearly. It is mostly one loss spike. Within two
rounds, the median gradient of the last site grew from 0.04 to 0.74 in one job and to 1.88 in another, while the job's median grew from 0.04 to 0.09.
A third of the workers exceeded their limits, and the job tolerates 4% of attackers. The median discards that fact.

## Options

To compare rules, I recorded every worker's fold in six jobs without a clip (24, 48 and 240 workers, five seeds, one without overlap), and replayed them through the real
trees and clip with terms of 2, 3, 10 and 60 rounds. "Lagged" makes each site's parent use the previous entry's medians, as at 900 workers. Attacks ran in lockstep,
on 20 workers and seed 21, as the rise of the held-out loss.

| Rule | Lowest honest weight | Lagged | Hotspots, logistic, `used` | Long, MLP, Newton |
|---|---|---|---|---|
| Before | 0.796 | 0.721 | 18.9% | 7.7% |
| A worker may have 10 times the mean of all averages, from the previous entry | 0.965 | | | |
| The same from the current round, in up to 4 passes | 0.995 | 0.984 | 90%, with the check of signed lengths | 9.1% |
| Limits are twice the need at rank `3f + 1`, and the excess decays by 30% a round | 0.990 | 0.983 | 19.3% | 8.0% |
| The same with 1.6 times the need | 0.975 | 0.967 | | |
| The same without any decay | 0.988 | 0.977 | | |
| **Twice, and a decay of 10%** | 0.992 | 0.995 | | 8.4% |

- **The mean** vanishes at a stationary point, so I expected it to give attackers nothing. But an adaptive optimizer takes many rounds to cancel a hotspot attacker's push,
  and until then that push is the mean. It also widens the limits in the first rounds, when all workers agree and nobody needs it.
- **The rank** needs `2f + 1` honest workers beyond half of their limits.
  In these lockstep attacks the factor was about 0.8, and so had no effect: 10 of 12 cells were equal to the old ones within 0.1 points.
- **Not clipping sums against other sums** was rejected on paper. It leaves the flat tree and the groups of a 900-worker job as they were. A forged sum of 150 workers could also
  have 150 signed lengths, in any direction, where an honest one has about 12. Signed lengths only confirm a sum's score instead.
- **More calibrations** gained nothing, as the first table shows.
- **Averages that outlive a term** need a handover between parents whose groups differ. A single term still had 0.868, so they would not suffice.

What remains is a single worker whose push is 4 times the median in a term's first rounds, where an average has not yet smoothed it. That is the 0.992.

## Attackers drove the factor

I had argued that attackers with twice the limit have the force of only `2f` such workers, and so cannot hold `2f + 1` there. The full simulated table refuted that, in a cell that I had not run in lockstep:
logistic regression on the long task with `--fast`, and the Newton attack without the holdout. A bias that is shaped for the norm is short there, and the gradients that resist it are not.

| Rule | Rise of the loss | Largest factor | Honest oscillating jobs |
|---|---|---|---|
| No factor | 3.5% | | Named |
| Twice the score. Signed lengths confirm only sums | 88% | 2.8 | Not named |
| At most the signed length over the median one, for every input | 52% | 2.7 | Not named |
| That, and only for scores above 0.9 | 3.6% | 1.1 | The 24-round test named a site |
| **Twice the smaller of the score and the signed length's own score** | 4.7% | 1.4 | Not clipped: 24 workers flat and in sites, and 48 |

The last rule is in the code. The replays above used the second one, so 240 workers and long terms were not repeated with it.

## Wrong guesses

- That the calibration is missing or outdated. In one job its length grew sixfold between rounds 12 and 28, but a current one did not help.
- That the job's medians are missing in a term's first round. The leader clipped these sites, and it has enough workers to use its own medians.
- That short terms alone cause it. Full averages of 18 pushes were clipped too, by factors down to 0.49.
- That a push within the limit may always pass, also while a young average exceeds that limit. That raised the harm of attacks on the long task by 15%, which I first blamed on the new factor.
