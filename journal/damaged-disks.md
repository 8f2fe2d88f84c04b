# Damaged disks that coincide with a second fault

## The problem

A worker cannot tell an old disk from an ordinary restart unless a peer tells it, and all that peers
knew about it was in their volatile heartbeat tables. The history checker
([history-checker.md](history-checker.md)) found five consequences. All still occurred after the
control plane was rewritten. These are simulated runs with 3 to 10 workers, the same 840 seeds before
and after:

| Faults | Finding | Before | After |
|---|---|---|---|
| Mostly late rollback, alone or with restarts or a second rollback | Never noticed, the offline audit fails | 7 of 251 | 0 |
| The same | The round falls | 18 of 251 | 0 |
| Rollback in mid-run, with restarts or a second rollback | The round falls | 12 of 155 | 0 |
| Empty disk, and the only reachable peer is stale | The round falls | 13 of 13 | 0 |
| The same, and the old round is reported later | It falls again in one process | 1 of 13 | 0 |
| Old disk, and the only reachable peer is stale | The round falls | 23 of 24 | 8 |

The fifth was that `train` stopped the workers while durable pushes were unapplied. I measured the
changes together, not one by one, and the influence limits landed between the two measurements. Each
finding has a test that fails on the code just before these changes.

## Noticing every rollback of a transfer

| Option | Why not, or why |
|---|---|
| Log the peers' signed heartbeats | A heartbeat may be three rounds behind a push, and an acknowledgement has none, so the last transfer stays uncovered |
| Put the settled sequence number in every request, and contact each link once | A sender whose backup predates the link does not know whom to contact, and the receiver may not dial it |
| Wait for the audit of the last snapshot | It misses a push applied after that snapshot, and it names no worker |
| Each end of a link logs the peer's commit stamp (chosen) | Needs no signature and no message unless a rollback happened |

I built only the last. A push or a receipt carries its writer's start nonce, commit index and tag. A
heartbeat already says at which commit its start began. If another start began at or below a logged
stamp, the peer floods the stamp as a notice, so dial rules and broken links do not matter. The
worker checks its own tag and takes a new incarnation, which causes the reset. Messages grew by 2.4%
with 5 workers and 5 parameters; the cost does not depend on the model's size.

A verdict of "passed" is now reported as "incomplete" if it is from an earlier generation, if a
reset is due, if a stamp is contradicted, or if the worker has finished and the verdict is not for
the last snapshot.

A finished worker stays, and `train` waits, while it has a pending push, a contradicted stamp, a
linked peer that it has not heard of, or a reset due. Both waits have the existing timeouts. Workers
report the set of peers, because a flag that ignores dead peers is wrong for a peer that returns and
finishes between two reports.

## Keeping the round from falling

