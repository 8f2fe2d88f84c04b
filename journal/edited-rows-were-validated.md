# Edited rows were validated on after training

A review of the manual's limits listed this. Without an identifier or a nearly unique timestamp, a hash of all features decides a row's role.
After a backfill of one column, about 95% of the validation rows had been trained on in their earlier form, and nothing reported it.

| Option | Objection |
|---|---|
| End the validation at every rewrite, as for numbered rows | A compaction, a corrected label and a rolling export keep these roles, and are common |
| End it if validation rows have gone and others have come | A retention window does that every day |
| Hash only the time | A date would withhold whole days, and stored jobs would change their roles |
| **End it if a withheld row has gone, and another of the same time has come** | Chosen. Expired and new rows have different times |

The record keeps 16 bytes for each withheld row, and for the last 16,384 that have gone. That costs such a job one more read of each new file, and of the shard at its first start.

The withheld rows are a sample, so an edit is noticed once it moves about one row in and one out on the same day. Smaller edits leak as few rows.
A shard in segments is not read for this. If the only timestamp is no event time, such as a date of birth, a retention window also ends the validation.

Tests: `test_edit_of_rows_that_their_values_identify_ends_the_validation` and `test_rolling_export_with_late_rows_is_no_edit`.
