# A worker recognizes its shard

## Problem

A worker that was restarted with another worker's `--data` trained on. With a private feature in each
shard, the final model showed the weights 0 and 2, and the audit passed. Shards also move, grow and
are compacted, and a start must not read terabytes.

## Options

Only the last was built; the others were rejected by reasoning.

| Identity | Objection |
|---|---|
| The path, or file names and sizes | Containers all mount `/data`, and all sites may have `day-1.csv` |
| Statistics computed again | A full pass at each start, and any growth changes them |
| A statistical test on a sample | Shards of one distribution cannot be told apart, and drift looks like a swap |
| A digest of each file's first rows | Survives a conversion, but finding a renamed file means decoding a chunk of every file |
| Size and a digest of the first and last 64 KiB of four files | Does not survive a rewrite |

Sizes select the candidates, so a start costs `stat` calls and a few reads. The four files are spread
over the shard, so that one outlasts a rolling window, and each start records a new sample. The
manifest has every member's digests, so the error names the other worker, even with an empty state
directory, and the check needs no message of either protocol engine.

Unknown content is ambiguous. At the previous path it is most likely a compaction, after which an
unattended restart must work, so it gives a warning. Elsewhere it needs `--accept-new-data`. A wrong
volume at the same path therefore passes with a warning if none of its provisioned files remain.

Duplicates at provisioning are found from the statistics, which do not depend on format or row order.
Partial overlap is not detected. `check` first refused duplicates too. That broke a natural use of it, which is to compare two exports of
one table, so it now prints the plan and every pair, and only the commands that train refuse.

## What failed

- My first plan had no override for another member's files. A worker's kit does not learn of a
  removal, so it could never have taken over a removed worker's data.
- The first version gave every single-file shard the size 0, and all workers refused to start. The
  unit tests used directories, and the one test with a file asserted only acceptance.

## IDs, added in 0.6.0

Digests alone left two expected failures. An added table could be replaced by another unnoticed, because a table may lose every file. And a split
looked like a copy, because signed digests outlast a move.

| ID of a plain directory | Verdict, by reasoning |
|---|---|
| A marker file or an extended attribute | Shards are often read-only, and belong to the user |
| None: refuse whenever no known file remains | Refuses a rolling window after a long stop, which 0.5.0 had already tried and undone |
| The inode number | `rm -r` and `mkdir` can reuse it |
| The inode number and the creation time, from `statx` | Chosen. A copy has another ID, so an equal ID is evidence and an unequal one is not |

A table's UUID survives a copy, so a worker also refuses another table at its own path, unless it has already trained on that table's files.
The signed path with an equal ID lets `members add` inspect the other half of a split. For a remote shard, `members update` signs the remainder first.

An update does not change a weight under row weighting: parents compare each push's weight with the signed one, and a worker reads its own at its start.
The command warns. A directory whose files are all replaced in place still looks like a rolling window, and a file system without creation times gives no ID.
