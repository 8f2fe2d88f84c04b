# The memory and the start of 1,000 workers

## Problem

`benchmarks/thousand_workers.py` needed 36.6 GiB against a limit of 24, started in 56 s against 60,
and answered `status` in 1.9 s against 2.

## Where the pages were

Private dirty memory of one forked worker in a job of six, read from `smaps_rollup` between its stages:

| After | MiB | Added |
|---|---|---|
| The fork and the process table | 2.2 | 2.2 |
| The kit | 4.5 | 2.3 |
| The trainer, the TLS context and the state | 7.8 | 3.3 |
| The shard, which has 2,000 rows | 15.5 | 7.7 |
| The core | 16.9 | 1.4 |
| Five seconds of training | 25.5 | 8.6 |

A manifest with 1,000 members added only 1 MiB to the kit and 1 MiB to the core. `tracemalloc` found
2.6 MB of live objects in such a worker: 1.0 MB of gossip tables, 0.3 MB of manifest and 0.15 MB of
links. So almost everything was library state, buffers and copied pages, not the protocol's data. A
job of 24 has nearly all the connections of a large one, and served for the comparisons.

## Each change

Mean private dirty memory of 24 workers at round 300. Single runs, each with the changes above it.
Repeats differed by about 0.2 MiB.

| Change | MiB | Gain |
|---|---|---|
| None | 28.3 | |
| Decode a small shard in a child, and map its rows from a memory file | 23.0 | 5.3 |
| Import `numpy.ma` and `encodings.idna`, and use OpenSSL once, before the fork | 18.6 | 4.4 |
| Pass one TLS record at a time through each `MemoryBIO` | 17.4 | 1.0 |
| One malloc arena | 17.0 | 0.5 |

- The child's rows go through a memory file instead of the row cache, so a small shard still leaves no
  copy on disk. Any failure of the child makes the worker load the shard itself, and so raise the real
  error. Only the launcher's workers fork, because a user's program may have threads.
- Comparing `sys.modules` before and after training found the imports: `np.unique` loads `numpy.ma`.
- A `MemoryBIO` never shrinks, so its gain should grow with the largest message, which is larger at
  1,000 workers. Sealing and opening 55 KB took 48 and 77 µs instead of 43 and 60, in two noisy runs.
- `malloc_trim` gave back 0.1 to 0.5 MiB when called once. A local worker calls it every 3 s, for the
  temporaries of a large cluster's audit. That made no difference at 24 workers, and I have no separate
  figure at 1,000.

## What failed

| Attempt | Result |
|---|---|
| Fill the free blocks of pymalloc and malloc before the fork, so that children allocate on fresh pages | 0.16 MiB. Reference counts, not allocations, copy the pages |
| Parse the manifest once, before the fork | 15.6 against 15.5 MiB with 1,000 members |
| `mallopt(M_ARENA_MAX)` in the fork server | Nothing: a second arena exists by then, and is reused. It now precedes the imports of `train` |

About 8 MiB of a worker are pages of shared Python objects whose reference counts it has written.
CPython 3.11 has no immortal objects. Compiled `.pyc` files, which these runs lacked, save 0.4 MiB.

## Start

The serial check of the shards took 22 of the 28 s of a profiled set-up. `train` now forks one child
for each core, and the kits of 1,000 workers are written 7 s after the command.

## `status`

At 1,000 workers the imports took 0.4 to 0.7 s, the query 0.55 to 1.4 s, and all the rest 0.06 s. Two
of three queries took just over the 0.5 s for which a query waits for the last of five workers. Above 64
workers it now asks nine and returns with five answers. The result has as many answers as before. With
5% of liars that always answer first, they are the majority of those in 0.8% of queries instead of 0.1%.

## Results

Single runs on a 32-core machine that ran nothing else, with 1,000 workers:

| Commit | PSS, GiB | All train, s | `status`, s |
|---|---|---|---|
| `d07d41d`, before | 36.6 | 56 | 1.9 |
| `85296a1`: the child, the imports, the TLS buffers and the parallel check | 24.8 | 38 | 2.15 |
| The same with the cheaper rounds of that day | 22.7 | 31 | 1.4 |
