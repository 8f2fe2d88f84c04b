# A corrected label put trained rows into validation

An independent test of the connectors changed one label of a CSV file without an identifier, and appended rows. 493 of 551 validation rows had been trained on.

Such rows are numbered for each label, so one correction shifts all later roles. The record took an unchanged last 4 KiB for an append, and compared the rows only if no size had changed.

| Option | Result |
|---|---|
| Number the rows without regard to their label | Not built. It loses the stratification, changes stored jobs, and misses other edits of equal length |
| Require the earlier validation rows to be among the new ones | Not built. It is exact only for a shard that is scanned whole |
| **A digest of each file's accepted bytes** | Chosen. It costs one more read of each new or appended file, only in jobs with numbered rows |

A shard in segments is never read whole, so it has no such digests, and neither has a record of 0.6.0. There, a file with another modification time
counts as rewritten unless all sizes, tails and validation rows are equal.

Four related faults are fixed with it:

- Rows with a null identifier were numbered, and a rewrite was trusted because the other rows had one. They are now always trained on.
- After a correction while the worker was down, the record paired the file's new time with the cached old rows, and kept the old labels. It now also has the versions that the rows came from.
- If the rows of changed files could not be collected, the earlier ones stayed in use. The scan now fails, or they are withdrawn.
- A column such as `last_updated` could be the identity, although a correction changes it. `time_column` and other names now precede it.

Tests: `tests/data/test_validation_changes.py`, from `test_corrected_label_of_numbered_rows_ends_the_validation` on.
