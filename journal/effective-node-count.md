# The effective node count

Figures are from the simulator, one seed each, with a tenth of the workers at a third of the speed.

## Problem

More workers should mean proportionally less noise in the model. They do if every gradient has the
same lifetime weight `b`. The effective node count is `(sum b)^2 / (rounds * sum b^2)`. The audit and
the weight test cannot see a low one: the model is right on average, and only noisier. The target is
0.6 n. Stragglers alone cap it at 0.83 n, because each gradient of a slow worker must count three times.

## Three ways to measure it

| Method | Sees | Cost |
|---|---|---|
| Planned: the backward recursion on the schedule | Routing and step scales, in lockstep | 0.1 s at 900 workers |
| Traced: reverse differentiation through the operations that workers applied | Also delays, losses, stragglers and limited messages | 11 bytes an event, 4,096 events a worker. About 0.6 s of analysis for 96 workers and 400 rounds |
| Noise: the variance of the time-averaged model on a noisy quadratic | Everything, as a black box | A simulation of its own; 3% sampling error with 2,048 coordinates |

The planned method gives the three published two-worker values to five decimals. The traced method
agrees within 0.1% with a run of the real cores in which every gradient has its own model coordinate.

Not built: probe coordinates in the live model. A worker's own deviation from the consensus hides the
common drift for about n rounds, so that also needs data from all workers, and it changes the messages.

Two mistakes in measuring:

- The planned method first ignored that gateways divide their steps by their push-sum weight. It then
  gave rotating hubs 288 of 900, because unscaled hubs also multiply the step size. With the scales, a
  schedule whose hubs change every 12 rounds gives 14 of 100 and 18 of 900.
- The noise method first read 0.87 n, above the cap. The effective step size is well below the nominal
  one, so a correction for the ends of the interval was too small: the reading fell from 0.85 n at 400
  rounds to 0.75 n at 1,500. Now the noise stops 120 rounds early, and the sum has all of its effect.

## Permutations are not enough

I expected permutations in each slot to give nearly n. They gave 0.60 n with no straggler at all.
Workers are not in step, so one version of a model is pulled twice and the next not at all, and a
worker's influence on the consensus jumps by the mixing weight each time. A trace's timing does not
depend on the coefficients, so one recorded run could be evaluated under each rule. 96 workers, first
router, `n_eff / n`:

| Rule | One site, no stragglers | One site | Six sites | Ring, half outbound-only | Star, half outbound-only |
|---|---|---|---|---|---|
| Mixing weight 0.5 | 0.60 | 0.44 | 0.36 | 0.36 | 0.28 |
| No smoothing | 0.50 | 0.35 | 0.27 | 0.23 | 0.13 |
| Smoothing 0.97 | 0.60 | 0.44 | 0.37 | 0.35 | 0.28 |
| A slow worker mixes more for the rounds it skipped | 0.60 | 0.39 | 0.26 | 0.26 | 0.28 |
| No division by the push-sum weight | 0.61 | 0.49 | 0.38 | 0.51 | 0.80 |
| Mixing weight 0.33 | 0.81 | 0.63 | 0.55 | 0.53 | 0.50 |
| **Mixing weight 0.25** | 0.89 | 0.71 | 0.65 | 0.61 | 0.61 |
| 0.25 inside a site, 0.5 across | 0.89 | 0.71 | 0.46 | 0.42 | 0.61 |
| Mixing weight 0.15 | 0.95 | 0.78 | 0.75 | 0.71 | 0.74 |

0.25 is the largest value tried that clears 0.6 everywhere. Aligning the slots of all workers in time
would keep 0.5, but needs agreement to within one round, which the cluster clock does not give. I did
not build it.

## Gateways

A gateway divided its tracker by its push-sum weight, but not the noise of its own minibatch. With the
weight of 12 workers, that noise counted 12 times too much. It now scales the whole direction
(`StepTask.direction_scale`), by an average of the weight. New router, mixing weight 0.25:

| Divisor | Six sites | Star, half outbound-only | 92 workers dial 4 |
|---|---|---|---|
| The momentary weight | 0.66 | 0.75 | 0.50 |
| **Its average over 20 rounds, and at least half of it** | 0.68 | 0.82 | 0.71 |
| None, which multiplies the step size by the weight | 0.69 | 0.83 | 0.82 |

Scaling the whole direction by the momentary weight, at a mixing weight of 0.5, gave 0.71 in the star,
against 0.28 before; that comparison includes the new router.

## What it costs

Weaker mixing leaves more of a worker's own noise in its model while the learning rate is high. 24
workers in six sites on synthetic fraud data, Adam, 1,000 rounds; held-out loss after a quarter, half
and all of the run. "After" has the mixing weight of 0.25 in the tiers too, which was raised later.

| | Before | After |
|---|---|---|
| Logistic, all dial all | 0.10457, 0.10443, 0.10439 | 0.10454, 0.10440, 0.10439 |
| Logistic, star | 0.10472, 0.10445, 0.10437 | 0.10563, 0.10487, 0.10441 |
| MLP, all dial all | 0.09809, 0.09626, 0.09538 | 0.09935, 0.09660, 0.09541 |
| MLP, star | 0.09836, 0.09645, 0.09541 | 0.10047, 0.09753, 0.09560 |
| MLP, chain | 0.10125, 0.09818, 0.09533 | 0.09945, 0.09768, 0.09546 |

