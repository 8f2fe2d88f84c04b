# An attack lengthened its own limit before the loss showed it

**Found by** the attack benchmark, on new seeds. Newton's direction from round 0 cost an MLP 35 on `shifted` and 22 on `sampled`, where the bound is 20.
Figures are single simulated runs on 20 workers, as the rise of the honest workers' mean loss in % of `C`.

## Cause

A hotspot's allowance is a multiple of the gradient of one label. That unit could grow freely [while the median loss was near its lowest](ceilings-of-the-clip.md).
A trace of it showed why four earlier rules had only moved the harm between seeds:

| Job | Unit in round 12 | Its ceiling, once the loss had risen |
|---|---|---|
| Seven honest MLPs | 2.2 to 3.6 | The unit stayed below 4.7 |
| `shifted`, attacked from round 0 | 2.2 | 19 |
| `sampled`, attacked from round 0 | 1.7 | 7.9 |

The attack makes the network sensitive within 16 rounds, and the loss rises 30 rounds later. The earlier fractions of 0.85 and 0.5 offset a small part of that factor, and clipped honest hotspots.

## Options

| Rule for the ceiling | `shifted` and `sampled` from round 0 | Honest hotspot in a deep loop: `Adam` at 0.01 with default biases; `SGD` with a fitted bias |
|---|---|---|
| Before | 35, 22 | 0.94 (0.85 with its own pattern); not run |
| It grows with the root of the position | 2.9, 1.2 | **0.11; 0.77** |
| That, without the fraction of 0.85 | 9.1, -0.5 | The same |
| It grows with the fourth power of the loss's fall | 3.1, 3.0 | |
| That, and only across the zero-label gradient | 5.9, 4.2 | 0.94 (0.85); 0.98 with its own pattern |
| **That, with the two corrections below, and 0.9 instead of 0.8 of a deviation** | 7.3, 1.8 | (0.87); 0.999 with its own pattern |

The root looked right on every built-in model. I tried loops, on real processes, only to be sure: a deep network's unit grows fivefold whenever it begins to learn, and falls 200-fold while its bias overshoots.
Both come with a falling loss, and the attack does not. Along the zero-label gradient no ceiling is needed, because the other workers' labels grow with the same unit.

`falling` then cost 18, and its worst worker 39. A term restarts the averages, so a calibration in its first round saw the median of single batches, which was 35% too low, and raised the ceiling 2.4-fold.
A fall now counts in proportion to the pushes in the average, and relative to the label rates. That run then cost 4.4.

## Gain for honest hotspots

With the fraction gone and the factor at 0.9, the ceilings on all attackers together stay where they were, within 3%, except that for a network's shifted features, which rises by an eighth.
A hotspot with 10% frauds of its own pattern, among 1%, keeps these weights in a simulation of 200 rounds, before the two corrections. On real processes, the final rule does not name the first:

| Model | 0.6.0 | Before | After |
|---|---|---|---|
| MLP with `sgd`, and private keys | 1.000 | 0.86 | 0.985 |
| MLP with `sgd` | 1.000 | 0.89 | 0.994 |
| Logistic regression | 0.91 | 0.94 | 0.989 |

Logistic regression on smaller shards is still named, and remains an expected failure. A linear model's unit is constant, so this fix gives it no margin to spend: an attack on `hotspots` already costs 10.

## Limits

An attacker that lengthens the unit before round 12, or by 0.2% in a round while the loss stays low, is not stopped by this rule. No attack of the benchmark does either.

Tests: `test_longer_gradients_lengthen_the_allowance_only_as_the_loss_falls`, `test_a_lower_loss_that_is_no_progress_hardly_raises_the_ceiling` and `test_a_hotspots_labels_pass_if_gradients_grow_at_a_constant_loss`.

## Open: a shifted hotspot among predictable frauds

An independent test of this change, on real processes, found a case that exceeded the bound before it too. If the fault-free loss is only 0.3 to 0.45 `C`, Newton's direction with the holdout from a shifted hotspot costs logistic regression 21 to 30, and an MLP 15 to 31.
The tester suspected the ceiling across the zero-label gradient. But a simulated hotspot of twice the rate without a shift has a higher allowance there, and stayed within the bound, where the shifted one cost 22.
So the next thing to trace is what else its `gradient_scale` multiplies: the radius, the floors and the limit on shrinking the model. I had no time to measure a change of those against honest shifted shards.

This change probably made the MLP's case worse. So I tried a lower allowance for a network's hotspot with an unusual scale, on real processes, one run each unless a range is given:

| Its part of the deviation | Seed 5 | Seed 6 |
|---|---|---|
| 0.68, before this entry's rule | 21 to 29 | 19 |
| **0.9** | 29 to 31 | 30 |
| 0.68 | 32 | 22 |
| 0.5 | 24 | 16 |

None restores the bound, and 0.4 had [clipped an honest hotspot to 0.58](many-hotspots.md#the-halving-was-wrong-too). So the rule stays.

The expected failure is `test_a_shifted_hotspot_stays_within_the_bound_if_frauds_are_predictable`.
