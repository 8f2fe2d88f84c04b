# A control plane that tolerates lying members

Up to `f` members, 5% rounded down, may run changed code. Below 20 members `f` is 0, and a peer's
word suffices. All figures are from the simulator unless stated otherwise.

## The problem

Every control field was believed. `testing/liars.py` has one core for each lie, and
`python -m gradmesh.testing.liar_trials 20` runs a 400-round weight test with each. The liars are
all in one of two sites. An honest run takes 4.3 to 4.6 simulated seconds. "Weights" is the largest
error of an honest weight, and "clock" is how far a position ran ahead of the computed rounds.
Each cell is one run with seed 0.

| Liar | Before, 20 workers | After, 20 | Before, 100 | After, 100 |
|---|---|---|---|---|
| ClockForger | clock +355 | +0 | +354, unfinished | +0 |
| GradualClockForger | clock +213 | +2 | +266 | +12 |
| VersionForger | unfinished | 4.32 s | not run | 4.51 s |
| IncarnationForger | unfinished, ledgers abandoned | no reset | not run | no reset |
| AgeForger | no harm | no harm | not run | no harm |
| RunawayLiar | clock +353 | +0 | +351 | +0 |
| EarlyFinisher | ended after 0.66 s | 4.30 s | after 0.70 s | 4.36 s |
| NeverConverger | unfinished | 5.44 s* | not run | 5.27 s |
| ModelWithholder | unfinished | 5.18 s | not run | 5.25 s |
| ReplacementPoisoner | model value 100 | 0.33* | 100 | 0.37* |
| GenerationLiar | 335 resets, weights 40% | weights 0.35%* | 368 resets, 56% | **20%; 94%** with quarantine |
| GenerationJumper | generation 2^31 - 1 | ignored | not run | ignored |
| SnapshotJumper | 1 snapshot of 8 | 8 | 1 | 8 |
| AbsenceFeigner | 22 resets, weights 17% | 4 resets, 0.67% | 22 resets, 36% | **13 resets, 9.5%** |
| DiskLossFeigner | weights 57% | 0.13%* | 32% | **16%** |
| StaleStateAccuser | unfinished, 374 resets | no reset, 5.75 s | not run | no reset, 5.29 s |
| RefusalForger | 59 history violations | 0 | 169 | liars identified, weights 0.01% |
| RelayFlooder | 6 snapshots of 8 | 8 | not run | 8 |
| AuditLiar | 43 resets, weights 30% | no reset | not run | no reset |
| AuditForger | not run | nobody accused* | not run | not run |

"Before" is commit dcfed86. Figures marked * include the influence limits and quarantine, and the
others are from this work alone. The bold figures are misses; see "What remains open".

## Gossip rows

Ed25519 takes 49 us to sign and 160 us to verify on the development machine, and the budget is 50 us
in a 1 ms round. These options were rejected by that arithmetic, without being built:

- Verify every changed row: about 100 verifications a round at 100 workers.
- Verify each row once in half a liveness timeout: 20 cores for 1,000 processes on one machine.
- Verify every change of phase or start on receipt: `n` verifications for each worker and phase.
- Hash chains for positions: one hash call for each changed row is already over the budget.
- Take the median of the direct neighbors' clocks: two of four neighbors are liars too often.

Tables store rows unverified, and **verify on use**: the rows behind a view that moves faster or
slower than the worker's own commits, the row of a worker that is blamed, replaced or silent, a
sample before a reset, the end and the exit, and one random row a tick. A worker also notices a
copy of its own row that it did not write. One invalid signature starts strict mode for eight
timeouts. It spreads with the tables, drops forged rows, and verifies up to 2,000 rows a second.
A forged row from a peer that claims strict mode is proof against that peer.

A worker signs its row every fourth round or every 4 ms, whichever comes first. Clients see the
row's round. At first the launcher still showed the log's round, and the history checker reported
rounds that fell by one on real processes.

Honest cost for each worker and 1 ms round, commit 2d256a5 against dcfed86, 64 parameters:

| Workers | Signatures | Verifications | Ed25519 time, computed | Bytes sent | Simulator CPU, two runs each |
|---|---|---|---|---|---|
| 8 | 0.257 | 0.0085 | 14 us | 2.3 to 3.9 kB | 307, 355 to 347, 361 us |
| 100 | 0.257 | 0.0025 | 13 us | 18 to 37 kB | 431, 398 to 467, 382 us |
| 300 | 0.251 | 0.0010 | 12 us | 23 to 47 kB | 646, 501 to 516, 635 us |

The machine was heavily loaded, so the CPU column resolves nothing below about 25%. The TLS cost of
the extra bytes was not measured. With strict mode forced on, a 1 ms round takes 1.04 ms at 20
workers and 3.8 ms at 100, because the clock lags; verification adds up to a third of a core.

Three unsigned values needed another form. A fork, or a round that fell, travels as the pair of
signed rows that shows it (`contradictions.py`). An incarnation that only a ledger remembers travels
in a notice. An age stays unsigned, but a newer row counts as at most half a timeout old.

## Claims about a worker's own past

A false receipt, sequence number or incarnation made a worker abandon its ledger. Signing each push
would cost the whole budget. But only the author has to check such a claim, so a keyed hash is
enough (`tags.py`), and its key derives from the certificate key, which survives the disk.

## Values that only grow

A generation, a snapshot index, a superseding `model_round` and `is_final` need `f + 1` verified
rows. The next generation also passes with its proposer's signature, under a back-off for each
proposer. Two findings from the trials:

- Resets after the last round looked harmless and were unlimited. They hit workers that were still
  in their last round: weights were off by 8.4%, and by 0.70% once such resets waited for them.
- A feigned disk loss left its remainder for a whole back-off. Suspending the exchange of mass with
  a worker until its next reset would be allowed, with the change above, took 27% to 1.6%.

## Replacement models

The median of the first three models failed at 100 workers (a model value of 90), because the liars
were in the returning site. The sources are now up to seven peers chosen at random. All 27 adoptions
in a rerun were clean. The fuzzer then found that a site that cannot pull adopted pushed models that
had gone stale during the wait for more sources (seed 69), so those are now refreshed.

## What remains open

- The reset back-off is for each worker, so `f` liars get `f` times the resets, and any liar can
  place one reset just before the end. Five liars fail the weight test at 100 workers. With three
  liars among 60, the error was 6.9%, after a reset in round 378 of 400. The run with 94% was not
  diagnosed, and is worse than the 56% before. A back-off
  for the whole cluster would also delay repairs after real losses and quarantines, and was not built
  at first. [audit-evidence.md](audit-evidence.md) has the one that closed this.
- Liars can give workers different proposers for one generation, and then move up to `f` honest
  workers into the next one early. Those exchange no mass until the others' back-off ends.
- A liar can keep the cluster in strict mode without leaving proof.
- A replacement is wrong if liars are most of its sources: rarely by chance (three sources for a
  model above 128 MiB), or when no honest source answers within two timeouts.
- Liars count as live, so both sides of a nearly even partition can believe in their majority.
- Sixteen or more liars can use up one honest worker's quota of relayed answers.
- Floods of valid messages and of requests for models are not limited.
