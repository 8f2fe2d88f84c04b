# Three changes made a worker validate on trained rows without a report

A review of the manual's limits listed them, and each had an expected failure. inferred-identity-limits.md has the objections that kept them open.

## A file moves to a smaller shard

The withheld fraction fell with a worker's row count, down to a sixteenth. So up to 15 of 16 validation rows of a moved file had been trained on.

| Option | Result |
|---|---|
| Validate a file that arrives later only at the job's smallest fraction | Not built. A compaction makes every file new, so a small shard would lose most validation rows. It also needs the state directory |
| The fraction of the mean shard for all | Not built. Small shards have equal weight, and would validate on too few rows |
| **The fraction of the smallest shard for all** | Chosen. No worker has fewer validation rows than before, and the nested numbering of rows is deleted |

**Cost.** Beside a small shard, a large one withholds up to `validation_fraction`, 5%, instead of 0.3%, as central training with early stopping does. It validates on at most twice as many rows as before.
Jobs of equal shards are unchanged. A job of 0.6.0 has trained with its own fractions, so it keeps them, and the fault.

## A file is edited, and the state directory is lost

Only the state directory recorded an edit. A worker without it compared the first and last 64 KiB of four files, and nothing at all if values identified its rows.

I looked for roles that survive an edit of numbered rows. A hash of the values and of the copy's ordinal gives the first copy in every daily file one role, which is the fault of recurring-key-pairs.md.
The signed `row_digest` ignores the order of rows. So the statistics now have a digest of all bytes, and the manifest and an addition sign it. A worker without its record, or a successor,
validates only if the shard still has the digest with which it began. That of `members update` does not count, because training preceded it.

**Cost.** Without an identifier, the statistics and a first start each read the bytes once more. Above 8 GiB they compare sizes and modification times instead.
A replacement machine whose shard has only grown also ends its validation, because nothing shows that the new files were never edited. It logs that, with `data.id_column` as the remedy.

## An edited copy arrives before its original is deleted

That looks like several files of one day which expire one at a time, so ending the validation would hit ordinary retention. No rule has to tell them apart, though:
rows that arrived late for their time leave the validation once rows of that time range are removed. For a retention that costs the rest of the oldest day. If no row remains, the worker reports it.

**Cost.** The samples now have the encoded row and its times, so that pass also encodes each new file.

**Tests.** `tests/data/test_inherited_roles.py`, and in `test_validation_changes.py` the two tests of an edited copy and `test_files_of_one_day_that_expire_one_at_a_time_keep_the_validation`.

An independent test of these fixes provisioned from statistics files of 0.6.0, which have no digest, so an unchanged shard lost its validation with its state. Such a shard now has the earlier rule.
