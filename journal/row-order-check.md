# The order of a shard's rows does not change the model

This check ran `gradmesh train` with default settings on one worker, and computed the log loss of `predict` on 200,000 held-out rows. The generated
rows have 2.2% positives, four numbers, a key, and a drift over time. Constant columns widen them to 64 or 256 words, to reach the reader's size limits.

The same rows were shuffled, sorted by label, sorted by time, or had all positives in five bursts. Each job ran once.

| Rows | Encoded size | Method | Files | Jobs | Lowest and highest loss |
|---|---|---|---|---|---|
| 100,000 | 24 MiB | Memory | CSV and Parquet, 1 and 200 | 16 | 0.08708, 0.08711 |
| 255,000 | 62 MiB | Memory | The same | 16 | 0.08651, 0.08655 |
| 270,000 | 66 MiB | Cache | The same | 16 | 0.08659, 0.08663 |
| 1,200,000 | 293 MiB | Cache | The same | 16 | 0.08636, 0.08641 |
| 6,200,000 | 5.9 GiB | Cache | Parquet, 2 or 400 | 4 | 0.08635, 0.08638 |
| 6,400,000 | 6.1 GiB | Segments | Parquet, 2 and 400 | 8 | 0.08636, 0.08639 |

The losses of one size differ by at most 0.06%. CSV of several GiB was not tried.

We repeated the check on new data, against scikit-learn's Newton solver: 72 logistic jobs of 60,000 to 6,400,000 rows, and 8 of an MLP on three cached shards.
The losses of one size differ by at most 0.17%, and the highest is 0.26% above the solver's.

## Growing shards under faults

A check of the data connectors recorded every batch of four workers for 90 s, while they were killed and paused, and their Parquet, CSV, Delta Lake and Iceberg
shards changed. Its first run failed: it expected validation rows only among the first files, which stale-validation-rows.md has changed. A copy now reads them from
`validation-rows.bin`, and requires that they are current rows, 4% to 6% of the shard, and in no batch, and that every other current row is trained on.

It passed on the seeds 7101 to 7104, with 68,884 batches and 71 kills. One earlier attempt with seed 7101 did not reach round 40 within 90 s, at a load average of 150 on
32 cores. Its logs were not kept, so the load is only the likely cause.