So a small job is up to 2% worse early on and up to 0.2% worse at the end. Such a job is limited by
its data rather than by gradient noise, and gains nothing from the higher node count.

## At 900 workers

`docs/scaling.md` of release 0.3.0 has the last figures (commit `525bf43`). Two earlier runs misled:

- With the first rounds included, six open sites gave 0.67, 0.64 and **0.55** n at 100, 300 and 900
  workers (commit `b158e01`). A cluster of 1,000 takes about 40 rounds to join, and the workers that
  start first count far more. The benchmark now measures from round 80.
- With the influence limits, the star gave **0.04** n at 900 workers (commit `b330f76`). The benchmark
  switched its noise on after 80 rounds of zero gradients, from which the limits had been derived. A
  constant norm gave 0.82 n at 100 workers, against 0.29. A real job whose gradients all grow suddenly
  would presumably lose its speedup in the same way until the next audit snapshot.

## The rotating-hub baseline

I expected hubs to gain nothing from more workers, and did not get that. Excess loss at the best of
five learning rates (commit `b158e01`):

| Schedule | Planned `n_eff` at 100, 900 | Excess loss at 100 | At 900 |
|---|---|---|---|
| gradmesh routing | 81, 781 | 2.7e-4 | 3.8e-5 |
| Hubs that change every 60 rounds | 31, 88 | 3.6e-4 | 7.9e-5 |
| Hubs that change every 12 rounds | 14, 18 | 5.6e-4 | 1.3e-4 |

The lockstep calculation shows the cap, but the real core was far better than it predicts. Traced
`n_eff` from round 50 of 200, with half of all links to six hubs that change every 12 rounds:

| The hubs change | 30 workers | 150 | 450 |
|---|---|---|---|
| At each worker's own round, one slot after another, as above | 11.9 | 34.2 | |
| At each worker's own round, both slots together | 10.4 | 29.3 | |
| At one instant for all workers | 9.6 | 13.8 | 28.7 |
| **At one instant, without the influence limits** | 8.9 | 12.8 | 12.4 |

So there were two causes, and a third that lowers the noise at every size:

1. **A gradual takeover.** The 5th and the 95th percentile of the workers' rounds are 10, 12 and 21
   apart, as long as a hub lasts. My explanation: the harm comes from a hub's last full steps before
   everyone copies its model. If early workers push to it first, its push-sum weight has already
   divided those steps by a number that grows with n. A network that reroutes on a timer does not wait
   for anyone's round, so the baseline now switches on the simulator's clock.
2. **The influence limits.** With hubs, receivers accepted 92%, 93% and 85% of the pushes. I did not
   isolate which limit helps. The benchmark plots hubs with and without them.
3. **Smoothing**, which the planned method ignores. The traces of the first row give 7.1 and 14.6 when
   they are evaluated with a smoothing of 0.

Making the hubs stronger did not help while the takeover was gradual. At 150 workers, all links to six
hubs gave 34.6, all links to two hubs 37.1, and half of them to one hub 33.9 (the last two for 20 rounds).

Excess loss with the timer, by learning rate, in the one run at full size:

| Schedule | Workers | 0.1 | 0.2 | 0.3 | 0.45 | 0.7 |
|---|---|---|---|---|---|---|
| gradmesh routing | 100 | 3.0e-3 | 3.6e-4 | **2.6e-4** | 3.7e-4 | 5.0e-4 |
| | 900 | 7.3e-3 | 1.1e-3 | 1.7e-4 | **3.7e-5** | 2.0e-4 |
| Hubs | 100 | 3.3e-3 | **8.9e-4** | 1.0e-3 | 1.2e-3 | 1.4e-3 |
| | 900 | 1.5e-2 | 4.2e-3 | 2.0e-3 | **9.2e-4** | 1.2e-3 |
| Hubs with the influence limits | 100 | 4.7e-3 | **1.2e-3** | 1.3e-3 | 1.6e-3 | 1.8e-3 |
| | 900 | 8.2e-3 | 1.9e-3 | 1.1e-3 | **6.9e-4** | 1.1e-3 |

Every optimum is inside the range. At low rates 900 workers are worse than 100 under every schedule, so
their effective step is smaller. I did not find out why.

## 1,000 processes

Measured on commit `d07d41d`; `docs/scaling.md` of release 0.3.0 has the table. Nothing was optimized afterward.

- A round costs 5.2 ms of CPU at 100 workers, so 32 cores cannot reach 10,000 a second at any size.
- A simulator profile at 1,000 workers against 100 gave 2.7 against 1.8 ms a round. The largest
  increases were `measure_absences` (110 against 4 us), `compute_view` (146 against 51 us) and routing
  (82 against 25 us).
- A worker in a job of six already has 25.1 MiB of private memory. Arrow's system allocator gave 22.3,
  one malloc arena 24.4, and both 21.7. That is not enough to bring 37.5 MiB under 24.5.

