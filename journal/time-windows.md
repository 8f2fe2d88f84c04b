# Time windows, and new files without a scan of the old ones

## Problem

A fraud team could not favor recent rows, and had to leave out rows whose labels had not arrived by hand. Each change of a
directory also encoded all of its files again, or read every label of a shard in segments.

## What the window is

Both limits are ages from the shard's newest row, so `window = "30d"` with `label_delay = "14d"` has 16 days. The clock would
make a batch depend on when a worker restarts, and would empty the window when an export stops.

Recall at 1% false positives on real processes, as means of three seeds (`benchmarks/accuracy/time_window.py`):

| Window | New fraud, on 7 of 90 days | Old fraud |
|---|---|---|
| None | 0.016 | 0.317 |
| 30 days | 0.070 | 0.310 |
| 7 days | 0.247 | 0.229 |

I expected the short window to cost nothing on the old fraud. It lost a quarter, since it has a thirteenth of the rows and both kinds share the 1%.

## Options for selecting the rows

Only the last was built. The others were rejected by argument.

| Option | Objection |
|---|---|
| Select whole files | One file of history has every age |
| Keep each row's time, and filter each batch | A week of a year's rows leaves 2% of a batch |
| Filter while encoding, and encode the shard again after each change | It reads the old files |
| **Filter while encoding, and cache each source under a digest of its file version, row groups and clipped times** | A source inside the window keeps its digest, so only the two ends are read again |

A new sampler takes the arrays of the previous one, or hard links to its cache files. That replaced the code which copied the rows of an
overwritten file. A memo of footers and time ranges replaced the cache of the whole plan.

The digest needs the modification time. Without it, a file whose labels were corrected at the same size kept its old rows.

My first version padded each file to whole blocks. That changed the order of the rows, and a test of key mixing then found 192 of 200 keys.
The blocks now span files, so the order is as before, for up to twice the bytes read from the cache.

## Labels that are overdue

Dropping only the unlabelled rows is biased, because frauds are confirmed first. Rejecting the file would drop a whole history when one day
of it is late. So a file is used up to its first unlabelled row in the window, and is listed as rejected.

## What an independent test found

- I allowed times up to a year ahead of the clock, for trials with invented dates. One row 76 days ahead then became a worker's only row, with a quarter
  of the objective. The limit is now a day, and an almost empty window is named, which also covers a typing error in historical data.
- A repair restored a checkpoint from before the window had moved, and the weight of the expired days fell from 17 to 0.7. With a window, each change of files
  now counts as lost rows.
