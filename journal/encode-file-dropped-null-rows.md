# `encode_file` dropped a CSV row of nulls

**Found by** an independent test of the clients and connectors.

**How it showed.** For 1,000 rows, of which one had only nulls, ONNX on `encode_file` gave 999 scores. 989 of them belonged to the next row.

**Cause.** It read the file as training does, which skips blank rows.

**Fix.** It shares the reader of `predict`. Both had also dropped such a row at the end of a directory's part file, and now do so only in the last file.

**Test.** `test_unlabelled_batches_keep_a_row_of_empty_fields`.
