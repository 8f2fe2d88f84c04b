# The history checker

## The problem

The audit reads the state that the protocol wrote, with the protocol's own code, and it only adds up
mass. It cannot see the order of a send and a sync, or a round number. The checker records what each
process wrote, synced, sent and published, and tests that record. It was written independently of
the protocol. A test asserts that it imports nothing from `protocol`, `kernels` or
`audit`.

## What is promised, and what checks it

| Source | Requirement | Rule, or what else holds it |
|---|---|---|
| Promise 1 | A push is sent only after it is durable | `push_durability` |
| The gossip protocol | One share for each sequence number; a window of one | `push_immutability` |
| The gossip protocol | A receipt is sent only after it is durable | `receipt_durability` |
| Promise 1 | Applied once and in order | `exactly_once` |
| The gossip protocol | Applied only if sent, with that content and generation | `authenticity` |
| The gossip protocol | Both ends agree on the accepted fraction; the rest is refunded | `settlement`, `balance` |
| The gossip protocol | Every checkpointed balance, current or retired, is the sum of its flows | `balance` |
| Promise 2 | In each generation, balances + in flight = 0 | `conservation` |
| The gossip protocol | A reset follows a loss | `conservation` with `expect_delivery` |
| Promise 4 | Pushes of cut-off workers and on broken links are settled in the end | `delivery` |
| Promise 3 | A restart has every synced record; an intact ledger is never abandoned | `recovery` |
| The gossip protocol | A start hears from a peer before it publishes a round or a push | `recovery` |
| Promise 3 | A published round is durable, and never falls | `round_durability`, `round_monotonicity` |
| The gossip protocol | Messages use only links that may be dialed | `dial_rules` |
| The gossip protocol | Message faults and restarts cause no reset | counted (`generations`), not judged |
| Promise 4 | Others keep training; bounded lead; consensus; missing workers named | not checked here |
| The gossip protocol | Models are durable before they are served; flat disk use; one process a directory | not checked here |

Conservation is summed over the last durable states only. Any earlier consistent cut follows from
the other rules, because both ends of each push agree and every checkpoint equals the replay.

## Decisions

**No clock.** Each worker's events are checked in their own order. Across workers the checker
compares sets: what one end applied or settled must be among what the other end sent.

**A write without a sync may survive or not.** The next start decides, by a digest chained over the
checkpoint and its commits. Under real SIGKILLs, 308 to 327 of about 1,080 restarts recovered such a
record, so treating "not synced" as "lost" would have been wrong.

**Checkpoints hide entries.** A checkpoint replaces a commit and does not list its entries. The
recorder infers them from the difference between the link tables, and takes shares and fractions
from the messages that arrived, never from the checkpoint's totals. One case is invisible: a
checkpoint that closes a link to a lost or removed peer, with a flow on that link in the same
interval. The mismatch is then an exemption (11 of 400 random simulated runs).

**Fingerprints.** My first fingerprint had its own random coefficients, for independence. It missed
two of the six planted bugs, the dropped share and the lost refund. The online audit raised its
alarm first, the reset retired the wrong balance before any checkpoint held it, and a retired
balance is stored only as the protocol's checksum. The fingerprint is now a second implementation of
that checksum, so retired balances are compared too. The cost: an error chosen from the checksum's
null space is invisible to the checker and the online audit alike. Faults do not choose; adversaries
can.

**Files.** One zlib stream for each start, flushed after every event, so a torn tail needs no repair.
Received messages are not stored. The files survive SIGKILL, but not a power loss of their own disk.

| Cost, on a shared and heavily loaded 32-core machine | Measured |
|---|---|
| Recording and checking a simulated run (8 workers; 25 alternating pairs) | median +29%, quartiles +22% and +33% |
| File size for each worker and round (simulated, 12 workers, a push every round) | 84 bytes |
| File size for each record (100 real processes) | 70 bytes |
| Checking 161,000 records of 100 workers | 3.9 s, 75 MB resident |

Projected from these: 30 MB for 12 workers and 30,000 rounds, and 250 MB for 100 workers.

## Planted bugs

