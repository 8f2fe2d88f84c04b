# Hotspots: a limit that depends on neither the loss nor the time

## Problem

[Narrowing](narrowed-allowances.md) lowered a hotspot's allowance while the median loss had risen. It had three faults, and a fourth was beside it:

1. Many hotspots, or an attack of thousands of rounds, undid it. That was known from its design.
2. An independent test of the clients found that plain drift triggers it: an honest hotspot with its own fraud pattern kept 0.62 for over 750 rounds.
3. With several hotspots, the median loss is that of an ordinary worker, and hardly shows the harm.
4. The attack benchmark named honest hotspots of an MLP, from 0.91.

Figures are single simulated runs of `benchmarks.attacks` on 20 workers, with an MLP unless stated. Attacks are Newton's direction with the holdout, as the rise of the honest workers' mean loss in % of `C`. The bound is 20, and 50 for the worst worker.

## An old calibration was most of an honest hotspot's need

The earlier entry blamed sampling error. But a trace on `dominant` alternated between 0.25 in the 16 rounds after a calibration, and 0.39 in the next 16.

| Rounds between calibrations | 32 | 16 | **8** |
|---|---|---|---|
| Weight of the honest hotspot, seed 52 | 0.910 | 0.996 | 0.999 |

The short interval also weakens attacks, because the long axis of the limit is then the true zero-label gradient. Only jobs with a hotspot get it.
They pay one more minibatch and one copy of the model in 8 bits in every 8th round, instead of every 32nd. I did not measure that on a large model.

## Many hotspots widened every limit

On `several`, four hotspots exceed `3f`. Their pushes are always long, so they confirmed any need, and the attack raised the factor on all radii to 4. A length now confirms only beyond what the label rate explains.
My first version subtracted that whatever the push's direction, and the oscillating job of `test_clip_oscillation.py` named two workers.

## Options

All but the first have those two changes.

| Rule | `several`, mean and worst | `shifted`, seed 52; seed 51 from round 0 | Honest cost |
|---|---|---|---|
| Before | 12, 77 | 14; 16 | 0.62 after drift |
| Narrow each shard to half of its own deviation | 13, 95 | | |
| No narrowing, and a scale multiplies only up to 0.2 | | 18; 15 | |
| That ceiling with narrowing, whose reference never follows | 2.6, 18 | 6.9; 5.8 | `own_pattern` keeps 0.67 for ever after drift. Logistic regression on `hotspots` keeps 0.82 |
| No narrowing. A network's hotspot with an unusual scale always has half, [for a while](#the-halving-was-wrong-too) | 1.1, 5.4 | 3.6; 9.7 | See below |

I had finished the fourth rule, with its tests, when the report of drift arrived. It showed that no rule on the loss can work: a lasting attack and other rows give the same numbers.

The statistics do separate the cases. The harmful attacker has shifted features, by which a network can tell its rows apart. An honest shard of that kind needs a sixth of its deviation, and kept 0.994 with half, also with its own pattern.
A hotspot without such features needs most of it. With all of it, an attack from it cost 1.8, or 11 from round 0. The worst case is the largest shift that still counts as usual, 1.4 deviations: 10, or 15 from round 0.

That was not enough: on a new seed, an attack from the hotspot of `sampled`, which has usual features, cost 20.5. The harm is steep there, so a network's hotspot gets only a fraction of its deviation.

| Fraction | 1 | **0.85** | 0.78 |
|---|---|---|---|
| `sampled`, seeds 81, 82 and 83 | 20.5 on 81 | 4.5, -0.4, 13 | -0.4, 0.2 |
| `falling`, seed 81 | 15 | 7.2 | |
| Honest weight on `own_pattern`, seeds 51 and 81 | 0.991, 0.999 | 0.991, 0.985 | 0.976, 0.962 |

The gap between the two is narrow, and this attack is chaotic: equal seeds differ by 8 for a change of 3% in the allowance.

Logistic regression cannot fit a shifted hotspot, which kept 0.87 under the lower ceiling. It never exceeded the bound, so it keeps the earlier ceiling.
With fresher calibrations, a shifted shard's push was more parallel, and it kept only 0.968. So a scale now lengthens that axis too, within the same ceiling.

**A long attack.** In 4,000 rounds on `shifted`, the earlier rule gave the whole allowance back, as predicted, but the attack cost only 2.3. So I never saw that case exceed the bound.

## Limits

One honest hotspot can lose more than `0.5 C` if the attackers hold a large part of the job's frauds. On `pair`, they hold 46%. Withholding those alone nearly halves the scores, which costs the other hotspot about `0.85 C` by calculation.
A shard whose frauds have stopped sends the same gradients, so no clip can prevent that. The Newton attack cost that hotspot 2.0 to 2.6 `C` under all rules, and it was named. The mean rose by at most 2.5.

Two honest shards with very different rates for one key remain a known issue. Their pushes equal an attack on one worker's keys, and the statistics have no rates for keys.

Tests: `test_a_hotspots_allowance_depends_on_neither_the_loss_nor_the_time`, `test_the_long_pushes_of_many_hotspots_widen_no_limit`,
`test_other_hotspots_do_not_widen_the_allowance_of_a_networks_shifted_one` and `test_a_networks_hotspot_that_has_most_frauds_is_not_named`.

## The halving was wrong too

An independent test then broke the premise of that rule. With `sgd`, an MLP had not fitted a hotspot's own keys after 200 rounds, and a loop may ignore such a column. The hotspot had its own fraud pattern, kept 0.58, and had 6% more loss.

The fraction of 0.85 had come later, and I had not tried it alone. Without the halving, six informed attacks on `shifted` cost 5.2 to 12, three of them from round 0, and one on `several` cost 2.8, with 15 for the worst worker.
**So the next rule gave every hotspot of a network 0.85 of its deviation, and a scale multiplies it only up to 0.15.** The manual's cells for the MLP on `shifted` and the informed one on `several` are from that rule. Its other cells preceded this change, which affects only hotspots with a scale above 1.64.

That job now keeps 0.86, with 2% more loss, and is still named. That rule exceeded the bound on new seeds. [attack-preceded-the-loss.md](attack-preceded-the-loss.md) has the cause, and the rule that replaced it.

Test: `test_a_hotspot_whose_keys_a_network_has_not_fitted_is_not_clipped`.
