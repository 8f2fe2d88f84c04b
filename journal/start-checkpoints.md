# Resuming three log formats on the replicated log

## The problem

The new core has no versions, tallies or savepoints, and must know no earlier release. Users have gossip logs (0.1.0 to 0.3.0)
and tree logs (0.4.0, 0.5.0), in which the workers hold different rounds. journal/migration.md has the earlier conversion, whose
first start trusted any one worker's model.

## Trusting another worker's conversion

Each worker converts its own log to a checkpoint whose entry index orders the old versions, and the core spreads the highest.

| Option | Result |
|---|---|
| Accept any start checkpoint | One member chooses the model, also of a new job's empty disks |
| Attach the old header, and check the model's digest | The ledger and the optimizer's state stay forgeable |
| **Attach the whole old version. The receiver checks its signatures, converts it again and compares the bytes** | Chosen. That checkpoint is 200 MB instead of 120 MB for 10 million parameters with Adam |

So the conversion must give equal bits everywhere. That ruled out the estimator of 0.5.0 for the tallies of 0.4.0, which used `exp`
and `log`. Its replacement counts a worker's earlier missed steps as the first ones, which is a looser bound.

The reader must also replay every tally bit for bit, since the old digest covers it. I recorded the commits of 0.5.0 in 19 fuzzer
seeds and 28 of its simulated tests, with every kind of delta: all 12,959 versions had their digests.

One run each, on a busy machine: the conversion took 0.07 s for 4 parameters, and 1.9 s and 483 MB for 10 million, from a 302 MB segment.

## Gossip models have no signature

A median needs all models in one place, and the first message that could carry them needs the log to have started.
Sending them as the first round's gradients would need a second kind of round. So each worker compares the offered model with its own.

I guessed that honest models differ by a few percent, and planned that all members must agree. The stored jobs refuted both.
These are distances from one worker's model, relative to the own norm:

| Job | Distance |
|---|---|
| Fraud model, module with buffers, PyTorch loop (0.3.0) | 0.02 to 0.05 |
| Weight test, 20 workers (0.3.0) | Up to 0.04, and 1.15 for the quarantined worker |
| The same under 0.1.0 | Up to 0.42, and 1.30 |
| Weight test, 64 steps a round, measured from a removed worker | 0.47 to 1.16 |

With every vote required, the quarantined worker's refusal would stall the job. So a gossip log counts as trusted, and a quorum
starts after the start timeout, as it did under those releases. The tolerance is 0.5. That is a weak bound: an attacker can still move
the start by half of the norm, and only the repeated last third works against that. A defended job whose honest models differ by more waits for the operator.

## Repairs

Savepoints and best models become certified checkpoints of the new ledger. In the stored job of 0.5.0 with a pending rollback,
the new core returned to the savepoint and repeated 272 rounds, exactly the absence. Release 0.4.0 has no savepoint, so its absences
are repaid by an extension. Simulated, at round 240 of 400: 4 missed rounds cost none, and 24 cost 20. Release 0.5.0 trained such a job again.

The initial model is no checkpoint of a migrated job, because it can differ in its last bits between machines. So a removal before the upgrade cannot be erased.

## Old files

They stay under their names. If both releases have trained, the higher round wins. Preferring the later write would let an
accidental start of the old release discard everything since the upgrade. For the same reason, a worker gives up a start checkpoint
that conflicts with the others' log only when that log has reached its round.

The core took a term-0 base for membership version 0, and would have waited for every worker that had ever been a member. The log now has the base's version.
