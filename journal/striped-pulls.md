# Striped pulls, and the first runs with 150 and 900 workers

## The problem

A parent sent a whole copy of the total to each child, and each level of the tree waited for the previous one. With 150 workers in a site that is two levels of 12 copies.

## The questions for real machines

One machine cannot hold more than about 30 workers of the reference task, and on shared cores the wait for a core hides everything else.

1. What does a round cost with the 150 workers of one site, and which role limits it? The smallest cluster is 150 machines with one core.
2. What do stripes gain in a dense 40M round, and at the target loss? That needs the goal's 48 machines with three cores.
3. Once a site's round is short enough: does the whole workload keep its promises? That needs 900 cores. They were 180 machines with five workers each.

The machines are virtual. Their speeds differ twofold and change by the minute, and their traffic passes through tunnels that use the same cores. Each figure is one run.

## Options

| Design | Copies that the busiest worker sends | Result |
|---|---|---|
| Whole copies down the tree | 12 | 1.74 s for 18 MB at 250 MB/s, the median of ten simulated rounds of 150 workers |
| A binary tree that forwards each stripe | 2 | Not built. One slow or dead worker stops its subtree, and 5% are always down |
| A planned tree for each stripe | 1 | Not built, for the same reason |
| Each worker requests stripes from whichever neighbor has them | Under 3.5 | 0.26 to 0.32 s in half of those rounds, and 0.76 to 2.8 s in the others. Chosen |

I did not trace the slow simulated rounds. There every push is as large as the total, so a check of a sum sends 13 totals over one link, which is my guess.
On 150 real machines, half of the workers had an entry 0.14 s after the first one, and nine tenths after 0.2 s.

The parent sends the digests, so a neighbor can only withhold. The stripe is then requested from another after three times the median duration.
A child in another site gets the whole total unasked, since each request would cost it 50 ms. So does any child if the total is under one stripe:
I first striped those too, and a small sparse loop sent five times the packets.

## What else the runs showed

| Finding | Change | Its own gain |
|---|---|---|
| The lookahead took the cores from a head's sum and from the pull | The learner's thread has a lower priority | 52 s to 40 s for 24 rounds on 48 machines. That was the second run on those machines, so a part may be warm caches |
| Sorting the rows of seven sums took 42 ms of the roots' 140 | A bitmap, if the inputs are dense enough | 26 ms to 5 ms on one core |
| A head sent a partial sum and then the complete one in most rounds that needed every worker | It holds the partial one for a typical round | Not measurable in the noise |
| One slow machine was head for five terms, and doubled their rounds | Slow workers get no children | Not timed |
| Workers that started before their heads all pushed to the leader | They return while the job waits. Later, no leader is elected while workers start | 900 workers: the first entry after 20 s, not 24 s |
| A site that had been cut off kept random parents: 16 to 33 inputs at the leader, and rounds of 4 to 5 s | A new term once the returns end | 6 inputs and 2.5 s after two slow rounds, in the next run |

## 900 workers

Six sites, 50 ms and 1 Gbit/s apart, and the reference task with 4,096 rows for each worker and round.

| Run | Rounds | Median round | Loss on the honest workers' rows |
|---|---|---|---|
| No faults | 60 | 3.6 s | 0.1029, over all workers |
| 45 attackers, 45 kills, a cut of one site for 20 s, 15 kills of which 6 lost power, and 90 slow workers | 60, and 6 repeated | Not comparable | 0.1029 |
| The same, after the fixes above and the one below | 100, and 21 repeated | 2.5 s | 0.1011 |

In the last run, 34 of 123 rounds took over 3 s, and the slowest 7.9 s. The two slowest followed the site's return, when 150 workers caught up and the job restored a checkpoint.
The median worker pushes after 0.65 s. A round then waits for the slowest machines, and takes 0.5 to 0.8 s more for three levels of sums, the total and the certificate.
All 900 models had equal bytes, no audit had a violation, and no round that `status` reported ever fell. All 45 attackers were named.
So were 15 honest workers in the first run with faults and 7 in the second, with weights from 0.88 and from 0.95. Six of those 7 were named as clipped.

The attackers multiply their gradient by -10. The loss on their own rows rose to 8 and to 60, because nothing opposes them on their private keys.
The first result therefore read 0.52, until I scored the workers separately.

## Dense models

A dense 40M round took 5.7 s with stripes, and 8 s before, on other machines of that kind. With the later changes, a cheaper clip and faster machines, it took 3.6 s.
Of the 5.7 s, the pull took about 0.5 s.
A head receives 280 MB from its site at 250 MB/s, and then exchanges 240 MB each way with the other roots in about 2.4 s. Its two sums take 0.8 and 0.7 s.
No schedule of whole vectors gets near 2 s on these machines. Only striped sums do, in which no worker sees a whole push.
I did not build them: the clip needs each push's fold, which has 1 MB for each owner of a stripe, and every owner would need checks of its own.

## Wrong guesses

- I read the first 900-worker rounds as the cost of one core for each worker. The benchmark's own traffic counter was using 77% of every core, in one regular expression.
  It also ran beside every system in all earlier runs on 48 machines, with fewer connections.
- I held a partial sum for a liveness timeout, and another change then for the leader's timeout. The leader's deadline is a multiple of that time, so one child that withheld its push stalled a simulated job for 35 s.
- I expected the slowest 5% never to set the pace. That holds only while late totals are usable, and the last 32 rounds need fresh ones. In a short job those are most rounds.
