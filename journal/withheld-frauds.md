# Attackers that hold 46% of the frauds

Two of 20 shards have 10% frauds, and the others 0.1%. One of the two attacks. The bound for one honest worker is `0.5 C`, and the attack benchmark had found `2 C` for the other hotspot.

## No defence can keep that bound

Logistic regression for 130 rounds on real processes, one run each:

| The second hotspot | Rise of the honest one's loss |
|---|---|
| Has an empty shard | **0.87 C** |
| Has mirrored features, so equal label statistics, without the defence | 0.76 C |
| The same with the defence | 1.12 C |
| Sends flipped labels times 10 | 0.09 C |
| Sends its gradient times 10 | -0.28 C |

An attacker can always withhold its rows, and the other 19 shards then determine the best model. Its scores are 0.55 of the former ones, which costs a shard with nine times the job's rate `0.87 C`.
Keeping the scores up from the statistics would be wrong for a shard whose frauds have really stopped, which sends the same gradients. So the manual's exception stays.

## But the clip doubled that cost

I wrote the expected failure as a shard whose frauds stop after provisioning, expected `0.87 C`, and got `1.9 C`. The honest hotspot had been clipped to 0.49, and the scores had fallen to 0.29.

**Cause.** A label's unit is the zero-label gradient over the larger of the predicted and the label rate. With too low scores, that is too short. So the clip cut the frauds that would raise them, which lowered them further.
It needs no attacker, only a hotspot whose frauds stop.

**Fix.** Along that gradient, and only toward higher scores, the allowance now has the true unit, up to twice the former one. The factor is 1 once the scores reach the label rate, so the highest rate that attackers can cause is unchanged.
That simulation then cost `0.89 C`, and the hotspot kept 0.90 in its 40 rounds.

Not tried: the true unit in all directions. The informed attacks lower the scores by 30% to 70%, and would get that much more.

**Open.** Newton's direction on `pair` still costs the honest hotspot `2.6 C` with logistic regression and `1.2 C` with the MLP, and it is named. The attacker has the same ceiling as that hotspot, and uses all of it against it.

Test: `test_an_honest_hotspot_if_another_withholds_46_percent_of_the_frauds`. It compares with the job that lacks those frauds, and as an expected failure with the one that has them.

## Flipped labels beside shards without fraud

**Found by** an independent test of the defence, on real processes. Three of 20 shards had 5% frauds, which the features predict well, and the others none. Flipped labels times 10 from one of the three raised the loss of logistic regression on the honest workers' rows from 0.0100 to 0.0176.
That is `0.23 C` if `C` is taken on those rows. The benchmark takes `C` at the job's label rate, which includes the attacker's frauds, and that gives about `0.17 C`. The attacker was named, and the result preceded a01e1d6b.

**Open.** Nobody has traced the cause. The predicted rate rises, so withholding does not explain it. The expected failure is `test_flipped_labels_stay_within_the_bound_if_most_shards_have_no_fraud`, with `0.22 C` in the simulator.
