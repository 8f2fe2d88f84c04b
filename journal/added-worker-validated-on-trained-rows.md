# A shard that was added again validated on trained rows

An independent test of the connectors removed a worker with 300,000 rows, and added its shard as a new worker. 10,312 of 13,087 validation rows had been trained on.

The withheld fraction falls with a worker's signed row count. The new worker had another count, or none. With an identifier, a larger fraction adds trained rows.
With row numbers, any other fraction selected unrelated rows.

| Option | Objection |
|---|---|
| One fraction for the whole job | Large shards would withhold 5% instead of 0.3%, or small ones would hardly validate |
| Inherit the fraction of the worker whose files it has | A plain `members add` signs no files, and files expire, so the fraction would depend on the state directory |
| No validation at a worker that is added after a removal | It gives up the common case, a moved shard |
| **The smallest fraction of any earlier worker** | It follows from signed counts alone, and also covers a shard that is split. A small added shard has up to 16 times fewer validation rows |

That needs nested sets. Hashes are nested. Numbered rows are now selected at the job's `validation_fraction`, and thinned by a golden-ratio sequence, which keeps each label's
count within a few rows. A job of 0.6.0 keeps its numbering. An added worker with numbered rows ends its validation if it has an earlier worker's directory or files,
but not all the signed ones, or in such a job another fraction.

Still open: files that move between two provisioned workers of very different sizes get the fraction of the receiver.

Tests: `tests/data/test_inherited_roles.py`.
