# Two informed attacks on an MLP exceeded the bound

## Problem

The attack benchmark found them: Newton's direction from a hotspot with shifted features, and from one whose rates fall to a twentieth. The bound is 20.
Figures are single simulated runs on 20 workers, as the rise of the honest workers' mean loss in % of `C`. One seed varies by 10 or more between versions, because the attack is chaotic.

A trace showed that the honest shifted hotspot uses a tenth of its allowance across the zero-label gradient, while an honest hotspot with most of the job's frauds uses all of it.
The statistics cannot tell those apart. But the attacker had raised the median training loss from 0.047 to 0.085, and no honest hotspot does that.

## Options

| Rule | `shifted`, seeds 52 and 54 | `falling` |
|---|---|---|
| Before | 27, 25 | 18, 8, 23, 14 on seeds 51 to 54 |
| The attacker cannot forge its calibration, as a diagnosis | 30 | 4 on seed 52 |
| Limit the product with the model's change since round 12, instead of that with the model | 18 | 20 on seed 52 |
| No `gradient_scale` on that allowance | 15, 25 | Unchanged |
| Workers forget their label rates sooner | | 17, 20, 24, 15 |
| All such allowances fall to 0.3 of their size as the loss rises | 14, 9 | 9, 7 on seeds 51 and 53 |

I expected most from the model's change, because for a convex loss it bounds the harm exactly. An MLP is too far from convex.

Other rows can raise the loss too, which is why [an earlier entry](ceilings-of-the-clip.md) rejected the last rule. So I ran honest jobs with the allowances narrowed throughout:

| Narrowed sum, as a part of the others' positives | Weight of the hotspot on `extreme` | On `dominant` | On `hotspots` |
|---|---|---|---|
| 0.15 | 0.41 | 0.08 | 0.99 to 1.00 |
| **0.3 less than it asks for, but at least 0.15** | 0.97 | 0.95, as without the rule | The same |

Attacks from those two extreme hotspots were within the bound already, so they need little narrowing.

## Result

The narrowing begins at a quarter of the tolerance and is complete at the tolerance. From one to three tolerances, a worker on `falling` had 65 on seed 62, against 19 now. Seed 61 was not used for any choice.

| Seed | 51 | 52 | 61 | 62 | 51, attack from round 0 |
|---|---|---|---|---|---|
| `shifted`, before | 22 | 27 | | | 42 |
| `shifted`, after | 12 | 14 | 3.5 | 6.1 | 16 |
| `falling`, before | 18 | 8.0 | | 27 | |
| `falling`, after | 10 | 4.4 | 5.8 | 13 | |

The worst honest worker had 19. Nine honest jobs with hotspots or heavy rows named nobody.

**Two hotspots** with 92% of the frauds, in an honest job on real processes, then fell from a weight of 0.96 to 0.70. So the sum that is narrowed is at least that of all shards' surpluses, and not only of `f`. They then kept 0.92 and 0.94, one run each.
The attacks above have one hotspot, so that rule leaves them as they are. In a job with many hotspots, it can undo the narrowing.

**Rising rates** then looked like an attack, because the workers' rates lag: the honest hotspot on `rising` fell from 0.946 to 0.910. The clip now expects the last rise of all rates again, and it keeps 0.958. It is still named.

## Not adopted

With the narrowing in place, a ceiling of 0.9 instead of 0.6 (commit db25c415) gave the honest hotspot on `dominant` 0.998 to 1.000 instead of 0.95, on three seeds.
But flipped labels from it then cost the MLP 7.4 to 8.0 instead of 4.6. The honest job's loss is equal with both ceilings, so the lower one stays, and so does that name.

## Limits

The reference follows a higher loss by about 5 in 1,000 rounds. So an attack that lasts several thousand rounds should regain its former limit. I did not run one.
After a lasting rise of the loss, an honest hotspot can be named until the reference has followed: with the allowances narrowed throughout, logistic regression on `shifted` kept 0.975.

The worker with the fewest positives of the peers' `dense` workload was not clipped in three simulations of that model with up to a twentieth of its size. I did not run the full size.

Tests: the last four of `tests/protocol/test_label_allowance.py`.

**Replaced.** Ordinary drift triggered this rule, and many hotspots or a long attack undid it. [many-hotspots.md](many-hotspots.md) has the rule that replaced it and its tests.
