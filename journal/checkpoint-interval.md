# When to write a large checkpoint

**Problem.** A worker of the reference task may write 25 MB in a round, and must contribute again 10 s after a restart. Its log takes 7 MB for the sum and
2 MB for its push. A checkpoint has 215 MB, and a restart replays the entries since the newest one.

The figures are from `python -m benchmarks.performance.restart`, one run each, on three cores of a machine whose load was 50 to 160. A replayed step
took 0.07 to 0.2 s there, three quarters of it in SOAP. A restart without replay took 4.8 s, of which 2.7 s were imports and about 1 s the two passes over the log.

## Incremental checkpoints
The plan was to write only what has changed. With 48 workers of the task's generator, nearly everything has:

| Rounds | Rows that were touched | Pages of 4 kB |
|---|---|---|
| 1 | 23% | 100% |
| 8 | 74% | 100% |
| 34 | 98% | 100% |

A changed row costs 72 bytes in a checkpoint, and about 10 in the log. So the log is already the smaller increment, and nothing was built.

## The interval
All three workers are killed at once. If only one is, its departure often causes a checkpoint that it downloads, which hides the replay: 6.5 to 8.2 s with the first rule.

| Log between checkpoints | Sum | Written in a round | Entries replayed | Restart |
|---|---|---|---|---|
| 8 times a checkpoint, in whole stripes (before) | 4.7 MB | 7.1 MB, before the first one | 142 to 147 | 28 to 29 s |
| Twice, in whole stripes | 4.7 MB | 9.6 MB | 53; 4 | 12.7 s; 4.8 s |
| Twice, in whole stripes | 7 MB | 19.0 MB | 32; 35 | 9.7 s; 10.9 s |
| **Once, counted in bytes** | 7 MB | 18.4 MB | 5; 13; 21; 29 | 6.2 s; 8.4 s; 9.6 s; 10.9 s |

The last two rules give the reference task the same interval. The load hid any effect on a round's time, which was 0.38 to 0.51 s.
An interval by elapsed time was not built. The log must decide it, so that all workers save the same entry, and its size already measures the replay.

A departure can cause a checkpoint too, formerly up to four in each interval. With the shorter interval, that would have been 25 MB more in each round under churn.
Departures now have a burst of four, and then one for each checkpoint's size of log. Nothing changes for a small model.

## Syncing in pieces
The checkpoint has its own thread, but the log's sync waits for the checkpoint's. A writer of 480 MB beside commits of 2 MB on ext4, in three runs:

| Bytes between syncs | Write | Slowest commit |
|---|---|---|
| No checkpoint | | 11 to 13 ms |
| All | 0.52 to 0.90 s | 118 to 326 ms |
| 32 MiB | 0.58 to 0.64 s | 51 to 62 ms |
| **8 MiB** | 0.67 to 0.75 s | 25 to 65 ms |

The copy of the state still runs on the learner's thread, once in an interval.
