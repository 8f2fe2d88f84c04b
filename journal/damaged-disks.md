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

**Rounds.** Let the witnesses be the workers that, when the disk was damaged, were at most
`lead_rounds` behind the damaged worker's published round. The round does not fall if the worker
gets the heartbeat of one witness with an intact disk before it publishes. That can fail when:

- the disk is old, nothing has contradicted it, and the worker sees only stale peers, which either
  make a majority with it or are all that it sees until the start timeout. The 8 runs above are of
  the first kind, with 3 or 4 workers. Excluding them would stall every restart in a cluster of 3
  with one dead worker;
- the disk is known to be lost, and only such a majority is reachable until the start timeout;
- the witnesses lost their disks too, or the worker had run ahead on the minority side of a partition
  and none of that side is heard;
- the disk is empty, no peer remembers the worker, and the job is within its first `lead_rounds`.

The fuzzer fails on a falling round unless the seed also has a second damaged disk, a membership
change, or an outage that begins before the damaged worker is back.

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
