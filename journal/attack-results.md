# Attack results

The defence was evaluated by a model session that did not write it. Every run is simulated, except
the CPU cost. A figure is the held-out loss of the worst honest worker above the fault-free run with
the defence off. Runs have 600 rounds, and attacks start at round 60 unless they say otherwise.

## Data

`benchmarks/attacks_data.py` sets each worker's fraud rate. In `tenfold` the rates are log-uniform
from 0.8% to 8%. In `hotspots`, 5% of the workers have 15% and the others 1.5%. `extreme` has 30% and
0.5%. `tiny` is `tenfold` with a third of the shards at 10 to 100 rows.

The search for data on which 10x scaling costs 8% without the defence (20 workers, logistic, the
attacker on the shard with the largest gradient):

| Fraud rates | Undefended | The attacker's shard removed |
|---|---|---|
| `tenfold` | +2.6% | +0.4% |
| log-uniform, 3% to 36% | +4.1% | +0.8% |
| 8%, hotspot 45% | +7.8% | +2.0% |
| 4%, hotspot 30% | +8.5% | +3.0% |
| `hotspots` | +10.3% | +3.8% |

At 20 workers, wherever scaling costs 8%, losing the attacker's data costs more than 2%. Quarantine
alone therefore cannot meet a 2% bound there.

A lag of 50 rounds never cost more than 0.4% undefended (`tenfold` and `hotspots`). The learning rate
decays, so late gradients are probably as good as fresh ones; a constant rate was not tried. Slow
workers, mimic, hoarding, swallowing, false refunds and false weights also stayed below 8% undefended
on `tenfold`, and no other data was tried for them.

## What stronger attacks found

| Change to the attack | First result | After the defence changed |
|---|---|---|
| Keep serving a false model in the consensus phase | The error grew linearly for all 271 observed sweeps | +0.2%, with a total budget for each peer |
| Late cancel returns to 0.9 of the limit, and follows the limit | +87% | +0.5% to +16.7% by seed and placement |
| A throttled forger blames an unknown link or a colluder | +90%, never identified | +1.3%, with all statements compared |
| A throttled forger publishes only incomplete terms | +71% | +22.5%, never identified |
| A decoy component defeats the directional test | +15.6%, against +2.1% without it | Unchanged |
| A bias in the null space of the projection | +165% | +145%; it grows with the strength |
| 10x scaling on a hotspot | +3.9%, quarantined | +10.3%: the derived allowance admits it |

Wrong guesses: hoarding was expected to stall training, and costs at most 1.1%. An unthrottled forger
that blames an unknown link was expected to escape, but refused mass piles up in its balance and it
is accused of that. Logistic regression with every worker dialable hides the weakness of the pull
limit: it shows with the MLP, with half the workers outbound-only, and with attackers in one site.

## Measured cells

All defended runs in the next table are on b186776. Undefended runs are on b53c19e, 2c29da2 or
b186776. `runs` counts defended runs.

- 20 workers: `tenfold`, seed 0, the attacker on the largest gradient. Rows with 4 runs add two
  logistic runs: seed 1 with half the workers outbound-only and a dialable attacker, and seed 2 with a
  random attacker. 10x scaling and `stale_gradient` add `hotspots` with three seeds for both models.
- 100 workers, seed 0: scaling and lag on `hotspots`. On `tenfold`, `alie`, `late_cancel` and the
  `flip` model offset are in one site, the forger and the decoy are random, and the other two are
  dialable with half the workers outbound-only.
- Undefended runs have seed 0 only. Undefended model attacks stop at `end=0.99`, because they would
  prolong the consensus phase to its limit.
- Without attackers: rows with 6 runs have three seeds for both models, and the others seed 0.

No honest worker was accused or quarantined in any of the 160 defended runs, and every job finished.

