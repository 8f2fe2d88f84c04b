# Fuzzing the replicated log

Everything below is simulated.

## Problem

The log of gradient sums had passed about 210 seeds, all with a model of under 50 values. Such a model never
takes the branches of a large one: one entry in a message, entries that are read from the disk, a checkpoint in
several stripes, or a vector that travels by digest. Three stored cases took 65 to 104 s of a core, and one test 306 s.

## How to reach the branches of large models

| Option | Result |
|---|---|
| A model of 2**20 values | Not run. Each of 10,000 to 500,000 events would copy or hash megabytes |
| A setting for each byte limit | Six more fields in the protocol that only tests would set |
| The fuzzer replaces the limits in its own process | Chosen. It found the first two bugs of the next table within 300 seeds |

Tables follow the weights in the model, and their gradient is noise, so the rules for weights stay as they were. I first
wanted the weights themselves in a table. But each worker's gradient `x - e_i` has every row, and a sparse
variant makes a weight depend on which neighbors are absent. The checker has its own decoder and checksum for tables. A checksum
cannot show an added row of zeros, which a lazy optimizer steps, so fingerprints also have a mask of the rows in use.

## What it found

| Seed | Symptom | The rule that was wrong |
|---|---|---|
| recovery 4100188 | A worker never caught up after a failover, and a small job waited for it | A diverged log was repaired from its committed index, with one batch for each head. If that batch was one entry that the peer had, its head stayed. Now batches continue to the fork |
| Half of all | The checker rejected every sum | A large record encodes the round's input in longer forms, and the checker hashed those bytes. It could not have checked a real large job |
| 720967 | No entry beside a hung disk | A worker that needed a checkpoint, and could not write it, still offered a path |
| 720121 | Three of five workers never finished | Finished workers did not vote, although a later term had replaced the entry that proved the end |
| 2000068 | A job required a worker that had voted | A push that reports duplicates kept the last vote of each worker, which was an abstention |
| 4000351 | A small job waited for a worker that had pushed | A sum with a worker's earlier vote displaced its later one from another parent |
| 2000040 | Honest workers were reported for invalid messages | A report of duplicates doubled on each pass through a transient cycle of parents, up to the limit of 4,096 votes |
| 4200046 | A small job waited for a worker that could send, but not receive | Only the child ended the relation, over a link that it had just given up |
| 721284 | A small job waited for a worker that had pushed | A report of duplicates kept the last current vote of each worker, which had no total |
| 4400035 | A worker never got the next entry | A delayed entry without its vector displaced the later one, and the worker requested a vector that its parent no longer retained |
| 720127 | An entry without its logged input | Two own entries with one index shared a record |

None of these lost data or gave a wrong model. The seeds with wrong weights are a class of their own: the worst, with 3.3 times the others' weight, came from a repayment that lasted until the last step.
The fuzzer saw that in 2 of 1,400 seeds, and the kill campaign on real processes in 4 of 4 jobs, because its model converges quickly and its kills count as churn.
Two findings were the checker's: a worker may push two computations of one
minibatch before it learns that the first was applied, and the simulator read a corrupted disk whose worker was down.

## Why the tests were slow

My guess was the simulator. A sampling profile is flat: `Node.poll` has 38%, and nothing else more than 17%.
An event costs 170 to 200 microseconds, and most events were gossip.

| Change | Its own gain |
|---|---|
| Gossip keeps no link alive. Before, each change of state did, so the links of a waiting job grew into a full mesh | With 40 of 100 members running: 48 links a worker after 6 s, now under 16. The slowest test: 306 s to 181 s |
| Paths, view changes and notices go to neighbors outside the tree in batches, at most 16 in a link timeout. A new term, a lost path and an own request go at once | Seven cases: 1,565,000 events to 982,000, and 308 s to 193 s |
| A change of the reachable workers alone is not sent on an unused link | With 40 of 100 members running: 51,353 events to 40,682 |
| A view change needs a quorum if `f > 0`, so that exactly `(n + f) / 2` members elect no leaders in vain | Rejected. The test with that tie took 110 s instead of 113 s, because the search for a leader costs as much |
| Gossip only on links that were needed in the latest tick | Rejected. It saved a third of the events of one job, but outdated paths formed cycles in another, which went from 441,000 events to 795,000. That showed the doubling reports |
| The current state in the answer to a probe, and the batch's otherwise | Rejected. The state alternated, and 8 of 8 failovers took too long |

The batches changed the phase of one failover, which showed that the leader waited for a disconnected worker for twice a round that the
failure itself had lengthened: 2.7 s at a liveness timeout of 2 s. The previous round now bounds that wait.

Probes for unacknowledged packets and their answers are still a quarter of the events. Their interval follows the round's time, and not the link's.

## Planted bugs

With `monkeypatch` disabled, all 36 tests of planted bugs fail and the 4 controls pass, so each test depends on its bug.

## The kill campaign

| Repayment | Jobs that passed | Worst unnamed weight |
|---|---|---|
| Until the last step | 0 of 4 | 1.59 |
| Bounded in the last part | 3 of 10 | 2.37 |
| None in the last steps | 4 of 6 | 1.10, beside two named workers of five |

Release 0.5.0 passed all 17 jobs within 0.11%, because it repeated every absence. No run had a violation in its history.
