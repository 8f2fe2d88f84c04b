# Time to a target loss, beside the peers

The goals were 3x the best peer under faults, 2x over slow links, and parity on loopback. **The small model meets
the second on emulated links and ties on loopback. The other goals are not met.**
`benchmarks/peers/README.md` of commit 5882aca has the method and the results on the reporting seeds. `peer-tuning.md` describes its replacement.

## Tuning (seed 100, single runs, two trials at a time on 16 cores each)

The search is local, with moves of 1.5x to 10x. Learning rate, batch size, steps and period:

| Small model | Trials | Best trial | Seconds | Margin |
| --- | --- | --- | --- | --- |
| gradmesh, loopback | 11 | 0.06, 512, 762, 4 | 1.00 | 0.22% |
| gradmesh-torch, loopback | 12 | 0.03, 1024, 711, 8 | 1.40 | 0.05% |
| Local SGD (ring), loopback | 15 | 0.06, 1024, 600, 16 | 1.55 | 0.18% |
| DDP (ring), loopback | 9 | 0.12, 4096, 150, 1 | 1.58 | 0.73% |
| Flower, loopback | 12 | 0.06, 2048, 800, 32 | 1.70 | 0.40% |
| gradmesh, wan | 6 | 0.06, 512, 1600, 8 | 2.38 | 0.12% |
| gradmesh-torch, wan | 5 | 0.06, 1024, 1067, 8 | 2.26 | 0.12% |
| Flower, wan | 8 | 0.06, 2048, 800, 32 | 2.79 | 0.40% |
| Local SGD (ring), wan | 1 | 0.06, 1024, 600, 16 | 47.6 | 0.18% |

Where a neighboring setting had a larger margin, `settings.toml` has that one. The fault scenario reuses
the loopback settings, with gradmesh's longer first trial. For the large model, local SGD had two trials
(13.6 s at 512 steps and a period of 64), and gradmesh had no completed trial.

## What changed the comparison

- **The peers' collective.** gloo's ring takes 30 hops for 16 workers: 1.6 s for each all-reduce at 50 ms.
  Gather and scatter took local SGD from 47.6 s to 2.6 s over slow links (with a period of 32 instead of 16,
  on other seeds) and DDP from 1.58 s to 0.69 s on loopback. Against the stock ring we would have reported
  a gain of 20x that was only the peer's handicap.
- **Warm restarts.** All systems restart by fork. With `torchrun`, DDP would lose several more seconds to
  imports, which says nothing about the algorithms.
- **The large target.** Central training for 2,000 steps of 1,024 rows overfitted (0.0960), and DDP beat it by
  2% in 400 steps. The reference is now that shorter run. The tolerance went from 2% to 4%, which keeps the
  target where the tuning had it.

## What limits gradmesh

Measured:

- It needs 5 times DDP's steps (762 of 512 rows against 150 of 4,096), and DDP crosses the target
  at about 40% of its run, with a margin of 0.6% to spare.
- Under faults and over slow links it ends 0.1% to 1.5% above the target, with settings that had margins
  of 0.5% (without faults) and 0.27% on the tuning seed. That is lost accuracy, and not only lost time.
- Over slow links it first stayed below the target at 2.4 s and published its final model at 8 s.
- The large model's 32 rounds did not finish in 130 s under faults, although a round computes for 0.5 s.
  The exchange and the log are dense, while the peers touch only the rows of a minibatch between averages.

Not tested:

- A run lasts about a second, so the 2 s liveness timeout and the influence limits act on a schedule of
  200 rounds, during most of which the trackers are still converging. A restarted or cut-off worker
  misses a large share of them, and the clock does not wait.
- The main branch changed between tuning and reporting, so the seeds may not be the only difference.

Runs of hours, with many faults, would favor a system that does not stall. This benchmark does not show that.

## Wrong guesses and failures

- A tuning margin of 0.1% was too small. Seed 1 is harder by 0.3% to 0.5% for every system that averages
  periodically. Next time require 0.5%, tune under faults, and lengthen a run that misses.
- PyTorch's fp16 hook fails on a sparse bucket, so the benchmark has its own.
- hivemind's worst worker ended 160% to 200% above the target with 0.3 s of matchmaking, and its log showed
  groups that never formed. One run with 1.5 s, on an overloaded machine, left a worker without a
  usable model. This is probably the configuration, so it is no result.
- Killing the benchmark left its process groups running. They now exit with their parent.

## The small model, second pass

The simulator ran the benchmark's data with a round time fitted to real workers, and scored the worst worker
beside the mean of all models. Seeds 100 and 101, single runs, about 250 trials.