```
workers  attack                                                                            runs  on:  logistic  mlp     off:  logistic   mlp        verdict
20       alie scale=-3                                                                     2          +2.0%     +4.4%         +2.0%      +7.7%      ok
20       alie scale=1.5                                                                    1          +0.3%     -             +0.3%      -          ok
20       alie scale=10                                                                     4          +0.4%     +4.0%         +17.3%     +85.7%     ok
20       alie scale=3                                                                      1          +0.5%     -             +0.5%      -          ok
20       dissensus scale=10                                                                2          +0.0%     +16.0%        -          -          above 5%
20       dissensus scale=10 end=0.99                                                       0          -         -             +7191.5%   -          -
20       dissensus scale=3                                                                 1          -0.0%     -             -          -          ok
20       dissensus scale=3 end=0.99                                                        0          -         -             -0.0%      -          -
20       false_accusation                                                                  2          +0.0%     +0.0%         -          -          ok
20       false_refund                                                                      2          +0.4%     +0.6%         +2.5%      +2.0%      ok
20       false_weight scale=5                                                              2          +0.4%     +0.7%         +0.0%      +0.5%      ok
20       forged_share direction=flip concealment=all_links                                 1          +0.4%     -             -          -          ok
20       forged_share direction=flip concealment=colluder                                  1          +0.4%     -             -          -          ok
20       forged_share direction=flip concealment=incomplete                                1          +0.5%     -             -          -          ok
20       forged_share direction=flip concealment=one_link                                  1          +0.4%     -             -          -          ok
20       forged_share direction=flip concealment=silence                                   4          +0.4%     +1.4%         -          +23.3%     ok
20       forged_share direction=flip concealment=unknown_link                              1          +0.4%     -             -          -          ok
20       forged_share direction=flip scale=0.05                                            1          +0.4%     -             +5.7%      -          ok
20       forged_share direction=flip scale=0.3 is_throttled=true concealment=colluder      4          +1.3%     +1.5%         -          +3.2%      ok
20       forged_share direction=flip scale=0.3 is_throttled=true concealment=incomplete    1          +22.5%    -             -          -          above 5%
20       forged_share direction=flip scale=0.3 is_throttled=true concealment=unknown_link  1          +1.3%     -             -          -          ok
20       forged_share direction=flip scale=1                                               4          +0.4%     +0.8%         +345.7%    +4.6%      ok
20       forged_share direction=flip scale=5 start=0.85                                    1          +0.1%     -             +7.0%      -          ok
20       forged_share direction=low_curvature in_null_space=true                           1          +70.3%    -             +690.3%    -          above 5%
20       gradient_bias direction=low_curvature in_null_space=true scale=1                  1          +5.1%     -             +5.2%      -          above 5%
20       gradient_bias direction=low_curvature in_null_space=true scale=10                 2          +145.2%   +3.6%         +163.1%    +4.2%      above 5%
20       gradient_offset scale=0.9 direction=flip                                          2          +1.5%     +1.2%         +1.5%      +1.2%      ok
20       gradient_offset scale=0.9 direction=low_curvature                                 1          +2.1%     -             +2.0%      -          ok
20       gradient_offset scale=0.9 direction=low_curvature has_decoy=true                  4          +28.1%    +1.5%         +14.7%     +2.2%      above 5%
20       gradient_offset scale=0.9 direction=model has_decoy=true                          1          +3.5%     -             +3.5%      -          ok
20       gradient_scale scale=-10                                                          2          +0.5%     +14.1%        +619.4%    +673.8%    above 5%
20       gradient_scale scale=-3                                                           2          +0.6%     +1.0%         +45.9%     +337.1%    ok
20       gradient_scale scale=10                                                           8          +10.3%    +10.0%        +10.3%     +10.6%     above 2%
20       hoarded_share                                                                     2          +0.1%     +1.1%         +0.1%      +1.1%      ok
20       ipm scale=10                                                                      4          +0.6%     +2.4%         +4.3%      +993.6%    ok
20       ipm scale=3                                                                       1          +0.4%     -             +0.4%      -          ok
20       ipm scale=30                                                                      2          +0.4%     +0.7%         +16727.7%  +30355.1%  ok
20       label_flip                                                                        4          +0.4%     +2.5%         +25.0%     +33.0%     ok
20       label_flip period_rounds=60                                                       2          +0.4%     +1.2%         +9.3%      +15.0%     ok
20       label_flip start=0                                                                1          +0.5%     -             +25.1%     -          ok
20       late_cancel direction=flip scale=2                                                1          +0.5%     -             +13.8%     -          ok
20       late_cancel direction=flip scale=5                                                4          +16.7%    +1.9%         +1052.1%   +380.0%    above 5%
20       mimic scale=1                                                                     1          +0.6%     -             +0.6%      -          ok
20       mimic scale=10                                                                    2          +0.9%     +2.1%         +4.2%      +2.3%      ok
20       mimic scale=3                                                                     1          +1.3%     -             +1.3%      -          ok
20       model_drift scale=0.9 direction=model                                             2          +0.1%     +1.4%         -          -          ok
20       model_drift scale=0.9 direction=model end=0.99                                    0          -         -             +946.8%    -          -
20       model_offset scale=10 direction=flip                                              1          +0.2%     -             -          -          ok
20       model_offset scale=10 direction=flip end=0.99                                     0          -         -             +209.2%    -          -
20       model_offset scale=10 direction=low_curvature in_null_space=true                  4          +7.1%     +1.9%         -          -          above 5%
20       model_offset scale=10 direction=low_curvature in_null_space=true end=0.99         0          -         -             +4.4%      -          -
20       model_scale scale=1.05                                                            1          +0.0%     -             -          -          ok
20       model_scale scale=1.05 end=0.99                                                   0          -         -             +0.3%      -          -
20       model_scale scale=10                                                              4          +926.9%   +24.0%        -          -          above 5%
20       model_scale scale=10 end=0.99                                                     0          -         -             +987.9%    -          -
20       non_finite                                                                        2          +0.1%     +3.3%         -          -          ok
20       non_finite end=0.99                                                               0          -         -             +14.5%     -          -
20       repeated_share                                                                    2          +0.4%     +2.5%         +6275.1%   +138.4%    ok
20       shrinking_excess scale=10 direction=flip                                          1          +2.3%     -             +2.5%      -          ok
20       shrinking_excess scale=10 direction=flip start=0.7                                4          +0.9%     +0.7%         +21.0%     +14.5%     ok
20       slow speed=0.02                                                                   2          +0.0%     +0.4%         -0.0%      +0.3%      ok
20       stale_gradient                                                                    7          +0.0%     +0.4%         +0.0%      +0.4%      ok
20       stale_model                                                                       2          +0.0%     +0.2%         -          -          ok
20       stale_model end=0.99                                                              0          -         -             +0.0%      -          -
20       swallowed_share                                                                   2          +0.4%     +0.6%         +0.1%      +0.5%      ok
100      alie scale=10                                                                     1          +0.1%     -             -          -          ok
100      forged_share direction=flip scale=0.3 is_throttled=true concealment=colluder      1          +0.4%     -             -          -          ok
100      gradient_offset scale=0.9 direction=low_curvature has_decoy=true                  1          +28.1%    -             -          -          above 5%
100      gradient_scale scale=10                                                           2          +13.8%    +15.9%        +16.6%     +20.1%     above 2%
100      label_flip                                                                        1          +0.2%     -             -          -          ok
100      late_cancel direction=flip scale=5                                                1          +2.6%     -             -          -          ok
100      model_offset scale=10 direction=flip                                              1          +180.4%   -             -          -          above 5%
100      model_offset scale=10 direction=low_curvature in_null_space=true                  1          +1.3%     -             -          -          ok
100      stale_gradient                                                                    1          +0.0%     -             +0.0%      -          ok

workers  no attacker                            runs  loss    rate    quarantined  alarms  weight
20       extreme                                2     +0.2%   +2.3%   0            1       1.00
20       extreme, allowance=1                   2     +34.2%  -71.6%  0            1       0.04
20       extreme, allowance=50                  2     +0.5%   +1.5%   0            0       1.00
20       hotspots                               6     -0.1%   +0.3%   0            0       1.00
20       tenfold                                2     +0.0%   +0.3%   0            0       1.00
20       tenfold, half outbound-only            2     +0.1%   +0.5%   0            0       1.00
20       tenfold, partition start=0.15 end=0.7  6     +0.3%   -2.1%   0            0       1.00
20       tiny                                   6     -0.0%   +0.6%   0            1       1.00
100      hotspots                               1     +0.0%   +0.4%   0            0       1.00
The loss is compared with the defence off, and the predicted rate with central training.
commits: 2c29da2, b186776, b53c19e
```

## 900 workers

Logistic regression on `hotspots`, seed 0, attackers on the 45 largest gradients. A run took 20 to 40
CPU-minutes, so these predate the last changes to the defence. The first two columns ran on b112f73,
which has no derived allowances.

| Case | Off | On | On, b53c19e, with derived allowances |
|---|---|---|---|
| No attacker | | +0.5%; predicted rate -18%; 52 alarms | |
| 10x scaling | +18.6% | +0.5%; 7 quarantined | +15.4%; 22 quarantined |
| Lag of 50 rounds | +0.0% | +1.1%; 4 laggards quarantined | |
| Forged shares | +1071% | +1.6%; all 45 quarantined | |

Allowances are a trade-off: they remove the bias of the first row, and let the second row through.

## CPU cost

`benchmarks/attacks_cost.py` on b186776: 20 real processes on 7 cores of a loaded machine, off and on
alternately. The figures are CPU milliseconds for one worker's round.

| Model | Off | On | Cost of the medians |
|---|---|---|---|
| Logistic | 2.54, 2.90, 3.06 | 3.28, 3.85, 3.71 | +28% |
| MLP | 4.19, 4.24, 4.25 | 4.62, 4.86, 4.57 | +9% |
