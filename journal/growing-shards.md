# Shards that grow, and prefetching

## Problem

A site adds a file a day to a job of weeks. The sampler listed its files once, so new rows were seen
only after a restart, and that restart changed the batch of every step. `train` refused to resume.

## Options

Only the last was built; the others were rejected by argument.

| Option | Objection |
|---|---|
| List the files again at each epoch | An epoch of a large shard takes days, and a restart cannot know what an earlier listing saw |
| Put the file set in the commit log | It puts file names in the protocol's state, and a commit comes after the steps that used them |
| Give each new file a sampler of its own, and mix them | No re-encoding, but memory and cache files grow with the file count |
| **A history of (step, added, removed), synced before the step** | One sync for each change. A shard that is cached whole is encoded again, on another thread |

With the history, a batch is a function of the seed, the step and the file set at that step. The
sampler's position stays `step * batch_size` across a change instead of starting from 0. A shard that
changes more often than once an epoch is then still sampled evenly, and a copy of a shard with new
modification times gives the same batches.

A file counts as complete when two scans see the same size and modification time and all its rows
encode. Parquet and compressed files fail to decode when truncated. Plain CSV does not: `0,20` may be
the start of `0,2001`. So a new CSV file must end with a line break. A writer that pauses at the end
of a line still passes; its rows are valid, and the file is replaced when it changes.

Fuzzing the scanner with 2,300 damaged files found one escape: Arrow reads a Parquet string that is
not UTF-8, and a later kernel raised an exception that would have ended the scanner's thread (13 of
1,500 Parquet files). The reader now validates each chunk. A third of the damaged Parquet files were
accepted, because they had no page checksums.

## Prefetching

A thread loads the next window, and another the next segment. The prefetch starts at the second use
of a part, so a start decodes one segment only and at most two are in memory.

A loop of MLP gradients on 512 rows, without the protocol; 5 GB of Parquet in 16,384-row groups; three
alternating runs of 5,000 steps, on a 32-core machine with a load average of 65:

| Hidden sizes | Shard | Steps/s | Time in `read_batch` | Slowest batch | Peak memory |
|---|---|---|---|---|---|
| 128, 64 | In memory | 1,023 to 1,178 | 6 to 7% | 5 to 7 ms | 166 MiB |
| 128, 64 | No prefetch | 779 to 816 | 35 to 39% | 559 to 624 ms | 220 MiB |
| 128, 64 | Prefetch | 750 to 798 | 6 to 7% | 6 to 11 ms | 272 MiB |
| 32 | In memory | 3,477 to 3,833 | 18 to 19% | 6 to 7 ms | 166 MiB |
| 32 | No prefetch | 1,366 to 2,117 | 67 to 69% | 416 to 613 ms | 220 MiB |
| 32 | Prefetch | 1,383 to 1,438 | 35 to 47% | 271 to 425 ms | 231 to 243 MiB |

I expected the prefetch to recover the in-memory rate. It removed the pauses, which is what keeps a
worker on the cluster clock, but gained no throughput here. The threads share the interpreter lock
and the machine had no idle core; I did not separate the two causes. Decoding ran at about a million
rows a second, with no function above 22% of it, so a loop that consumes more than that still waits.
A real worker also commits and exchanges, and consumes less: docs/data.md has its figures.