## With the rebuilt defence (`dd033e3`)

One seed each. `open` kept 0.66, 0.63 and 0.62 n at 100, 300 and 900 workers. The chain fell from 0.82, 0.80 and
0.78 n to 0.67, 0.71 and **0.34** n, and its noise estimate at 900 was 2.8 n, which is impossible. The star at 900
gave no usable trace, and the benchmark raised an `AttributeError`. With `influence.enabled = false`, chain and star
are back at 0.82 n (100) and 0.79 n (300), so the defence is the cause at those sizes; 900 was not run that way.

Both suspects were wrong. I had blamed the limit on pulls and the benchmark's noise. Switching off one part at a
time, on the chain of 100: no limit on pulls, 0.67 n; no limit on the own gradient, 0.67 n; accepting every push, 0.82 n.
All figures below are simulated, from one run each.

### Cause 1: the load of a link

A link's limit followed the receiver's momentary push-sum weight. In the core of a chain that is 12 on average, but
below 1 just before a large share arrives. The share was refused, and its sender's weight rose to between 18 and 35.

| The link's load, chain of 100 | Traced | Clipped pushes within the core |
|---|---|---|
| The receiver's momentary weight, at most 4 | 0.67 n | 972, of which 17% was accepted |
| The receiver's planned load, at most 4 | 0.82 n | 778, 44% |
| The sender's or the receiver's planned load, uncapped | 0.82 n | 22, 67% |

The load is now the larger of the first two. The cap stays, because it also bounds attackers, and removing it did
not change the weight test on 300 workers.

### Cause 2: joining

At 900 workers the defence was not the cause. A worker must hear of all members, or of a majority that has joined, and
heartbeats travel in windows of 128 at the rate of ticks. A tenth of the workers sufficed to run the clock: at round 234,
633 of 900 had not joined, with the defence on or off. Holding the first round alone delayed the start from 6.5 s to
over 16.5 s. With whole tables for joining peers, all had joined at 8.75 s. Chain and star then gave 0.80 n and 0.79 n.

## Real models on chains and stars

The check with real models found that these topologies oscillate without the defence too. The core sees its steps only
after they have passed the relays. Held-out loss of logistic regression on `tenfold`, 100 workers, 600 rounds, seed 21:

| Chain, by the divisor of the core's steps | After a quarter | Half | At the end | At the end, with the defence |
|---|---|---|---|---|
| All sites dial all, for comparison | 0.1237 | 0.1234 | 0.12338 | |
| 1 | 0.1876 | 0.1459 | 0.12451 | 0.12686 |
| 2 | 0.1329 | 0.1350 | 0.12348 | 0.12339 |
| 3 | 0.1296 | 0.1297 | 0.12340 | 0.12340 |

The divisor is now the mean number of links to the core (3.4 in this chain, 1.75 in the star) over a constant:

| Constant | Weight test at 400 rounds, chain of 36 and 100 | MLP, chain | MLP, star without the defence |
|---|---|---|---|
| No damping | 0.065, 0.037 | 0.1199 without the defence | |
| 1.5 | 0.0009, 0.003 | 0.1155 | 0.1167 |
| **1.25** | 0.005, 0.013 | | |
| 1 | 0.007, 0.056 | 0.1152 | 0.1139 |
| 0.6 | | 0.1174 | |

It is a compromise between the columns. The MLP reaches 0.1129 where all sites dial all, so the chain still costs it 2%.
With a fixed small step, damping can also cost rounds: without the defence, the chain of 300 has a weight error of 0.2
after 400 rounds, against 0.03 before. The planned rounds until equal weights fall, from 374 to 188 in a chain of ten
sites and from 3,584 to 441 in one of twenty. A damped core also responds too slowly for the benchmark's noise window,
which gave up to 2.2 n until the estimate was divided by the response to a constant.

The same runs showed five more faults, each only with the defence:

- Followers' pulls were clipped. [false-models.md](false-models.md) has that.
- An honest core worker of a star was quarantined. 53 of 100 workers had declared a zero gradient in the first
  snapshot, and a scale needed half. Workers that had read fewer terms got one, and accused a worker that had no
  limits until round 56. A scale now needs only more than twice the tolerated count.
- At 900 workers, the weight test limited 710 honest workers from round 290 and ended with an error of 1.9. My
  explanation, which a unit test reproduces: the reference gradients were every eighth, and so filled only 8 of the
  projection's 64 values. With a sample by hash, no worker was limited.
- A core worker has no limit on its balance until its first scale. In a chain of 300 (logistic, seed 22), one held a
  weight of 54 and 16 times the scale by round 32, could not push that away through the link limits, and was
  quarantined at the second snapshot. The loss ended at 0.1192, against 0.1165 without the defence. With the
  initial link limit applied to the balance too, the peak was 7 times the scale, and nobody was accused by round 110.
- Open: the limit on the net outflow also bounds what a core worker can hold for 12 others. In a chain of 36 the
  weight error at round 250 was 0.14 with the defence, with or without the limit on pulls, and 0.06 without it.
