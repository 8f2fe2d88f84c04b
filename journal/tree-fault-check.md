# Checking the tree engine's promises on real processes

The simulator covers only the faults that it models. This check was written apart from the engine, and runs real
workers with TLS, commit logs and clients. `benchmarks/faults/kills.py` and `power_losses.py` repeat it.

## The promises, and what checks each

| Promise | Record | Check |
|---|---|---|
| A push is durable before it is sent, and applied once | Each worker's writes, syncs and messages | The history checker: order of events, data positions along the final model's lineage |
| Trackers sum to gradients | The same, the disks, and the verdicts that a client got | Every sum against its inputs. The offline audit after each kill of all workers, and with an exact replay at the end. No client sees `failed` |
| A round never falls | The history, and a client that asks every worker without a pause | No answer is below an earlier one, or below what `status` has reported |
| The others keep training | The client's rounds | After half of the single kills, the victim stays down until the others have run ten rounds |
| An empty or old disk costs only time | The same | All other checks. `lost_commits` may name only that worker |
| A healed job ends with one model | The model files | Every worker exits with 0, and has equal tensors and metadata |
| Every worker has its weight | A private feature in each shard | The weight that the model implies is within 2% of 1. The tally is not used |

Partitions, membership changes, early stopping and PyTorch models are not part of these campaigns. A pause of up to 3 s
is their only cut-off.

## Aiming

A sync takes a small part of a round, and the last round is one of hundreds, so faults at random times rarely hit either.
Asking `status` for the leader takes longer than a round. So the worker aims: it suspends itself at one of 34 points, and
the fault follows. The points are before the write, before the sync and after the sync of ten kinds of record, from a
push to the final certificate, and four sends. Terms last 5 or 8 rounds instead of 60, so each worker soon has every role.

A fault hits that worker, its site, or all workers. The kill campaign takes turns with four layouts of 5 to 20 workers:
one site, three sites, a neutral zone with an outbound-only site, and a chain. Each job of 200 rounds gets about 20 faults.
The machine had 32 cores and other work, at load averages of 10 to 270.

## Kills

| Commit | Faults | SIGKILLs | Jobs | Failed | Cause |
|---|---|---|---|---|---|
| `c2021fe` | 614 | 2,221 | 34 | 6 | Wrong weights (1), totals at a wrong data position (5), and a lost replay in one of those |
| `ba53bed` | 624 | 2,168 | 34 | 1 | Lost replay |
| `d10dfef` | 424 | 1,485 | 24 | 1 | Lost replay |
| `5d5ccd2` | 1,012 | 3,199 | 56 | 4 | Lost replay |
| `c071766` | 1,046 | 3,592 | 59 | 0 | |
| `c86a6ca` | 309 | 1,121 | 17 | 0 | |

- **Wrong weights.** Two workers were killed in round 200 of 200. They ended at 0.974 and 0.978, the others at 1.01, and the
  audit passed. One step of a normalizing optimizer moves much further than the tally assumed.
- **Wrong data positions.** A paused aggregator resumed and sent a sum from seven rounds before. It displaced the fresh totals of
  three children, because the later arrival won. A restarted worker's total was applied at an age of 30, with a limit of 16.
  Only the sender had checked age and order; now the receiver does.
- **Lost replay.** A restarted worker computes at its checkpoint, and that total pushed the last applied one out of its log.
  The model was right, but the offline audit passed with an unknown error. This took three fixes, for a checkpoint before, at and
  after the last step. A check of the verdict alone would have missed all of them.

The run at `c071766` used the seeds of the one before it: `--faults 250` with `--seed` 2000, 2101, 2202 and 2303. Timing makes
every run different. 684 faults hit one worker, of which 31 also erased its disk and 26 rolled it back. 179 hit a site, and 183 all workers.
There were 124 pauses besides. The checker saw 270,501 pushes and 2,988 terms, and the client got 147,657 rounds and 86,679
verdicts. The largest error of a weight was 0.038%. The last row has new seeds, and follows one more change to the grace period.

| Aimed at | Kills at `c071766` | Power losses |
|---|---|---|
| A leader's version | 144 | 15 |
| A term change: the last version, the first version, or a worker's first record | 362 | 34 |
| An aggregator's or a relay's send | 182 | 16 |
| A push | 133 | 0 |
| The last round, the proposal, the certificate or the completion | 225 | 39 |

Faults cost time: a job of 200 rounds took 396 versions on average.

## A larger model

`--key-columns 60` gives up to 1.9 million parameters, so vectors use bulk frames and other threads. In the first 8 jobs, with
144 faults, one had an implied weight of 1.044. Runs without any fault gave 1.03 to 1.07 for every worker, so that check could
not tell a fault from slow convergence. I guessed that the tables were still oscillating. They were within 0.25% of their optimum,
and the dense coefficients were too large instead. With 500 rounds the weights were 1.0000, and with a learning rate of 0.03 instead
of the default 0.21 they were 1.002. That variant now sets this rate, with the same tolerance; the engine's author reviewed the change.
The default rate still converges slowly with that many tables.

At `c071766`, 5 jobs with 84 faults passed, with weights within 0.057%.

## Power losses

At `c071766`, 15 virtual machines with one core each ran one worker each, in three sites, and a sixteenth ran the client. Every
worker's packets were delayed by 8 to 12 ms. Jobs of 100 rounds ran back to back, so that a last round was never far away. The start timeout
and the linger time were 90 s. A power loss dropped the unsynced writes of the state directories; the histories were on another disk.

There were 106 power losses: 74 to one machine, 10 to a site, and 22 to all 15. In 104 of them a worker was suspended at its point, in 31
between a write and its sync. All 36 jobs passed every check, with 108,405 pushes, 1,339 terms and 746 restarts. The largest error
of a weight was 0.051%. A rehearsal at `c2021fe`, with 8 losses, had passed too, although that commit had the bugs above.

These machines tear no 4 KiB block, and any sync saves all renames. Only the simulator covers those cases.

## What using the commands found

- A worker that was revoked in round 170 of 200 kept 9% of its weight, and the job reported success. Removed workers now cause a
  repeat, and are named.
- Tree jobs got gossip's refinement rounds and its limit on slow topologies, and ignored attacks in a fault file.
- `gradmesh worker` exited with 0 without naming a missing worker, and workers exited so quickly that `status --watch` never saw the end.
- Every new kit had the key `tracking.engine`, which 0.3.0 refuses. Gossip kits now omit it. That release reads one
  whose statistics files it wrote itself; others have a newer feature encoding.
