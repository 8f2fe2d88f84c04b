# Snapshots starved a worker behind a slow link

**Found by** an independent test of the core, on real processes. A worker whose link needed 3.5 s for a push ended with weight 0, and was named. After one restart, 1.8 s sufficed.

**Cause.** Since [the optimizer's state is replicated](failovers-underweighted-rare-keys.md), a dense model's snapshot has the size of up to 9 pushes, and 18 during an absence.

- Every snapshot had the state, although its receiver often had the same one.
- Up to four snapshots were queued on a link, each obsolete on its arrival. Together they outlasted the leader's longest wait.
- A restarted worker got the term's certificate with its snapshot, and counted as disconnected until then.
- Idle versions count toward a term's length, so a handover fell into that transfer, and the new leader did not wait.

**Fix.** A snapshot omits the state if it names a version of the receiver that has it. It is not sent while the receiver reports a transfer, or before the certificate
has arrived. A leader that waits for a transfer postpones its handover. Undoing the replication would have restored a silently wrong model.

That sufficed only up to 2.1 s for a push. [The limit on a wait](wait-limit-ignored-transfers.md) was the remaining cause.

**Tests:** `tests/protocol/test_slow_snapshots.py`.
