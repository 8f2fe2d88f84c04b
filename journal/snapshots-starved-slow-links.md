# Snapshots starved a worker behind a slow link

**Found by** an independent test of the core, on real processes. A worker whose link needed 3.5 s for a push ended with weight 0, and was named. After one restart, 1.8 s sufficed.

**Cause.** Since [the optimizer's state is replicated](failovers-underweighted-rare-keys.md), a dense model's snapshot has the size of up to 9 pushes, and 18 during an absence.

- Every snapshot had the state, although its receiver often had the same one.
- Up to four snapshots were queued on a link, each obsolete on its arrival. Together they outlasted the leader's longest wait.
- A restarted worker got the term's certificate with its snapshot, and counted as disconnected until then.
- Idle versions count toward a term's length, so a handover fell into that transfer, and the new leader did not wait.

**Fix.** A snapshot omits the state if it names a version of the receiver that has it. It is not sent while the receiver reports a transfer, or before the certificate
has arrived. A leader that waits for a transfer postpones its handover. Undoing the replication would have restored a silently wrong model.

**Open.** The fix is partial. On real processes without a fault, an independent test found that 2.1 s for a push now suffices, but 2.6 and 3.5 s failed in seven of seven runs.
One other run at 3.5 s passed. The state of every 16th version and the queued steps still outlast the longest wait. The simulated link has no packet loss, and fails from 4.5 s.

A worker that restarts in mid-job is not awaited until its first push, and a handover during that transfer starts a second one. In a simulated job of
0.2 s rounds, 1.4 s for a push is now fast enough, and 1.8 s is not. Sending the state only to possible leaders would need a way for co-signers to request it.

**Tests:** `tests/protocol/test_slow_snapshots.py`.
