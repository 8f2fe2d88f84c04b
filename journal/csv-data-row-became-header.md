# A CSV data row became the header

An independent test of the clients used pandas' default export with `label = "y"` and a column of Y and N. The statistics file had a raw row as its column names,
and a job of one shard trained on that column as its label, with exit code 0.

The header was the line with the most required names, and then the most non-empty fields, to skip titles. A row with a `Y` tied on the first and won on the second,
because the index has no name. Comparing the field counts instead would select the padded titles of spreadsheets.

An earlier line now wins if it fills over half as many fields, and has as many required names. It also wins without any, if the later line has a number or
no required name either. That covers a label that is a partition, and a misspelled one, which is now refused.

Tests: `test_value_that_equals_the_label_name_is_no_header` and the one after it.

With it, two small faults from a search of public reports are fixed: a date that does not exist now has its row number, and a timestamp may have ISO 8601's decimal comma.
