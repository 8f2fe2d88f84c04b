# What statistics and histogram files reveal

## Problem

The manual admitted three leaks in files that leave a site: a key's digest confirmed a guess, the mean of a one-row shard was that row,
and a sparse bin of a score histogram showed one row's label.

## Key digests

`data.hash_key` passes each key's hash through AES, in one call for a chunk. A seed for XXH3 would be shorter, but is not a pseudorandom function.
The key cannot be a default: sites compute their statistics before they share anything but the job file. So `statistics` warns without it.
A model needs the key to encode rows, so it protects nothing from a holder of the model.

## Means

A statistics file omits the distribution of a column with fewer than 10 values. Refusing such a shard would also refuse a large one with
one sparse column. The omission made tiny shards look like duplicates of each other, so their row digest includes their file digests.
Rare bins of a larger column's histogram stay, because the test for heavy tails needs them.

## Histograms

Bins are pooled to 10 rows, and never across a calibration bin, whose counts could be subtracted. We guessed that this would cost nothing,
but ties lower the average precision, by 0.002 in a test that allows 0.001. The merge now spreads a pool's rows evenly over its range.
Cells are the mean and the largest error against scikit-learn in ten generated samples.

| Rows, positives | Tied pools | **Spread pools** |
|---|---|---|
| 2,000, 40 | 0.026, 0.071 | 0.018, 0.050 |
| 20,000, 400 | 0.0033, 0.0082 | 0.0024, 0.0046 |
| 200,000, 4,000 | 0.0005, 0.0007 | 0.0002, 0.0004 |

The AUC moved by at most 0.0004. `--min-bin-rows 1` gives the exact merge.
