# One log of gradient sums

## Problem

In 0.5.0 only the roots ran the optimizer, and workers pulled steps. The optimizer's state had to be handed over, replicated and saved beside
savepoints, and was still lost in some failovers. A user's PyTorch loop was emulated at the roots. Thirteen of the 58 known issues had that one cause,
and fixing them one at a time had added a mechanism for each.

## Design

The roots certify only the sum. Every worker applies it. The rest follows from treating the job as a replicated state machine.

| Question | Choice | Rejected, by reasoning and not by measurement |
|---|---|---|
| When does a worker apply an entry? | When it is certified. The next round's pushes are the votes that commit it | After the commit: a second trip through the tree in every round. The price of the choice is a checkpoint load when a failover replaces an entry |
| How does a new leader find the newest entry? | It pulls from any child with a newer head, and then needs a quorum of votes for exactly its head | Raft's "at most as new" rule. It saves a transfer, but needs a second kind of vote, and lets a worker that has not caught up count |
| How does a worker drop an uncommitted entry? | Only for a chain of certified headers that ends in a newer one | On the parent's word: one attacker could then take a committed entry from a worker |
| Push and pull trees | One tree, so a push and the next entry acknowledge each other | Two trees, as before. They spread the load only if pushes and pulls overlap in time |
| A worker pushes through two parents | The leader logs a no-op, and all push again | The exclusion masks of 0.5.0, which were a protocol of their own. The no-op costs one round, rarely |
| Lost messages | Roles offer what the peer should have under a key. A loss clears the key | A queue of unacknowledged messages, which retains vectors for dead peers |
| Does the ledger need the learner? | No. Workers report their rate, so `status`, `audit` and a worker without rows fold the log alone | Asking the optimizer for future rates, which needed the user's scheduler at every root |

## Trust after a start

One rule replaces the table of tolerated absences: the members that are absent or unverified must not be able to form a quorum.

An empty directory cannot show whether a worker is new or has lost its disk. Three ways to make the first start explicit were considered:

- **Always wait for all members or a waiver.** Safe, but a job with one late machine no longer starts, which the manual promises.
- **A flag on `gradmesh worker`.** The same break for existing scripts, and the flag ends up in the systemd unit, where it is wrong after a disk loss.
- **A file in the kit that the first start deletes.** Chosen at first, and replaced since ([first-start.md](first-start.md)). A read-only kit fails safe. What remained: a quorum of machines that are replaced
  and get untouched copies of their kits, while every worker with the log is absent. Those workers refuse the new log when they return.

## Wrong guesses

- The first version let every neighbor send entries to a worker without a path. In a simulation, a returning worker downloaded the log 14 times.
  It now pulls from one neighbor.
- Co-signers were to need a direct connection to the leader, to delete the tunnels. With one dial between two sites, no term then has enough co-signers.
  Proposals now follow the subtree masks down the tree, in 35 lines, and need no signed envelopes.
- View changes were forwarded one by one. The first election of 200 simulated workers sent 22,000 packets. They now travel in batches.
- An unsigned mask of finished workers looked harmless. One attacker could end everybody's wait for an absent worker. Absent workers now sign.
- Counting an unverified vote as soon as one entry lists its incarnation is unsafe. The votes in that entry can predate a later term that the worker had
  joined before it lost its disk. The entry must be committed.