Rules 2 and 3 were later replaced; see [Several disks at once](#several-disks-at-once).

1. Every restart publishes at least the leading peer's position plus `lead_rounds`, which no earlier
   start can have exceeded. Applying this only to unconfirmed disks is not enough, because the
   confirming heartbeat may be as old as the backup. The cost: after a restart the published round
   is up to `lead_rounds` (10 with 5 workers) ahead of the leader, until the position reaches it.
2. A worker that knows it lost its disk waits for half of the members besides itself. After the start
   timeout, a majority that includes itself suffices.
3. Any other restart waits only if it sees no majority, and at most for the start timeout. A job
   with a whole-cluster restart takes 4.25 simulated seconds, both before and after.
4. If a peer reports a higher round later, the worker shows no round until its log has that one.

## The remaining assumptions

**Rounds.** Section 3 of docs/guarantees.md lists the cases, and the last section here argues them.

**Mass.** A lost transfer is noticed if the other end keeps its disk and sees one heartbeat of the
start that recovered the old copy, while both are running. If the worker commits past the stamp and
restarts again before that, only the next push on the link or the next audit snapshot shows the loss.

## What I did not expect

The new fuzz seeds (from 1,000,000) failed on weights in 4 of 40 runs, by 6% to 16%. A worker that
rejoined in the last rounds took local steps with an empty ledger, and nothing followed to undo them.
It now skips the rest of the training if its published round is already the last: 0 of 40, and a
scripted case went from 23% to under 2%.

A reset shortly before the end still biases the weights, as it did before. With 5 workers, 400 rounds
and a constant learning rate, the error is 2.2%, 10.9%, 12.9% and 0.0% for a disk lost 80, 40, 20 and
8 rounds before the end. Repairing that needs extra rounds after a late reset.

My first tests of the rollbacks passed without the fix, because a pending push in the backup or any
later push on the link reveals the loss. The tests now restrict which links carry pushes.

## Several disks at once

Of the first 10,000 fuzz seeds, 9 failed on a falling round and 1 on the final audit. I expected the
9 to be groups of empty disks that confirm each other. In the three that I traced, the reported
violation had another cause: a worker that learned of its loss withdrew its commit, but its heartbeat
row kept the low round until the next commit. The row is now signed again at once, without a round.
That hid the larger problem, because the fuzzer exempted every run with two damaged disks. A new
generator (seeds from 3,000,000) damages a random subset of the disks at one instant, during outages.
A round fell in 57 of its first 276 runs.

In the audit failure (seed 7646), a worker's disk was rolled back and the worker never ran again. The
verdict "failed" is right. But its peers had logged the stamp of a later commit, so the audit now names
the worker instead of reporting a remainder with no known cause.

### The changes

Simulated, on the 56 of those 57 runs that have fewer than 20 workers. These are the runs that I
developed on. Each row below the second removes one change from the final code.

| Code | Runs with a fall | Falls |
|---|---|---|
| Before | 56 | 151 |
| All changes | 25 | 56 |
| A corrupt log counts as an empty disk | 47 | 129 |
| A start ignores the peers' rounds, and reads only their positions | 41 | 84 |
| Peers that have not joined count as witnesses | 31 | 65 |
| Empty disks in a minority start after the start timeout | 28 | 63 |
| Heartbeats from before the start count | 25 | 56 |
| No wait for a minority with which the worker may have run ahead | 25 | 56 |

The last two gain nothing on these seeds. Each has a scripted case in
`tests/protocol/test_damaged_disks.py` that fails on the earlier code. On 276 unseen seeds, 30 runs
have a fall, and none has a violation or a fall that the monitor below finds avoidable.

Four smaller changes came from reading the code or from single seeds:

- Two first incarnations are ordered at random, so half of the empty disks ignored a peer that
  remembered the earlier one. Any other incarnation now counts until the worker has joined.
- `recent_model_round` ignored the top 10% of the live workers, so ten empty disks outvoted the only
  surviving model. Workers without a trained model no longer count toward that 10%.
- A lost round near the end made a worker skip the remaining training, even with the initial model.
  That now needs a model from the last rounds.
- A peer that was never heard counted as usable, so nobody probed it. After a cold restart with dead
  members, two groups stayed apart past the start timeout (seed 3000508).

### The round of a corrupt log

| Option | Why not, or why |
|---|---|
| The valid prefix | It is a floor, and promise 3 needs a ceiling. In simulated runs it was often 40 or more rounds behind |
| Skip the damaged record and verify the later ones | Fails if a length is damaged, which is the rule for a whole sector of small records |
| The round in both segment headers (chosen) | Damage to the records leaves a header, and damage to a header leaves the records. It uses padding, so the format version is unchanged |

I built only the last. The header is written after each sync, so a power loss leaves it one commit
behind. A commit that skips rounds writes it before the sync as well, which keeps the error at 1. If one
fault destroys the live header and its first record, the other header gives the round at the last
checkpoint. The valid prefix supplies the model and the position, and the ledger is dropped. Both are
read from the `.corrupt` files whenever the log is empty, so a crash during recovery loses nothing.

Peers take such a round without a margin, and only on an empty disk or a cold restart. A margin would
add `lead_rounds` at every restart, and a routine restart would inherit the round of any minority that
ran ahead.

### What remains, and why

In each case, two executions give the worker the same disk and the same messages. In one of them it
must publish, and in the other that round is lower than a lost one.

| The execution with the loss | The execution in which it must publish |
|---|---|
| Every worker that kept up has an empty or old disk, or was added after the membership that the others recover | A first start, or a restart of all workers at the time of the copies |
| The workers that kept up are unreachable for the start timeout | They are gone for good, and the job must end |
| They are unreachable, and a majority with a stale witness answers | A restart while some members are dead |
| An empty disk that nobody remembers, in the first `lead_rounds` | A first start |

The third is a choice. Waiting for the start timeout would shrink it to the second, at the cost of 20 s
for every restart in a cluster with one dead member. A worker that knows of its loss does wait, unless
half of the members are witnesses and the missing ones went silent before it did. I considered training
without publishing a round until all members are heard, and rejected it: with one dead member,
`status` would never show that worker's round again.

### Judging a fall

`testing/witnesses.py` reads the simulator's disks and links at the instant of each fall. The fall is a
violation if the worker's log was only corrupt, if it had a working path to a witness for a liveness
timeout, or if it published before the start timeout with no joined peer in a reachable half of the
members. The earlier rule, based on the fault plan, still applies as well. My first version raised false
alarms, because it counted as witnesses the empty disks of a job in its first rounds, and workers that had
lost their own round and trained up to it again. It flags 24 and 8 of the 56 runs without the first two
changes in the table. It accepts the falls that the next two prevent, so only scripted tests hold those.
