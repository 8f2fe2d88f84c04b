# A module with one table for each column crashed `check`

An independent test of the PyTorch clients found it. The module subtracted each column's offset, and `check` and `train` ended in an `IndexError`.

The rows with which gradmesh tests a module had bucket 0 in every column, which no real row has. The ONNX export had the same mistake, in its example and in the row that it appends to each batch.
All three now have each column's first bucket. The test is `test_a_module_with_a_table_for_each_column_is_checked_and_exported`.