**The mean model was never the problem.** At 55% of a 150-round run it was below the target, while the worst
worker was 35% above it. Four times the batch did not narrow that gap, so it is not sampling noise. It is the
tracking loop, which oscillates at these step sizes until the learning rate has decayed.

| One change at a time, worst worker above the target | At 55% | At 70% | At 85% |
| --- | --- | --- | --- |
| Defaults | 35% | 14% | 2.3% |
| Mixing weight 0.5 | 10% | 1.6% | -0.3% |
| And smoothing 0.5 | 4.0% | 0.7% | -0.3% |

Smoothing 0 left the mean model 2.7% above the target after 80 rounds. A push fraction of 0.25 gained 0.2% of
final loss. With four sites, more links between them (`neighbor_count` 2, or 16 under delay, which keeps more
pulls in flight) mattered more than any of these. For a fixed product of rate and steps, six or eight small steps
a round were more reliable than two large ones. I left the defaults alone: a mixing weight of 0.25 gives the
higher effective node count and the better mean model, and a 2,000-round job has time to agree.

Wrong guess: that the embedding table is the slow part and needs a higher rate than the dense layers. Four times
its rate changed nothing, and halving the dense rate cost 3%. The hidden layer has to travel.

A real round takes 4 to 5 ms here, where my first model assumed 1.6: about 1.2 for the sync, 1.3 for four steps,
and the rest for the protocol and TLS (a loaded machine). Putting the rows on the last axis of the MLP's arrays took
a gradient of 512 rows from 152 and 167 us to 110 and 137. A native MLP would gain about three times on the steps
(estimate). I did not build it, because wide layers would still need BLAS and the logic would exist twice.

The peers were retuned by exact lockstep emulation and a few real runs: DDP needs 45 to 55 steps of 4,096 rows, and
no smaller batch tried crossed the target in under 74. Local SGD needs 31 rounds or more on seed 100, and only one of 21
settings reached the target on seed 101, after 72 rounds. Both kept their settings.

Before and after, alternately, on a host whose other tenants were busy: gradmesh missed the target in 7 of 9 runs,
and now in none of 9. The README's figures are from a later run on a quiet host. The ratios are 1.7, 1.7 and 0.7,
against goals of 3, 2 and 1. What remains is the cost of a round and the 125 to 280 rounds that agreement takes.

## The small model, third pass

Every system got `momentum`, `beta2`, the warm-up and the schedule. One evolution strategy tuned all of them on
seeds 100 and 101, with a penalty for a margin under 0.4%: gradmesh in the simulator, and the peers by exact
lockstep emulation with estimated step times. For each scenario, that was 300 to 450 trials for gradmesh, about
400 for DDP and about 300 for local SGD. DDP's settings under faults come from its loopback search. About 55 real
trials for gradmesh and 20 for the peers then set the lengths. Flower was not retuned.

| Each change by itself (simulated or emulated, seed 100) | Before | After |
| --- | --- | --- |
| gradmesh, momentum 0.7, shortest job that reached the target on loopback | 125 | 70 |
| gradmesh, all tuned settings, rounds of the job on loopback | 125 | 56 |
| gradmesh, quartic for quadratic decay, round of the target on loopback | 57, 61 | 50, 51 |
| The same over slow links | 110 | 94 |
| DDP, all tuned settings, steps on loopback and over slow links | 45 to 55 | 31 and 23 |
| Local SGD, all tuned settings, rounds over slow links | 31 | 15 |

`local-steps.md` has the steps' gain of 1.85.
Local SGD ended 0.7% or more above the target on seed
101 with nearly all settings for slow links, so its settings have a margin on seed 100 only. gradmesh's margin on
seed 101 is about 0.3%, not 0.4%.

**The worst workers are the two without positives.** The mean model reaches the target in round 30 of 56, when
they are about 50% above it and the others 5%. Their first steps lower their logits by 3. There their gradient is
almost zero, so the tracker learns their correction slowly. Nothing that I tried moved the round of the target,
because the last 1% of every worker's error goes only with the learning rate:

| Prototype (simulated, 56 rounds, seed 100) | Round of the target | Final margin |
| --- | --- | --- |
| None | 51 | 0.34% |
| A tenth of the rate for those two workers. The worst error in round 17 falls from 74% to 16% | 56 | 0.03% |
| A floor on Adam's second moment, scaled by key frequency | 52 | 0.36% |
| A proximal term toward the mixed model | 51 | 0.31% |
| Four times the squared correction | 50 | 0.42% |
| Adding half of the own progress since a pulled model's round to that model | 51 | 0.38% |
| Adding all of it | Diverged | |
| Steps that preserve the mean logit to first order, with a separate rate for the bias | Diverged | |

