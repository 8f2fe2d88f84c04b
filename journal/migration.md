# Resuming gossip jobs on trees

## The problem

Releases up to 0.3.0 left signed manifests, and on each worker a log with a different model, a different round and only
that worker's data position. Trees need one version that a quorum holds, and from 20 workers on, co-signers must recompute
the first step from the same parent. In a deployment, nobody has more than one disk, and no worker has the authority's key.

## Where the conversion happens

| Option | Why not |
|---|---|
| A `migrate` command that signs new kits | The operator must send 900 kits again, and may have lost the key |
| Rewrite each directory at its first use | `status` and `export` would write, and a rewrite of several files needs its own crash protocol |
| **Convert in memory at every read** | Chosen. The old readers stay in the code: about 300 lines |

The manifest is converted after its signature is checked, by a function of its content alone, so all workers agree. The only
write is the checkpoint that every process begins with, which was already atomic. A test cuts the power at each of its disk
operations. The worker first copies the log, because the newest model soon replaces its own.

## Agreeing on one model

| Option | Why not |
|---|---|
| Each worker's model is its version 0, as with initial models | The first leader's model wins, also if its disk is empty or it died in round 10. Co-signers have other parents |
| Average the models in a special first round | A second kind of round in the contributor, the clip and the co-signers. Stale and empty workers need weights |
| **A stored model is a version of term 0** | Chosen |

Nobody leads term 0, because a process never leads the term that it starts in. With the last round that had a majority as
the version's number, the existing rule, that a new leader continues from the newest version of its quorum, does everything.
The core needed one condition, which skips the signature check. Co-signing was written later, and worked without a change.

The price is trust: in a migrated job, until the first signed version, one member can choose the starting model. A rule that
takes the median round would need evidence that gossip never signed. The upgrade steps therefore begin with revocation.

A finished worker has a final certificate without signatures. I first planned to make its model a proposal, which a quorum
would certify. But then a finished worker that is started alone waits for ever, and a `MeshOptimizer` must return its
model on any later start. An unsigned certificate would let an attacker end any worker that has lost its disk, at any time
in the job. So a defended worker accepts one only if it had a gossip log itself, and has no signed version yet.

Data positions needed no message. A worker's first total skips from the tally's position to its own, as after a non-finite
gradient. Its old round is a floor in its checkpoint. I had relied on the header taking the highest round of all entries,
until that became the (f+1)-th highest.

## Settings

Release 0.3.0 trained four workers on 400,000 generated rows, and was stopped. Cells are the final held-out loss after
resuming on trees, relative to 0.3.0 finishing the same run. Each is one run. The last two columns use SOAP.

| Job | Stopped at | SOAP defaults | Stored Adam settings | No repeat of the schedule | No split of rounds |
|---|---|---|---|---|---|
| Logistic, 2,000 rounds | 204 | -0.06% | -0.01% | -0.06% | |
| | 1,803 | +0.01% | -0.03% | +0.04% | |
| MLP, 2,000 rounds | 214 | -0.21% | -0.02% | -0.20% | |
| | 1,802 | -0.05% | -0.06% | +0.02% | |
| MLP of 256 and 128 units, 1,000 rounds | 103 | -0.20% | -0.14% | | |
| | 903 | -0.06% | -0.08% | | |
| MLP, 40 rounds of 100 steps | 5 | -0.55% | -0.50% | -0.52% | +0.43% |
| | 38 | -0.30% | -0.29% | +1.31% | +0.07% |

**Old defaults give way to the present ones.** The loss gains at most 0.2%, and a manifest does not show whether the user wrote
`optimizer = "adam"`, so for an hour I kept the stored settings. That was wrong. On a machine with three times more busy
processes than cores, two resumed weight tests of 20 workers ended with one weight 2.2% and 2.3% off, and named nobody. Workers had
missed single rounds, and the tally assumes that the model forgets those faster than Adam does under the quadratic decay.
In a lockstep model of the root, a worker misses 2% of the rounds before the last part, and nothing is repeated. This part of the
weights then ends more than 2% off:

| Rounds | Stored defaults | With the linear schedule | Present defaults |
|---|---|---|---|
| 300 | 44% | 20% | 1.7% |
| 800 | 46% | 21% | 12% |
| 2,000 | 43% | 1.1% | 0.1% |

Simulated kills and message loss did not reproduce it. What remains with the present defaults comes from the
inversion of the smoothing, which then multiplied an absence by ten. Without it, that column is 0, so commit `c81575e` skips it in such rounds.

**The last third is repeated,** although it gains almost no loss. The imported tally can only assume equal weights. In the weight
test, one of four workers was killed at 10% and the job stopped at 97%. Without the repeat, that worker ended with 0.80 of its
weight in 300 rounds and 0.21 in 2,000, while the audit passed. With it, all weights were within 0.002%.

**Long rounds are split,** which gains 0.4% to 1%. The example loop of 0.3.0 has `T_max=200` in its code, and a cosine
schedule would oscillate in a longer job. Hence `training.scheduler_rounds`. A large model's automatic steps are in no manifest,
nor is its size, so 64 are assumed where the job had refinement rounds or under 100 rounds. A large model of 0.1.0 or 0.2.0
with more rounds than that continues with two minibatches a round.

## The clip without its statistics

The clip's radius comes from statistics that an old manifest has only in part. I first kept the members as they were, which
was the worst option. These are simulated runs of the MLP on 20 workers, one seed, at commit `51195b4`, with a manifest that
has only what 0.3.0 stored. The attacker holds the fraud hotspot.

| Manifest | Lowest honest weight with tiny shards | Loss with gradients times 10 | Inner-product attack | Newton offset |
|---|---|---|---|---|
| As stored | 0.96 | +9.8% | +2,528% | +37% |
| Allowance 1 where the label deviation is known | 0.96 | +1.4% | +8.7% | +9.1% |
| That, and tensor profiles from the worker's model | 0.77 | +1.0% | +9.8% | +4.2% |
| That allowance, and a noise factor from the row count | 1.00 | +1.3% | +8.9% | +9.4% |
| **All three** | 1.00 | +1.0% | +10.0% | +4.2% |
| A new manifest | 1.00 | +1.0% | +10.3% | +4.4% |

Release 0.1.0 stored no label deviation, so its hotspots keep their allowances. As stored, its honest runs lost at most 0.2%,
but an attacker on the hotspot cost up to 99%.

## Comparing a job file with its run

`train` compared all resolved values, so every changed default refused every stored run, and two exceptions had already been
added. Now the run records the file's own keys, and only keys that are or were set count. For an old run, those are the keys
whose values differ from the defaults of 0.3.0.

## Found on the way

Writing the archive with the real release showed that its documented `influence.allowances = { 7 = 5.0 }` was always refused.
