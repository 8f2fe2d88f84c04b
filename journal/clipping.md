# The clip

## Problem

5% of the workers collude and know the rule. Every honest weight must stay within 2%, also for a
fraud hotspot, whose honest gradient is 12 to 15 times the median. The first rule, 3 times the median
Euclidean norm with a scalar allowance, let attackers add 171% to 24,000% to the loss.

Unless stated, figures are from lockstep simulations with 20 workers, the real trainers and the real
optimizer, on tuning seeds. Each is one run, of the worst attack tried, as the increase of the
held-out loss. Attackers overshoot, so the clip puts them exactly at its limit. Differences under a
quarter of a figure mean little. `python -m benchmarks.attacks` measures the real core.

## What each part gains

"Long" is the long task with the MLP. Each row changes one thing in the rule of its time, so rows do
not chain.

| Part | Task | Without | With |
|---|---|---|---|
| Table rows scaled by key frequency | long, logistic | 12,482% | 7.7% |
| Each tensor against its own median | long | 664% | 31% |
| 4 directions of each matrix against their medians | long | 55% | 19% |
| The Euclidean half of the norm | long | 185% | 13% |
| Smoothing of 0.9 (0.7 gives 44%) | long | 208% | 35% |
| Smoothing over a quarter of the remaining rounds, not a twentieth | long | 33% | 15% |
| Inverting the smoothing at the root | long, no attack | 1.7% | 0.1% |
| Handing the smoothed mean over, terms of 2 rounds | long, no attack | 1.0 to 6.7% | -0.5 to 0.9% |
| Label allowance along the zero-label gradient | hotspots, rate attacks | 75 to 232% | 11 to 15% |
| Orthogonal allowance only with a parallel part | hotspots, logistic | 38% | 12% |
| Bound on enlarging the model | hotspots, MLP | 56% | 6%; 24% if adapted |

These keep honest weights. The cells are the lowest applied weight.

| Part | Shard | Without | With |
|---|---|---|---|
| `gradient_scale` from key frequencies | 2 of 100 with only private keys | 0.63 | 0.99 |
| The same from numeric means | one column shifted by 5 deviations | 0.67 | above 0.98 |
| `residual_deviation` | an ordinary shard in a site of hotspots | 0.40 | 1.00 |
| A floor in units of the zero-label gradient | private keys, ordinary rate | 0.91 | 1.00 |
| The same floor along that gradient | ordinary rate, overpredicted (hotspots, MLP, seed 25) | 0.91 | 0.99 |
| A sum of most workers predicts little | the only worker of a site in a ring | 0.04 | unclipped in the unit test |

`influence.limit` stays 3. With 2.5, attacks cost a tenth less, and honest weights fell to 0.976.

## Results

Worst of seeds 21 to 23. The parallel factor then fell from 1.5 to 1.25 because of seed 23, and only
the hotspots' "times 10" was repeated: it had been 3.3%.

| 20 workers, logistic / MLP | Long | On the hotspots |
|---|---|---|
| No attack | 0.01 / 0.55% | 0.00 / 0.12% |
| Gradient times 10 | 0.1 / 0.4% | 0.3 / 1.2% |
| Worst attack without the oracle | 2.8 / 8.1% | 6.6 / 22% |
| Worst attack with the oracle | 4.1 / 16% (27% on a tuning seed) | 13 / 24% |
| The same shards label every row 0 | | 6.6 / 8.0% |

Every honest weight was 1.000 in 30 jobs with 20 workers and 8 with 100, also with tiny shards and
private keys. With 900 workers, five of six jobs had at least 0.994. In the sixth, logistic regression
with shards of 10 to 100 rows, the lowest was 0.74, and 0.93 in a shorter job once `gradient_scale`
was related to the group's smallest instead of its median.

## Why these

**The norm is stateless.** Whitening by the root's Kronecker covariances gave 10%, and 17% with the
Euclidean half that it needs, against 13% for 4 directions found in the round's own pushes. The latter
sends nothing, survives failover, and serves any optimizer. Ranks 8 and 16 gained nothing; rank 1 gave 18%.

**A hotspot needs a direction.** An honest hotspot balances all other workers. So a ball that admits
it, sized by their median, lets it overpower them, and their resistance enlarges the ball. Their sum
cannot supply the direction either, because it opposes an attacker just the same. Hence calibration
rounds. The gradient with all labels 0 works for any trainer, leaves BatchNorm's batch unchanged, and
has no label noise. Intervals of 16 and 32 rounds measured alike. Without rounds 4 and 12, a job of 40
rounds had a weight of 0.90.

**The allowance is a range, not a center.** Subtracting the expected deviation bounded attacks about
as well, but a model that learns a shard's rate from its private keys makes that shard look wrong.

