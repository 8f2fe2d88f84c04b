# A row's validation role follows from its identity

## Problem

Release 0.5.0 selected validation rows by position, stored them, and recognized them by their encoded values. About 700 lines guessed
whether equal rows were duplicates, and which stored row an edited one had been. Each guess had an input that broke it, with an expected
failure in the tests: recurring rows were withheld as duplicates, and a rewrite or a lost state directory validated on trained rows.
recurring-key-pairs.md shows that no rule on the encoded values can be right. The information is in a column that the encoding drops.

## Options

| Option | Result |
|---|---|
| A hash of the features | Not built again. It withholds all copies of a recurring row: 0.284 against 0.006 in recurring-key-pairs.md |
| **A hash of an identifier, else of a row that has a timestamp, else the row's number** | Chosen |
| Row numbers salted by the file's name | Not built: a log rotation would change every role. The first row of the file or row group is the salt |
| Every 20th row, or a golden-ratio sequence | Not built: both resonate with periodic rows. One random row in each 20 of a label does not, and keeps the stratification |
| Withhold only as many rows as are validated on | Not built: finding 3,277 rows in 2 TB is a full scan. A large shard withholds 0.3%, and scans a million shuffled rows |

A nearly unique timestamp is preferred to the whole row, because it survives an edit. Duplicated rows made `txn_id` look like a recurring
key, and so a feature. Its distinct values are therefore compared with the distinct rows, and not with all rows.

## Results

Each cell is the held-out loss of one `gradmesh train` with a default MLP, on two generated shards.

| Data | 0.5.0 | Now |
|---|---|---|
| Key pairs with a fixed amount recur, each at one site | 0.293 | 0.0036 |
| Four keys, random numbers of duplicates, with `txn_id` | 0.636 | 0.436 |
| The same without an identifier | 0.979 | 1.015, with a warning |
| Eight continuous columns, each row twice, no identifier | 0.419 | 0.431, with a warning |
| All columns edited and the rows reordered in mid-run, with `txn_id` | 0.414 | 0.415 |
| The same without an identifier | not run | 0.420, the last version |

The fourth row is the price: the old guess was right there. Oversampled positives without an identifier lose more, as the column "Position"
in recurring-key-pairs.md shows.

The next table has the change of the held-out loss from 0.5.0, on the public sets with seed 3 and eight workers, one run each. Two runs of
one release differ by up to 0.9 points. None of these sets has an identifier. The central references were not trained again.

| Data set | Logistic | MLP | PyTorch |
|---|---|---|---|
| adult | -0.05% | +0.40% | +0.61% |
| credit | +0.07% | -0.21% | -0.37% |
| flights | -0.02% | +0.01% | -0.16% |
| movies | +0.00% | -0.10% | +0.11% |
| wages | -0.09% | -0.33% | -0.05% |

With about 75 positives in 10,000 rows, 12 simulated MLP jobs had a mean loss of 0.0411 under 0.5.0, 0.0406 with row numbers and 0.0408 with an identifier.

These are single measurements of CPU time on a busy machine, for a million Parquet rows of 13 features:

| Step | 0.5.0 | Row number | All values | Text identifier |
|---|---|---|---|---|
| Encode the shard | 0.5 to 0.7 s | 0.6 s | 1.1 s | 1.6 s |
| Select the validation rows | 2.0 s | 0.17 s | 0.33 s | 0.19 s |
| Read a batch of 512 | 330 to 480 µs | 50 µs | 150 µs, from the disk cache | 53 µs |

With 20,000 rows, the selection fell from 90 ms to 5 ms, and `check` rose by 30 to 50 ms.

## Wrong guesses

- We expected the unstratified hash of an identifier to cost accuracy with few positives. It did not measurably.
- The first data with recurring pairs did not show the old fault, because each site trained on the pairs that the other withheld.
- The rewrite did the old rule no harm in this job, which overfits by only 1.5%. The tests show the overlap of rows directly.
- The migration first hashed rows together with their new role bit, and so missed a tenth of the stored rows.

## Limits

A row that only all its values identify is a new row after an edit, and nothing notices that. A retention window of rows that have only
numbers looks like a compaction, and ends that worker's validation.
