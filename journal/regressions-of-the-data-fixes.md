# Four faults in the fixes of the data

An independent test of those fixes found these on real processes. Three were new.

| How it showed | Cause | Fix |
|---|---|---|
| An expired daily file ended the validation, in rows with `account_opened` and `transaction_date` | The search for [edits](edited-rows-were-validated.md) took the first timestamp in the alphabet as the row's time | It compares all timestamps together, and skips rows without any |
| With `last_updated` first, an edit went unnoticed, and 96% of the validation rows had been trained on | The same | Such names are omitted |
| Rows that a job converted to another file, before it emptied the first, had the weight 2 | I had kept the loaded rows of an [invalid file](one-file-blocked-the-shard.md) while other files joined | They are dropped once a file joins. The file stays reported |
| A restart during a Spark append ended the validation of numbered rows for good | The omitted partition counted as removed, and then as added | The record keeps missing files, up to 256 or the number of present ones. Once all have returned unchanged, the worker validates again |

Cost: if the only timestamp is no event time, expiry still looks like an edit. An edit of a second timestamp under another name, such as `settled_at`, is noticed only with `data.time_column`.

Tests: `test_another_date_neither_feigns_nor_hides_an_edit`, `test_rows_that_move_out_of_an_emptied_file_count_once` and `test_numbered_file_that_returns_unchanged_is_validated_again`.