| Bug | Checker | Offline audit | Online audit |
|---|---|---|---|
| No deduplication | yes | yes | yes |
| Dropped share | yes | yes | yes |
| Lost refund | yes | yes | yes |
| Push sent before the sync | yes, without a crash | on disks read in mid-run | no |
| Receipt sent before the sync | yes, without a crash | on disks read in mid-run | no |
| Round published before it is durable | yes | no | no |

After an early send and a crash, peers contradict the crashed worker's disk. The protocol takes that
for an old disk and resets, and the lost disk explains the remainder. The final offline audit passed
in 7 of 8 such runs, and the online audit raised no alarm in any. Only someone who knows that the
disk was intact can call it a bug, which is why the checker takes `damaged_disks`. An operator should
treat a `lost_disk` reset without a known disk failure as an alarm.

## What can be promised with a damaged disk

A worker cannot tell an old disk from an ordinary restart, or an empty one from a first start,
unless a peer tells it. For workers in `damaged_disks` the checker therefore requires this:

1. Each history that the disk went through obeys all rules by itself. A sequence number may be reused
   in the restored history, but a push is settled only by a receipt for the same share.
2. Only generations in which the lost ledger was an end of a push may have a remainder.
3. With `expect_delivery`, the latest generation sums to zero, so every loss was noticed and reset.
4. The worker never publishes a round below one that it has published since the damage, or that a
   peer has reported to it over a two-way link. A fall below a round of which no peer had told it is
   an exemption, and is listed.

So promise 3 holds after disk damage only if a peer that the worker hears before it publishes has
seen its last round, or is itself within the lead bound of it and the loss is noticed at once.
Statement 3 assumes that some worker with an intact disk exchanged mass with the lost ledger and
regains contact. The checker assumes that no history file is missing and that peers do not lie.

## What it found

400 simulated runs with random fault mixes showed no violation of safety. I expected disk faults
alone to break promise 3, and they did not. It took a second fault at the same instant. These counts
are from 1,020 simulated runs aimed at that, on commits 64fe089 to 2a034d6:

| Faults | Result | Runs |
|---|---|---|
| Empty disk; the only reachable peer missed the last 30 rounds | The round falls (63 after 80). The worker joins without a majority | 13 of 13 |
| The same, and the old round is reported later | One process publishes 194, 203, 194. Gossip raises the row's round but not `progress.round` | 5 of 13 |
| Old disk; all others restart | The round falls (76 after 84). Heartbeats are not durable, so nothing contradicts the disk in time | 7 of 81 |
| Old disk near the end; others restart; only an applied push is lost | Never noticed: no reset, the offline audit fails, the online audit says "passed". Only a later push on that link would tell the receiver | 3 of 212 |

On real processes, `train` stopped the workers as soon as all had finished, and two durable pushes to
a worker that had just restarted were never applied (1 of 3 runs with 6 workers). The model was not
affected, and the audit counted them as in flight.

## Real processes

`python benchmarks/process_chaos.py DIRECTORY --seed N`: 100 workers on 16 cores, 20 of them
outbound-only, 2,000 rounds; 1,000 SIGKILLs at random times and one of all workers; 20 pauses; three
partitions, two of them one-way; 2% of messages lost, 1% duplicated, 1% reordered, 0.2% cut in
mid-frame. Measured at commit 66bbded with uncommitted work of others in the tree.

| Seed | Starts | Pushes, all settled | Refunds | Violations | Audit error | Resets | Loss against fault-free | Seconds, faulty / fault-free |
|---|---|---|---|---|---|---|---|---|
| 0 | 1,177 | 86,808 | 142 | 0 | 0 | 0 | +0.024% | 70 / 44 |
| 1 | 1,167 | 85,788 | 152 | 0 | 0 | 0 | +0.007% | 68 / 35 |
| 2 | 1,184 | 88,397 | 162 | 0 | 0 | 0 | +0.009% | 78 / 47 |

`gradmesh status` never failed and no round in it fell; its slowest call took 6 s on the saturated
cores. An earlier run also passed, with one reset for a worker that was partitioned and then killed
repeatedly. I do not count it: it had only 1,091 starts, because a repeated kill often hit the same
dying process and was counted twice. The benchmark now counts distinct processes.