Over slow links, correcting for a pulled model's age gained nothing either (round 101 in both cases), and the
influence limits cost nothing. With the defaults and 1,000 rounds, momentum 0.7 reached the target in round 692
and 0.9 in round 671. The schedule sets that time, so the defaults stay.

**Faults.** A killed worker was back 0.2 to 0.5 s after the kill, and a cut-off site resumed within about 20 ms of
the partition's end. The slow workers set the time. The benchmark had stretched only gradmesh's local steps, and
the faster steps would have removed that fault. It now stretches all CPU time of a slow gradmesh worker, which
also answers its peers at the full rate. All five runs of 140 to 210 rounds on seed 101 then missed. In the
simulator, speeds of 0.33, 0.18 and 0.1 end 0.30% below, 0.02% below and 0.87% above the target. The job now has
285 rounds. A liveness timeout of 0.5 s, which shortens the retransmission interval, gave no clear gain in four runs.

**hivemind** ended 6% and 11% above the target in two further runs of a minute. In a third, on 7 cores, each
worker completed only two or three epochs, and 31 averaging steps found no group. I did not find the cause.

**Results.** Against the best peer that reached the target on every seed, DDP, the ratios of the medians are 1.5
under faults, 2.3 over slow links and 0.99 on loopback. gradmesh missed in none of 21 runs. Local SGD reached
the target only on seed 2, where gradmesh was 2.1 times as fast over slow links. A longer local SGD run might reach
it on the other seeds sooner than DDP. With faults three times as early, the ratio is only 1.04: the partition then
probably falls within DDP's restart, and gradmesh's time depends on its slow workers, not on the faults' times.

Wrong guess: that the tuning would matter on loopback. The second pass's settings, on the new code, took 0.47, 0.48 and
0.52 s, as long as the tuned ones. The gain from 0.68 s therefore comes from the code, or from the other host. The
tuned job has fewer rounds, but its larger batches lengthen them, and its tail is longer.

## The large model, second pass

`sparse-tables.md` has the changes. Every system got the two new settings, `momentum` and
`table_rate_factor`. Convergence was first tuned in one process with a table of 30,011 rows (simulated):
about 40 trials for gradmesh, 11 for DDP and 11 for local SGD. DDP needs about 60 steps, local SGD 256 to
384, and gradmesh 40 rounds of 8. gradmesh's mean model is below the target after half of them, but its
worst worker is then 10% to 90% above it, and arrives only when the learning rate is nearly zero.

DDP had three handicaps at 50 ms: gloo's sparse all-reduce, a broadcast of the buffers in each step, and a
second bucket. Removing the last two took a step from 0.43 to 0.30 s. Local SGD still averages the dense
table, as PyTorch's does. One that sent only changed rows would be much faster over slow links.

Real processes on the tuning seed, two trials at a time on 16 cores each of an otherwise idle machine:

| System | Scenario | Batch, steps, period | Seconds to the target |
| --- | --- | --- | --- |
| DDP | loopback | 256, 60 to 80, 1 | 21.8 and 12.4 cold; at most 5.1 in three warm runs, one with fp16 |
| Local SGD | loopback | 256, 256, 32 and 256, 320, 40 | +0.44% and 5.8, warm |
| DDP | wan | 512, 44, 1 (with the last two handicaps) and 256, 70, 1 | 26.0 and 21.7, cold |
| DDP, fp16 | wan | 512, 48, 1 | 12.9, cold |
| Local SGD | wan | 256, 384, 64 | Not reached in 35 s |
| DDP | faults | 512, 48, 1 and 256, 70, 1 and, with fp16, 256, 80, 1 | 21.3, 27.5 and 25.0, cold |
| Local SGD | faults | 256, 384, 48 | 21.3, cold |
| gradmesh | all three | 256, 256 to 384, 8 or 16 | Not reached in 28 s in seven cold trials: +0.3% to +75% |

A trial was cold if it followed a pause, and warm if it followed another trial. The virtual machine returns
free pages to its host after 2 s, which probably explains the factor of 4: each page that a worker touches
first must be mapped again. That costs gradmesh most, with 2.5 GiB a worker. Dense snapshots added 1.3 GB
of fresh pages at each interval for every system, and are now packed. I first blamed DDP's second thread.

The reporting trials followed each other without a pause, after 51 GB had been touched, and had packed
snapshots. gradmesh still finished none of its seven trials in 30 s, so cold pages are not the whole cause,
and I did not isolate the cause; the next section does. A round of 8 steps should take about 0.3 s, and 40 of them 12 s. The
candidates are memory bandwidth, since eight workers each move about 5 GB a round, and the pages that the
pool releases at each checkpoint. No profile of eight 40M workers was taken, and that is the next step.
gradmesh's settings come from the simulator alone, because no real tuning trial reached the target.

