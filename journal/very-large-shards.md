# A shard of 2 TB

## Problem

The target's workers have 2 TB each, which is 61 billion of our rows. At the measured million rows a second or less, the summary would take 17 hours or more.
A start also read every label, and `train` hashed every byte. The benchmark for this had stopped measuring it: its hard links were in one directory, and counted once.

## Changes

`benchmarks/performance/large_shard.py`, with 7,655 links and a window. Each figure is one run on a loaded machine.

| Change | Before | After |
|---|---|---|
| The summary samples 2^26 rows | Not run | 208 s |
| It samples 2^24 rows, and reads each footer once for all sources of a file | 208 s | 57 s |
| Above 2^30 rows, footers replace the labels. A worker too reads each footer once for its sources | Stopped after 2 minutes, before it had counted the rows | First round after 99 s |
| The first segment is decoded on up to four threads | New file after 108 s, on one core | 50 s, on three cores |

The last row mixes the threads with the cores. The first round gained only 5 s.
The validation rows now come from the segment in use, which saves loading segment 0 for each change. I did not time that alone.

With PyArrow's default row groups of 2^20 rows, 256 of them would make a segment of about 16 GiB, and a change holds four. Such a segment now has 64.
That gave 15 GiB of disk and 101 s for a new file. I did not measure what the fewer row groups cost in loss.

Scaling the sample's counts up would have broken the detection of identifiers, which compares distinct values with rows. The summary has both row counts instead.

## What remains

A new file still costs one whole segment, because the partition and the position in it depend on the shard's size. Assigning row groups by a hash would keep
most of a segment, but the segment's number would still move with the row count, unless an epoch no longer had each row once.
Of 53 s for a new file on four busy cores, 16 were the two scans that show it to be complete, 7 the listing and its validation, 3 the plan, and 24 the segment of 32M rows.
Alone, that segment takes 18 s on one core and 13 s on four. I blamed the GIL, which the cache's writer takes for each block of 32 rows. A vectorized checksum gave 12.5 to 14.7 s against 13.3, so I removed it.
Above 2^30 rows, a burst of positives within a mixed row group is no longer spread over the segments.
