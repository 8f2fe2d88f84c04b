# Validation withheld every copy of a row, and missed rewritten rows

Independent tests of default jobs and of the data path found both faults.

With only categorical columns, some keys lost all their positive rows: 113 to 143 each, for one validation row. Training recognizes
validation rows by content, but looked for copies only in the sample of 65,536 rows. A scan of a 2 TB shard at each start is
too slow, and would miss later files. An epoch has each row once, so training now notes where it meets each withheld row. A further
position in the same epoch and file set proves a copy, and the row is trained on from then on. That knowledge is not stored,
so each start can withhold a copy again. If the files change before any two copies were read, more are withheld until two are.

After a CSV file was rewritten as Parquet with a float32 column, 7 of 20 validation rows were trained on, because the comparison used the bits of the encoded
values. Rounding before hashing would only move the boundary. Rows now match within the error of that conversion, which the encoding's
center and scale give. A sorted random projection finds the candidates. The stored file is unchanged.

`tests/data/test_validation_copies.py` shows both.
