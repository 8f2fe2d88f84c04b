# An oscillating model clipped honest sites

**Open.** `tests/protocol/test_clip_oscillation.py` is a strict xfail.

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

## Options

- **More calibrations** gain nothing, as the table shows.
- **Averages that outlive a term** need a handover between parents whose groups differ. The single long term shows what they could gain, which is not all. Not built.
- **An allowance for both signs, or a radius in proportion to the shard's positive rate,** would give the same room to an attacker with such a shard. Not tried.
- **Optimizer defaults that oscillate less** remove the cause and leave the clip as it is. Their cost in rounds is not measured.

## Wrong guesses

- That the calibration is missing or outdated. In one job its length grew sixfold between rounds 12 and 28, but a current one did not help.
- That the job's medians are missing in a term's first round. The leader clipped these sites, and it has enough workers to use its own medians.
- That short terms alone cause it. Full averages of 18 pushes were clipped too, by factors down to 0.49.

Parents with two or four inputs also clipped single pushes, by the limit on growth, in the first rounds of a job or a term. That was not investigated.
