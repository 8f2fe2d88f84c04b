# Runs on real machines

Each machine was a virtual machine with one core, whose traffic went through tunnels. `benchmarks/recorded_worker.py`
ran one worker on each, and `benchmarks/check_deployment.py` checked the collected disks and histories.

## Power losses (`a4691e0`)

12 machines trained the MLP for 12,000 rounds. Disks were capped at 150 operations a second, so that most power
losses fell inside a commit. There were 128 losses, to single machines, to sites of four, and once to all. One
machine was then replaced by one with an empty disk.

The checker found no violation in 85,216 pushes. 73 restarts recovered a record whose sync had not been
confirmed. The audit was exact, and named the replaced worker for the remainders of three closed generations.
The loss was 0.02% below central training's. There were four resets: one for the lost disk, and three for
absences. The replacement explains at most one of those, so repeated power losses did cause resets.

The first attempt is lost. Its 110 losses ended with a passing online audit, but the state directories exceeded
the transfer limit, and the machines were released before that was noticed. Compact the logs first, and check
the copy before releasing anything.

After a power loss, `events.jsonl` can contain NUL bytes where unsynced lines were.

## 900 workers (`0e904da`)

A rehearsal on 24 machines came first (+0.51% against central training, no violation), and found two errors in
the set-up at no real cost.

Six sites of 150, two of which nobody dials, trained logistic regression for 2,000 rounds on 1.8 million rows.
Every packet was delayed by 25 ms, also inside a site, and disks were capped at 90 operations a second so that
the run lasted long enough for timed faults. 2% of messages were lost and 1% duplicated, 90 workers ran at a third
of the speed, 45 were killed and restarted, and one site was cut off for about 14 s. From round 200, 15 workers
scaled their gradients by 10, 15 flipped their labels and 15 lagged by 50 rounds.

| | |
|---|---|
| First start to all 900 training | 44 s |
| 2,000 rounds and consensus | About 110 s; all finished within 6 s of each other |
| History | 1,159,163 pushes logged and settled, no violation |
| Offline audit | Exact, generation 9 |
| Held-out loss | 0.10912 against 0.10887 for central training (+0.23%) |
| Quarantined | 25, all attackers; no honest worker was accused |

What was not expected:

- Nine resets. Attackers crossed the limit one after another, and each group caused its own. Four were `excess`.
- 12 honest workers raised the `limited` alarm, on ordinary generated data with shards of 500 to 5,000 rows.
- The online verdict at worker 0 read `incomplete` from round 660 to the end. A snapshot is taken every 320
  rounds at this size, and each reset makes the last verdict stale.
- The cut was shorter than the 16 s liveness timeout at this size, so it tested delivery and not the handling of
  an absent site.
