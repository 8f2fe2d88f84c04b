# The clip's allowances had no ceiling

## Problem

An independent test of the defence broke the bound of 0.2 C with plain faults, on real processes. `C` is the loss of a constant score.

| Shard of the faulty worker | Fault | Cost before | After |
|---|---|---|---|
| 10% frauds, among 0.2% | Gradients times 10 | 0.65 C | 0.05 C |
| 200 rows, among 50,000 | Inverted labels | 0.72 C | 0.02 C |
| Added to a job that began with a twentieth of its rate | Inverted labels | 0.46 C | 0.00 C |

It also had honest workers clipped: to 0.13 after `members update`, to 0.91 for a key that was new since provisioning, and all of them slightly under heavy-tailed weights.

Unless stated, the figures below are single simulated runs of `benchmarks.attacks` on 20 workers, as the rise of the honest workers' mean loss in % of `C`.

## Causes and fixes

**An attack raised its own allowance, in four ways.** I found the last three only after the first was closed.

1. The unit of a label allowance was the zero-label gradient over the provisioned label rate. That gradient is proportional to the predicted rate. A hotspot of 50 times the rate
   got 20 such gradients, and the 19 others can oppose it with at most one each. Calibrations now carry the median predicted rate, which is the divisor: 66 became 4.9.
2. The calibration is itself clipped with those allowances, so a hotspot could add a multiple of the previous one to the next. A deviation now counts there for at most 8 times the job's rate.
   So does the allowance for one row, with which the shard with the heaviest row made the calibration ten times longer: 54 to 65 became 17.
3. The Newton attack made an MLP more sensitive to its parameters. In a trace, the accepted push grew from 0.2 to 4.9 at a constant predicted rate. The unit now grows only while the median training loss
   is near its lowest. With a sampled hotspot, 39 became 12, and with a shifted one 51 became 12.
4. The others' resistance lengthens the median. I first let `f` limits add up to half of the other workers, which is stable if each resists with an equal part. On the long task, whose shards have their own keys,
   an attacker with that limit cost 405 with flipped labels. At 0.3 it costs 5.7, and 19 with the Newton attack.

**A tiny shard's scale multiplied the median.** It now does so only up to that ceiling. Its sampling error is no multiple of the others' differences, and the floor in units of labels admits it: a shard of 200 rows keeps the weight 1.000.

**Across the zero-label gradient,** a hotspot had 0.8 times its deviation. A hotspot that has most of the job's frauds needs less, because the model fits them.

| Ceiling on the deviation, as a part of the others' positives | Newton attack on the MLP, 50-fold hotspot | Honest weight of that hotspot |
|---|---|---|
| None, which is 0.71 here | 76 | 1.000 |
| 0.45, worst of three seeds | 16 | 0.989 |
| 0.33 | -5 | 0.88 to 0.99, three seeds |

Most of the honest need is the sampling error of the calibration, times 13. Those runs preceded the third fix above. I landed 0.45, and then found that a hotspot with 2,000 private keys, which an MLP memorizes, kept only 0.79 to 0.95.
With the unit frozen, 0.6 costs at most 15 in 16 runs, and that hotspot keeps 0.96 to 1.00. So the ceiling is 0.6.
An independent test of the landed 0.45 found the same regression, worse: an MLP's hotspot with 20% frauds among 0.05% kept 0.28, and the predicted rate fell by 64%. It now keeps 0.96, with the undefended loss and rate.
A hotspot with shifted features then cost 24 on a new seed, so a `gradient_scale` multiplies a deviation only up to 0.45, and that run costs 15.

**The statistics were those of provisioning.** Deviations are now relative to the present members, an update applies its member, and the unseen bucket counts as one worker's rows.
While the model still predicts the provisioned rate, every shard gets the difference too. Without that, an honest added worker lost 3% in the first rounds.

**Heavy rows.** The allowance for one positive row assumed the weight 1. With log-normal weights of sigma 2.5, the predicted rate was 18% low. The typical weight of a positive gave 10%, and the shard's largest one 5%, on a seed where
one row was a tenth of the job's positive weight. That allowance then let an informed attack cost 139, because it also multiplied the limit on growth and had a unit that could grow.
With both closed, that seed is 12% to 15% low again, with less loss than the undefended job, and `check` names those shards. Another seed is up to 5% low. Halving the ceiling on a row changed neither attacks nor those figures much.

**Rare positives.** The first two fixes lowered the Newton attack on `rare` from 21 to 3.7, but left the honest predicted rate 3.9% low. One positive row may now be 5 times the mean one, not 3.5. That gives 2.3% low at most, and 4.4.

## Rejected

- **A ceiling in units of the zero-label gradient alone** needs no predicted rate. But an honest hotspot and an attacker both balance the others exactly: 13.5 such gradients are honest, and 16 double the rate.
  It remains for losses that do not show the predicted rate.
- **The predicted rate alone** would clip a hotspot when all label rates rise. So workers also report their label rates, which no attack on the model changes.
- **Following those rates downward.** If only most workers' rates fall, an unchanged hotspot is honest, so its allowance falls only with the predicted rate.
- **Withdrawing allowances while the loss is up** would remove an honest hotspot after any drift. Freezing their unit does not.

## Cost and limits

A calibration has four more numbers and one more forward pass, or three for a factory's model. If all label rates rise threefold between two calibrations, a hotspot is clipped until the next:
0.94 for a tenfold rise over 160 rounds, and 0.87 for a step, as before. The loss was equal to the undefended one in both.

[heavy-rows.md](heavy-rows.md) and [narrowed-allowances.md](narrowed-allowances.md) have the later fixes of the heavy rows and of the next two attacks.

**Open.** On the final rules and two seeds that I had hardly tuned on, two Newton attacks on the MLP exceed the bound: 39 from the shifted hotspot, and 23 after all rates have fallen.
The former had 6 to 24 on other seeds and rules, and I did not trace it. It may come from the first 28 rounds, which have no ceiling, or from the floor that its scale widens.
With 60 workers, the attack on tiny shards had seven honest workers named, which I did not trace either. I had no time for a third seed, or for most cells with 60 workers.

Tests: `test_label_allowance.py`, `test_shard_profiles.py` and `tests/simulation/test_unusual_shards.py`.
