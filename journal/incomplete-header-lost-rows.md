# An export that failed within its header dropped the file's rows

**Found by** an independent test of the fix in emptied-file-lost-its-rows.md.

**How it showed.** A CSV file was overwritten by a part of its header and a line break. A real worker went from 2,000 rows to 1,000, without a rejection.

**Cause.** The columns of a CSV file without rows were not checked.

**Fix.** The replacement of an accepted file must have every column. Other files without rows are read as before, because they displace nothing.

**Test.** `test_file_that_is_overwritten_by_an_incomplete_header_keeps_its_rows`.
