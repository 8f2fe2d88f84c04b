# Committed rows, and files that are not trained on

## Problem

Reproductions showed four listings that differ from what a writer committed. Iceberg's highest metadata file can be from a failed commit. Databricks leaves a failed write's files for two days.
`write.metadata.path` moves an Iceberg log out of sight. Partitions of a column such as `_load_day` were skipped, which left a valid, empty shard.
Separately, a rejected file showed only in its worker's log, and ended the first start of a replacement machine.

## Iceberg's version

| Option | Verdict |
|---|---|
| The highest number, as before | Reads a failed commit. A successful commit changes no file, so no rule on the directory can work |
| The second highest number | Always committed, but never current |
| A catalog setting in the job file | Each site has its own catalog and credentials, and `predict` has no job file |
| PyIceberg's own configuration, matched by UUID | Chosen: no new setting. It lists the catalog's tables, and loads first those whose name is in the location |
| A named file, directly or in `version-hint.text` | Also chosen, for machines without access to the catalog |

The cost: a catalog's table that 0.5.0 read is refused until one of these is set up. Only a SQLite catalog was tested.
A commit changes no file, so the catalog's answer is cached for only 5 s. Data files whose metadata was never in the directory are recognized by their names and field IDs.

## Spark and Databricks

The rules follow the marker formats. Neither writer was available, so the tests write the markers themselves. Spark reads every `_key=value` directory. The manual had told users to
stage under a skipped name, so `_day=3` beside `day=2` stays skipped. One case is undecidable: an append with the version 2 committer that died between tasks leaves an older `_SUCCESS` and no file in `_temporary`.

Listing 20,000 files in 2,000 partitions with Databricks' markers takes 0.69 to 0.72 s of processor time, against 0.48 to 0.53 s in 0.5.0. Ten files take 1 ms in both.

## Rejected files at a first start

Validating every file first would read terabytes. A start still takes all files. After a read fails, it validates the file that the error names and all newer ones, since a broken exporter keeps writing,
and loads the rest. The list is stored, so that a stopped run shows it. `audit` is then incomplete, as for a missing worker: the objective lacks rows.

A first start still accepts a CSV file without a final line break, which a running worker rejects, because provisioned files may end that way.

The first version cleared the stored list in the first scan after a restart, which validates nothing.
