# What a site's return and a handover cost the other workers

## The problem

At full size, the slowest round followed a cut-off site's return, and took three times as long as a usual one. No trace said why.

`python -m benchmarks.faults.fault_costs` now simulates the reference task with its sizes and durations. Without faults it took 45 s, and under the standard mix 75 s,
where 48 real machines had taken 39 s and 60 to 73 s. It overstates slow workers, because its gradients ignore the time limit, and it has no TCP.
A trace of 900 real workers then showed the same causes, and the last three of this table.

| Cause | Change |
|---|---|
| Each worker of the site took the first remote parent that answered, and pulled entries from it | It gives each planned ancestor in its site a link timeout first |
| A worker counted as lagging only by its own log, which grows one entry at a time. So the leader waited for the whole catch-up | The newest certified header overtakes the entries. A worker that its step lacks is lagging until it has applied it |
| It computed a gradient between two old entries, and pushed its last total for each. Those pushes were omitted, so it left its parent | It neither computes nor votes before that header |
| Its first parent was suspected at once, for the time in which it had none | That timeout starts with the parent |
| The site had requested a view change during the cut. Each entry that omitted it then counted as proof against the leader | The leader [hands over](leader-omitted-a-site-for-longer.md) before that entry |
| A head that is a co-signer asked for the inputs of proposals that it could not check yet, on the link of its entries | It asks only for those of its own round |
| No round expected the site, so its head sent its own push at once, and the site stayed late by its first delay | The head waits for its children, and the leader up to half a link timeout |
| The leader waited a whole further round for a subtree that it had lost | It waits a link timeout |
| A handover's certificate overtook its entry. Workers planned the new tree from two different entries, pushed their old totals again, and the co-signers got the total whole | The entry travels down the old tree, and a worker changes its term with it |
| A round of over 2 s counted as a wait, in which a worker pulls from any link. After a handover or a cut, those were probes of random workers: up to 2 GB in a round | A link to another site becomes a source only after three link timeouts |
| In such a round, a worker that had left a stalled parent returned to it, and pushed again. The duplicate cost all a round, six times in 100 entries | It returns only before its push |

With terms of two rounds, the copy that warms the next term's links was never sent, because it waited for an entry that was already the handover. It now leaves when the link answers.

## Measurements

Simulated, one seed each: 156 workers, entries of 15 MB, and a cut of 15 s. The second row has only the first four changes, and that of the sources.

| | A usual round | The slowest after the return | Entries that crossed to the site meanwhile |
|---|---|---|---|
| Before | 2.15 s | 5.7 s | 825 MB |
| After | 2.15 s | 2.7 s | 135 MB |

A term of two rounds lengthened the simulated round of 48 workers from 1.61 s to 1.74 s before, and to 1.70 s after.

Real processes on one idle machine with 32 cores: `reference` with 24 workers, `--scale 0.25` and the standard mix, three alternating runs each. Nobody was named.

| | Seconds | Whole entries between sites | CPU seconds |
|---|---|---|---|
| Before | 32.2, 33.0, 34.1 | 127 to 158 MB | 432 to 546 |
| After | 31.8, 32.5, 32.9 | 17 to 30 MB | 418 to 424 |

So the time of that small job is unchanged within the noise. The changes were not timed one by one, and each has a test in `tests/protocol/test_returning_sites.py` or follows from one.

## Where the standard mix spends its time now

Two runs on 48 real machines took 88 s, where they take about 60 s without faults. In the first:

| Part | Seconds | Evidence |
|---|---|---|
| Workers at a third of the speed | About 15 | A round takes 2.4 s instead of 2.0. One of those five had the last gradient in 33 of 36 rounds of both runs. Its least gradient takes 0.8 to 1.7 s, and every round of so short a job needs fresh totals |
| The kills and the cut | About 14 | Three repeated rounds, two discarded sums, two loads of a checkpoint, and a round of 4.7 s |
| Terms and lost packets | Not visible | No whole entry crosses between sites, and pushes are in transit for 160 ms |

The round in which a cut begins still lasts up to two link timeouts longer: one to notice the silence, and one in which the workers of a failed head would find another parent.
A shorter wait would omit a healthy site, which costs a repair.

## What failed

- **Stripes for missed entries.** A parent sends each missed entry whole to each child, which took 1.1 s an entry at full size. I let the head pause until its children had the previous one, so that each spreads in stripes.
  With 13 children in the simulator, an entry then took 0.8 s instead of 0.72, and the site was back two rounds later. It is not kept.
- **The job's index as a plain number.** An ancestor could then keep a subtree from its gradients, and no omission would be noticed. Only a certified header counts, and only in its term.
- **A repair for the head alone.** The head catches up first, so the job may repair before the site is back, and again afterwards. I expected that to cost rounds, but the steps between are repeated either way.

**Cost.** A worker whose head is alive but has no path waits one to three link timeouts longer for another parent.