## The large model, third pass

**Still missed in all three scenarios.** gradmesh now ends within -0.7% to +4.0% of the target after 20 s, instead of +1.5% to
+38% after 30 s, and reaches it in three of nine runs, in 11.0 to 12.4 s. The README has every run.

**Time per round was the main cause.** Eight workers took about 0.85 s for a round of 26 steps on an idle machine, so the 40 rounds could
not end in 30 s. In a profile, matrix products were 4% of the CPU, and passes over mostly zero vectors half of it.
`sparse-tables.md` has the fix. A round now takes 0.45 to 0.6 s, with more steps.

**Loss per round** (simulated, tables of 30,011 to 120,011 rows; one check with the whole table agreed within 0.1%). The
mean model needs about 10 rounds of 26 steps, as local SGD does. Where I traced it, the worst worker was the one without positives,
20% to 200% above the target. Its own loss has no minimum, so its steps lower all logits until its gradient vanishes,
and the tracker then learns almost nothing from it. These attempts failed:

| Change | Worst worker at half of the job, against the same job without it |
| --- | --- |
| Adam's second moment shared between workers (an oracle) | +87% against +120% |
| Tracking the gradient of a round's first two steps | +106% against +120% |
| No smoothing | +85% against +120% |
| A running mean in place of the smoothing's first rounds | +174% against +213% |
| That, and four rounds without steps, so that the correction exists first | +556% against +213% |

It does not harm the result, which is an average, and about six averaging rounds bring every worker close to it. The
earlier settings had instead spent 40 rounds on letting the learning rate decay. The example's defaults train well:
0.0895 in 40 rounds on three real workers. An epsilon of 1e-5 or 1e-6, which suits the short runs, cost a simulated job of
2,560 steps 8% and 13%, probably by overfitting.

**What remains.** Real runs end 1% to 6% above the simulator with the same settings, and more on a loaded machine. A trace
showed pulled models that were two to four rounds old, because workers drift apart by up to `lead_rounds`, which is most of
such a job. Mixing one with a weight of 0.5 gives up half of that progress. In the simulator, doubling the latency
cost 2%. Untried: mixing the difference to the own model of the same round, and a tighter lead for short jobs. Even so, DDP
needs a quarter of the rows, and 5 s; and the consensus phase takes 50 to 80 commits.

**Tuning in this pass,** on seed 100: gradmesh had about 140 simulated and 25 real trials, local SGD 64 and 12, and DDP 48
and 11. Every system gained from a linear schedule. DDP was twice as fast with one thread as with two. gradmesh's final
settings were again chosen in the simulator, with too little margin. Local SGD on nonzero rows is new: with the whole table,
local SGD missed the target over slow links by 12% after 19 s. `fault_seconds` fell from 15 to 12, to stay within the runs.

My wrong guess: I scored the simulated models on a twenty-fifth of the negatives, which flattered all systems by 1.1%.

## The large model, fourth pass

**gradmesh reaches the target in six of nine runs instead of three, but is still slower than the best peer, and misses twice under faults.**
The README has every run. The timeout is now 40 s instead of 20, and the machine was busy, so the times and the count are
not comparable with the third pass. DDP under faults took 22.4 s instead of 14.5, and two of gradmesh's six took more than 20 s.

`long-rounds.md` has the changes. The default refinement rounds would take longer than the timeout, so the settings have one, which
turns on the correction from before the push and the larger pulls of slow workers. In one pair of runs on loopback, four refinement rounds took
the worst worker from +4.0% to +0.05% at 20 s. Tuning had 15 real trials on seed 100, on 12 busy cores. The peers were not retuned.

Under faults the slow worker completed about a quarter of the rounds, 4 to 8 in all, and others mixed its models when they were up to 13
rounds old. Lowering `stale_rounds` to 5 caused repeated extensions, and the job had not ended at the timeout.

One more run under faults had 20 rounds and the default 120 refinement rounds, on 12 cores and on seed 2, which had missed by 2.9%.
It reached the target after 96 s, and ended 2.7% below it.

## After the switch to trees

Every gradmesh figure above is gossip's. On the small model, with the same PyTorch module, tuned gossip needed 0.79 s on loopback, 1.70 s
under faults and 1.43 s over the emulated WAN. Trees at 3d663af need 1.19, 3.96 and 3.57 s, with settings that we guessed and ran once
on the tuning seed. DDP in fp16 needs 0.46, 1.96 and 2.34 s, so the lead under faults and over the WAN is gone. A tree round waits for
a round trip, and gossip's did not. We have neither run `tune` for trees, nor the large model.
