# A large shard trained without its positives

An independent test of the data connectors found this. Two Parquet shards of 185 MiB had their 0.54%
of fraud rows last. The job passed its audit, and the model predicted a rate of 1e-7. With a fifth of
the fraud rows left in place, it predicted 0.001.

## Cause

The first batches, and each later segment, came from about 32 whole row groups. That is 2M rows, as
many as a default job reads, and it usually misses a row group in a hundred. The guard read only the
label's minimum and maximum in the footers, which are the same for one positive and for 30,000. The
first epoch of CSV had the same weakness, with 128 byte ranges.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| A stricter guard | No sample and no footer shows a burst elsewhere |
| Cache every shard whole | A copy of 2 TB, again after each new file |
| **Cache whole up to 6 GiB, and weight the sample by label above that** | A slower start |

## Fix

The early samples are deleted. A segment now has at least 256 row groups and 2 GiB, so smaller shards
are mixed in 32-row blocks whatever they are sorted by. For a larger shard, the label column is read
once. A row group with k times the mean share of a label becomes k interleaved stripes, and segments
are stratified samples of stripes. Each epoch still holds each row once.

## Cost

The first start of a CSV shard encodes all of it: by extrapolation from 0.87M rows a second, over an
hour for 400 GiB, where it took 0.7 s. Parquet below 6 GiB encoded needs a whole copy on disk, and larger
Parquet at least 4 GiB. The order of batches on a large shard differs from that of earlier releases.

`tests/data/test_row_order.py` checks the label's share in each eighth of an epoch. Both jobs above
now have a held-out log loss of 0.024, as on shuffled rows.