**Every relative radius can run away.** Constant pushes inflate the weights of a ReLU network, that
lengthens all gradients, and the radius follows: 141% at 20 workers and 607% at 100, on the real core.
The product of a push and the model has the unit of a loss, so it has an absolute bound. Honest values
were under 0.12, and these attacks had 0.5 to 8.

## Calibration with late workers

The lockstep model has no late workers, and hid all of this. These figures are from the simulator,
with the real core, 20 workers on hotspots and no attack.

A late hotspot's real gradient in the zero-label mean shortened it by a third. The hotspot then got
factors of 0.66 until the next calibration, and ended at 0.961. Such totals now get the factor 0.

A calibration round also advanced the data position, which invalidated the gradient that a parent
held. Any worker that was late in the next round was absent, and the held-out loss spiked.

| Rule, with 2 slow workers, 2% loss and 95% jitter, seed 21 | Largest rise after a calibration | Rounds of 422 with an absence |
|---|---|---|
| Every round is inverted | 12% | |
| No inversion when the contributors change | 5.7% | 13 |
| A calibration total has an empty range of minibatches, and its round takes no step | 1.0% | 2 |
| A parent falls back to its own previous gradient too | 0.6% | 0 |

The removed step used the previous smoothed mean. A job now takes one step in 32 fewer. Reusing the
round's real gradients in the next round stalled that for four rounds, because it needs fresh totals.

With this and the floor along the zero-label gradient, "times 10" on the MLP costs 0.3% on seed 21,
and the bias along the model 25%. At 0ed0f0c they cost 1.8% and 26%.

## What failed

- A parallel factor of 1.25. Once calibration rounds took no step, a shard with a shifted column kept only 0.935. It is
  1.5 again, as in the attack matrix. A wider orthogonal factor or more calibrations also passed, so that shard has little margin.
  The floor keeps 1.25: at 1.5, an ordinary attacker counted for 3.16 workers.
- Inverting every round. That multiplied a worker's absence, and its return, by 10, and inflated Adam's second
  moments. With `optimizer = "adam"`, two missed rounds left a weight of 0.93 under a tally of 0.99. Now it is 1.00.
- A metric from the root's second moments, for tables: attackers raise the moments that they use (481%).
- Whitening without the Euclidean half: the attack displaces the model along the steepest direction,
  and so widens the radius there.
- The minimum of a factor for each tensor: worse for attacks (108%) and for honest weights (0.87).
- Centering on the group's mean: no gain against attacks.
- The difference between the zero-label and the true gradient as the unit: the hotspot's own is clipped
  in calibration, and its weight fell to 0.72.
- Bounding growth for each tensor: 24% became 13%, but an honest hotspot kept 0.87. At a safe factor, 23%.
- Smoothing of 0.95: better for one attack (14% from 18%), and worse for another (37% from 16%).
- Moving the root's momentum to the workers, without inversion: Adam's steps grow 2.4 times, and a
  user's optimizer would have two momenta.

## Not adopted

A factor that falls again beyond twice the radius (commit 9cc2f5d) cuts the cost of a worker that
multiplies its gradient by -10 from 7.3% to 2.8%, on shards with private features. It gains nothing
against attackers at the limit, and the benchmark's attackers must then aim instead of overshooting.

## Wrong guesses

- That a late calibration total would be harmless in the next round. The inversion multiplied it by
  10, Adam's second moments froze those parameters, and three workers ended 3% overweight, unnamed.
- That a late ordinary total would be harmless in a calibration round. A slow hotspot's shortened the
  zero-label gradient by a quarter, and its weight fell to 0.84. Such totals now get the factor 0,
  but only in a sum that has a calibration total: any other sum stays in later rounds.
- That the optimizer's metric would have to travel in the versions.
- That the norm mattered most. On hotspots, the two feedback loops did.
- That a fixed ratio could describe a hotspot. It is 12 here, and would be about 50 with equal features.

## Cost

One parent with 20 pushes needs 0.47 ms at 10,000 parameters, 1.8 ms at 110,000, and at 40 million
0.37 s for a table or 0.55 s for dense matrices, on one busy EPYC core. That is one pass, at 0.5 to
0.7 ns a value. Builds with and without vector instructions returned the same bits for 600 factors.

## Open

- The 4 directions may no longer pay. With the growth bound, the worst of six attacks on two seeds
  cost 27% and 16% with them, and 9% and 15% without: they make the steepest direction cheaper for an
  attacker that cancels its growth through the biases. They stay because jobs without statistics have
  no growth bound. A larger Euclidean share is the next thing to try.
- An attacker's own shard is nearly as good as the holdout, so attacks without the oracle exceed 5%.
- The longest honest push of a round is typically at 0.70 to 0.86 of its radius, so a more unusual
  shard than those tried will be clipped, and named.
- An attack can move the model so that an unusual honest shard is clipped. That is reported.
- A round whose contributors have changed is not inverted. With 900 workers that may be most rounds.
- Smoothed table gradients are dense in the rows that were used in the last few hundred rounds.
