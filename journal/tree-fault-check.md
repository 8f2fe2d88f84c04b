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

## The second check, with the defence

Clipping, spot checks, co-signing and calibration rounds act from 20 workers on, and only one layout above had that many. This check
was again made apart from the engine's authors. It adds layouts of 21, 22, 30 and 42 workers, and 20 points: before and after a copy,
a decision, a co-signer's signature, a spot check's request and its answer, also in a term's first round, a calibration round, the last
round and the proposal. No limit, timeout or earlier check was changed.

| Promise | Made in | Evidence |
|---|---|---|
| A logged push is applied exactly once | Requirements, guarantee 1 | The history checker, in both campaigns |
| Trackers sum to gradients, with an error of exactly 0 | Requirements, guarantee 2, README | The checker, every client's verdict, and the offline replay |
| A round never falls, also after a lost or restored disk | Requirements, guarantee 3 | The client's record; `status` through an upgrade |
| A cut-off worker is delayed, and the others train on | Requirements, guarantee 4 | Data positions; rounds while a victim is down; a partition for 65% of a job |
| A worker that never returns is named, and gets the model later | Guarantee 4 | One job of the power-loss campaign |
| All finishing workers have the same bytes | Guarantee 4 | Every job's model files |
| No unnamed worker's weight is more than 2% off | Guarantee 2, README | The weights that the model implies. **Broken three times, and once still** |
| Honest workers are not refused or named | Guarantee 5 | New: no `refused_version`, `invalid_message`, `invalid_version`, `audit_alarm` or `error` in any event log. A power loss erases most of that log |
| Any process may be killed, and `train` resumes | README | The kills of all workers, and the runs at the end of this file |
| 5% of attackers move the loss by at most a bound | Requirements, guarantee 5 | Not checked here. `benchmarks/attacks` measures it |

### Kills

The jobs shared six cores of a machine with a load average of 40 to 100, so each took two to five minutes.

| Commit | SIGKILLs | Jobs | With the defence | Failed | Largest error of a weight |
|---|---|---|---|---|---|
| `e0887af` | 369 | 3 | 3 | 2 | 7.0% |
| `82a3b93` | 785 | 6 | 6 | 0 | 0.38% |
| `3b4f2ac` | 1,365 | 13 | 7 | 1 | 0.91% |
| `61c0d08` | 583 | 7 | 4 | 0 | 0.03% |
| `35f7399` | 832 | 7 | 7 | 0 | 0.62% |
| A draft of `8f7094b` | 751 | 7 | 7 | 0 | 0.08% |

At `8f7094b` itself, my time limit ended both jobs before their checks.

- **Training on zero labels.** The first job ended with three workers at 1.026, and the second with a site at 1.06. Both audits passed,
  and nobody was named. I guessed at an oscillation from stale totals. But the three were exactly those whose calibration push had been
  held and summed again in the next round, and the inversion multiplied that vector by ten. It happened after 5 of that job's last 12
  calibrations, and needs only a late worker. The fuzzer had no calibration rounds. A calibration total now expires with its round.
- **Two sums for the same entries.** In a calibration round, a late aggregator summed its old pushes again with all factors 0, and
  sent that zero vector. Nothing marked it to expire. Four jobs that I searched had not applied one in a later round, but the checker refuses it.
  Since `8f7094b`, only a sum that has a calibration total sets such factors.
- **One absence, multiplied by ten.** A compatibility test failed once with a weight of 0.978. In a lockstep simulation with Adam, two
  missed rounds before the last part gave 0.926, shown as 0.992, and 1.000 without smoothing. The roots no longer invert across a change
  of contributors, which gives 1.000 there.
- **Open: the quadratic schedule.** In the simulator, with 8 workers, 800 rounds and the default optimizer, a pause of one worker from
  93% to 95.75% leaves it at 0.948, shown as 0.991. The job repeats 8 rounds. The tally discounts a round by its rate, but the absence still
  moves the model. The linear and cosine schedules repeat 175 and 148 rounds, and they and the quartic one end at 1.000.

### Power losses

There were 21 virtual machines with one core each, and one for the client, with the same delays and timeouts as before.

| Commit | Workers | Losses | Of one, seven and all machines | Jobs | Starts | Pushes | Client rounds | Largest error of a weight |
|---|---|---|---|---|---|---|---|---|
| `82a3b93` | 21 | 45 | 20, 16, 9 | 9 | 623 | 51,294 | 43,273 | 0.13% |
| `3b4f2ac` | 42 | 58 | 33, 15, 10 | 7 | 1,008 | 116,453 | 71,558 | 0.55% |

About 64 of the 103 losses found a worker at its point. Fifteen jobs passed every check. In the ninth, my script failed to start a
site after its loss. That job ended as promised: it named those seven workers, the audit was `incomplete`, and they got the same model
when they started two minutes later. Its weights are not in the table. A loss every ten seconds spoils each repeat, so one job of 100
rounds took 1,447 versions. This campaign was not repeated after the later fixes.

### Following the manual

| Run | Result |
|---|---|
| 24 workers, defaults, no fault | 53 warnings at the start, about workers that did not listen yet. At `61c0d08`, none, and nobody is named |
| The same with lost messages, a partition, a kill, slow workers and a lost disk | 720 repeated rounds, and a held-out loss of 0.10594 against 0.10591 |
| A PyTorch factory with BatchNorm and dropout, 20 workers | No refused version, and all weights 1.000 |
| Twelve `members` changes through 19, 20, 19, 25, 26 and 25 members | Passed, with equal models and nobody named |
| 22 workers of 0.3.0, stopped at round 1,158 of 2,000 | Resumed and passed. No round fell, and the old model kept its loss |

Two things confuse. After early stopping, `train` printed "ran 442 rounds" and then "returned to the model of round 1100", because only
the second counts skipped rounds; it now says "schedule position". In a run directory, `members add` refuses the path of a removed worker's shard, as 0.3.0 did.
