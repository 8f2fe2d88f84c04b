# The commit log

## Problem

A worker commits once a round and sends nothing before that, so the sync is on the critical path.
A checkpoint must also cost one sync, disk use must be flat, and recovery must tell a torn tail
(drop it) from damage to a confirmed record (rejoin as a new incarnation). Confusing the two rolls
a worker back silently, and a push could then be applied twice.

## Layout

Two files are overwritten in turn. A checkpoint starts a segment in the older file, and commits
follow it. Nothing is created, renamed or deleted in steady state. The files are not preallocated:
each grows during its first segment after a start, and is overwritten in place from then on.

One writer, ext4 on a virtual disk, a machine with a load average of 20 to 25 on 32 cores. The
variants ran alternately, three times each, with a checkpoint every 50 records (every 2 at 80 MB).
Cells are the median latency of each run in ms, then the range of CPU ms for each commit.

| Variant | 4 KB | 100 KB | 80 MB |
|---|---|---|---|
| Append: the file is emptied before each checkpoint | 0.55, 0.46, 0.54; 0.22-0.29 | 3.98, 0.71, 0.71; 0.35-0.42 | 55, 63, 57; 35-41 |
| **Overwrite in place (chosen)** | 0.29, 0.15, 0.28; 0.10-0.17 | 0.43, 0.39, 0.37; 0.17-0.19 | 33, 38, 40; 19-24 |
| Overwrite, without the synced offset | 0.26, 0.27, 0.26; 0.15-0.16 | 0.35, 0.36, 0.32; 0.15-0.17 | 35, 41, 36; 21-23 |

Overwriting by itself gains 1.5x to 1.9x (medians of the runs), since the sync has no size or extent to journal. The
append variant is a two-line subclass that truncates in `write_checkpoint`. A 1 GB record took 2.3 s
to write into a new file and 2.6 s to recover (one run). A 4 KB commit on `SimulatedDisk` takes 7 us.

Not built: `O_DIRECT`, which needs aligned buffers from the caller and is the next thing to try for
large models; and a temporary file with a rename for checkpoints, which takes two syncs.

## Torn tail or corruption

Checksums alone cannot classify a bad last record, and scanning for a later valid record does not
help with the last one or with a truncated file. So after each sync the log writes the synced offset
into the file header, without a second sync. A lagging offset is still true. A bad record before the
offset is corruption; after it, a torn tail. This costs about 10% (last two rows above, near the
noise). Every single-bit flip and every truncation of a live segment is tested and detected.

**What remains.** A power loss can lose the last header update. If the last record is then also
damaged, it looks torn and is dropped. The worker then has an old disk, which the protocol must
detect in any case. Closing this would take a second sync, or a stamp in every sector and so a copy
of each record. `SimulatedDisk.corrupt` flips a bit only before the synced offset, so that its
outcome is definite; use `copy` to simulate an old disk.

The format assumes that a 512-byte sector is written atomically. If a device splits the header
sector, the result is `CorruptLogError`, not a wrong record.

## What recovery writes

- It rewrites and syncs everything after the synced offset. A sync alone covers SIGKILL, but after a
  failed sync Linux keeps the pages as clean, and a second sync writes nothing.
- It truncates the torn tail and empties the other file. Two torn checkpoints can otherwise combine
  into the first one, which would replace the commits confirmed between them.

Wrong guess: I expected random crash sequences to find the second case. With that step removed,
1,000 seeds of 60 crashes each found nothing, even with records that share sectors. A scenario of
consecutive torn checkpoints finds it within 400 seeds, and is now a test.

## Lock and readers

`flock` is inherited by forks, so an orphaned child would keep a dead worker's directory locked, and
testing it means taking it, which can make a starting worker fail. A POSIX record lock has neither
problem. It is lost when its process closes any descriptor of the lock file, so `lock.py` remembers
the locks that the process holds and never reopens those files. A worker must not copy its own
state directory for the same reason.

`read_records` takes no lock. It retries when the parse fails and a header has changed. If it sees a
record after the synced offset it syncs the file itself, so that `status` cannot show a round that a
power loss takes back.

Power loss was tested only on the simulated disk. SIGKILL was tested on real processes.
