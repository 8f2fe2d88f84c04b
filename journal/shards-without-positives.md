# Ordinary shards were clipped if most others had no fraud

**Found by** an independent test of the clients, on real processes. Ten of 20 shards had no fraud, and the optimizer was `momentum`. The ordinary workers kept 0.56, and a hotspot had 5% more loss. Release 0.6.0 does the same.

**Cause.** The tester guessed an overshoot, but a trace showed a constant predicted rate. Until a model fits them, a shard's frauds give a gradient in proportion to its label *rate*, not to its deviation from the job's.
The radius normally admits that, because the median shard has such a gradient too. Here the median shard had none, and a slow optimizer prolonged that phase.

**Fix.** Across the zero-label gradient, a shard also gets its positives beyond three times the median shard's, with a margin for sampling, within the same ceiling. No limit changes while the median rate is above about 0.4 of the job's.

| Rule | Lowest weight in simulations of that job, two seeds |
|---|---|
| Before | 0.56, 0.57 (real processes) |
| Those positives | 0.91, 0.91 |
| **With half as many again, up to half of the job's rate** | 0.98, 0.97 |

Rejected on paper: subtracting the part that labels explain from the median length that confirms a need. That length would be 0 beside a dominant hotspot, so an attack could widen every radius.

**Open.** With stronger signals, and frauds in eight shards, the lowest weight rose from 0.55 to 0.86, and those workers are still named. The statistics do not say how far frauds are from other rows.

Test: `test_shards_with_frauds_keep_their_weight_if_most_have_none`, whose second case is an expected failure.
