# The store, and what a start may trust

## Problem
A start could not tell a new worker, an intact disk and a restored backup apart. So every restart
counted as a possible backup, which stalled a bare quorum, and an empty directory with a read-only
kit counted as new, which could restart a job at round 0. Both had strict xfails. A commit also took
two syncs, on the critical path of every round.

## One sync a commit
Median time of a commit of 8 kB or 1 MB, three runs of 300 or 60 commits, on ext4 on a virtual disk
that other jobs were using. It then allowed one sync in 4 ms. Later, a sync took 0.2 to 1.7 ms.

| Variant | Time |
|---|---|
| Overwrite in place, sync, header, sync (the old log) | 7.99 ms |
| Append, sync, header, sync | 7.99 ms |
| Append, sync, header without a sync (chosen) | 4.00 ms |
| Append, sync, no header | 4.00 ms |
| Overwrite preallocated space, one sync | 4.00 ms |

I expected appends to cost more than overwrites, because they change the file's size, and planned to
recycle segments. This disk showed no difference, though its rate limit could hide one. Without
recycling, a reader can hold deleted segments open, so it never has to chase a fast writer.

The second sync made damage to the last record distinguishable from a torn tail after a power loss.
That no longer decides anything: every start after a power loss is unverified. The cost is that
damage to exactly that record, together with a power loss, is reported only if the peers' logs show
the lost vote.

The first reader filtered its listing by `exists()`. If the writer discarded a segment between the
two calls, the result was empty and looked stable. The test with a concurrent writer found it.

## The commit counter
| Option | Outcome |
|---|---|
| A count of commits | A backup of another history can have the same count |
| Write the counter before the sync | A kill between the two makes an intact log look old |
| Write the last record's chained checksum after the sync, before the commit returns (chosen) | The log may be one record ahead, but nobody has acted on that record |

A start that finds the log one record ahead moves the counter at once. Otherwise it could act on
that record, be killed, and a backup without it would pass. tests/storage/test_counter.py checks
every backup against every used record under random crashes.

Two cases remain undecidable. A directory that a moved worker left on a machine that has not
rebooted matches that machine's counter. And a fresh copy of a kit has `first-start`.

## Rounds in `status`
`status` took the highest round of all views and of its own record, which needed a writable
directory and differed between kits. Views alone cannot be monotonic: a cut-off worker believes for
a liveness timeout that the others train at its round, and even a quorum can know one round less
than a dead leader did. So `status` asks every worker with an address for its own round, and reports
null otherwise. Only workers without an address are read from the others' logs.

An independent check then saw such a worker's round fall from 58 to 57, when the only leader that knew the newest vote was killed. No function of a changing set of answers is monotonic.
So the kit again records the highest round, for those workers alone, and a read-only kit reports null for them.
