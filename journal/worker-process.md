# The worker process and the launcher

All figures come from a shared 32-core machine whose load average was between 20 and over 700
during the runs. CPU time is roughly comparable between runs; wall time is mostly noise, and no
conclusion below rests on it alone. Nothing here was measured on a quiet machine.

## Local steps and commits: on the event loop or on a thread

A long call on the loop leaves pulls and heartbeats unanswered, and peers then route around a
healthy worker. A thread costs two wake-ups and GIL handovers for each call.

Eight workers, logistic regression on generated data, 1,000 rounds, measured in each worker from
20% to 95% of the run. The options alternated, five or six runs each. Cells are the median and the
range. CPU is that of the whole worker process for each commit; there were 0.86 to 1.0 commits a round.

| Steps | Commits | 8 cores: CPU, µs | rounds/s | 2 cores: CPU, µs | rounds/s |
|---|---|---|---|---|---|
| thread | thread | 2,577 (2,293-6,438) | 87 (4-342) | 2,283 (1,913-3,494) | 95 (18-145) |
| inline | thread | 2,075 (1,853-2,738) | 119 (75-418) | 2,370 (2,204-2,589) | 62 (53-113) |
| inline | inline | 1,804 (1,538-1,899) | 252 (138-386) | 1,950 (1,674-2,173) | 73 (45-130) |

On 8 cores, inline steps alone saved 19% of the CPU, and inline commits a further 13%. On 2 cores
the first was a tie and the second saved 18%. The rates do not separate the options. Held-out loss
was between 0.1042 and 0.1045 in every run.

`AdaptiveExecutor` therefore runs a call inline while the moving average of its duration is under a
limit, and on a thread otherwise. The limits, 20 ms for steps and 5 ms for commits, were not swept.
They are far below the 250 ms between heartbeats, and at 5 ms a handover of about 0.3 ms no longer
matters. The first call uses the thread. One unexpectedly long call, such as a slow sync, still
blocks the loop once.

The call and its result handler run in separate loop iterations. uvloop flushes small writes at the
end of an iteration, so computing directly after a send would delay that send by a whole round.

## Starting many workers

`multiprocessing`'s fork server needs pickle and cannot take a closure such as `create_observer`.
Forking from the launcher itself would inherit whatever a model factory has initialized. So the
launcher forks a small server first, and the server forks workers after `gc.freeze()`. Neither
alternative was built.

**First attempt, failed.** Each worker called `setsid` and began to train as soon as it could. With
1,000 workers on 8 cores, only 746 had joined after more than 150 s. The first ones had reached round
281 without the others' data, a reset had begun, and stopping took 65 s. Running workers starved
the fork server, and with `sched_autogroup_enabled` every session gets an equal share of the CPU.

**Now** workers share the server's session, and sleep on a file lock until all have loaded their
shards. The launcher's death releases the lock too. The two changes were measured only together.

| Seconds after the command, on 8 cores | 100 workers | 1,000 workers | 1,000, first attempt |
|---|---|---|---|
| Shards checked | 3.2 | 15.9 | 60.3 |
| Kits written | 3.7 | 20.5 | 64.0 |
| All forked | 4.4 | 29.8 | over 150 |
| All listening | 4.8 | 38.0 | over 150 |
| All past round 1 | 6.3 | 83.8 | over 150 |
| Duration of `status` | 1.2 | 6.5 | |
| Duration of the stop | 0.7 | 10.3 | 64.7 |
| PSS of a worker, MiB | 19 | 23 | |

These are single runs. At 100 workers, `status` took 5.7 s before the change. With 1,000 workers on 8
loaded cores, `status` showed 98 as unreachable: that machine is too small for the default timeout.

The cost of one session is that the whole job gets one session's share when other sessions compete.
The slowest run in the first table, 4 rounds/s, came after this change, at a load of about 490.

A worker uses about 0.12 s of CPU before it contacts a peer, half of it in its first Parquet read.
Arrow's system allocator lowered the PSS from 19.4 to 16.4 MiB in one run; it was not adopted.

**Wrong guess:** threads would speed the shard statistics up. Four threads took 1.0-1.2 s instead of
1.5-1.6 s for 8 shards of 250,000 rows, but 3.6-3.8 s instead of 2.8-3.8 s for 200 tiny shards, at
twice the CPU. `train` now uses processes (worker-memory.md).

## Ports and liveness

Ports fixed at set-up can be taken by another program before a resume. Local workers instead bind
port 0 and write it to a mapped table. A peer uses an entry only while its owner holds its byte of a
lock file, so nobody dials a dead worker's port. The same lock gives the process ID, so the launcher
treats adopted and own workers alike, and needs no PID files. The table is outside the state
directories, which a disk fault deletes.

The server points inherited descriptors at `/dev/null`. The first version closed them, and an
inherited log handler could then have written into whichever file reused its descriptor.

## Slow workers

A local step is only part of a round, so stretching the solver call barely slows a worker. The
launcher publishes the round period of the workers at full speed, and a slow worker holds each
result until `period / speed` has passed. At `speed = 0.33` it ran 271 rounds against a median of
951 (0.28) among 8 workers; among 100, the slowest ran 79 against 365 (0.22).

## Found by the tests

- Link failures were first limited to one line for each peer in 30 s. A revoked worker logged "the
  peer closed it", and the line that named the revocation came 29 s later. Each distinct message is
  now written at once.
- The random-kill test ended with weights 5 to 9% off in 2 of 10 runs on tmpfs. I suspected a slow
  sync. The events showed two workers that restarted in 0.2 s and then did not train for 2 s, which
  caused an absence reset too late for the decayed learning rate. `JoinGate` waited up to a liveness
  timeout for recent models from three neighbors, and one of the three was the other restarted
  worker. With two of five workers killed together, 3 of 25 restarts took over 2 s; with only the
  sources that `ReplacementGate` requires, none of 25 took over 0.7 s. That is now the rule.

## Found by reading

- A worker that is absent at the end and gets the result later has a finished disk, so a report
  built from the disks alone named nobody. The report now also counts the finished workers' votes.

## Found by the history checker

- When signed heartbeats began to lag the log by up to three rounds, the process table still showed
  the logged round. A worker thus reported round 7 to `status` and then round 6 to a peer. The driver
  now reports `WorkerCore.reported_round`, which is the heartbeat's.
