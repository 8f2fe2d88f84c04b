# A row of the next hours moved the window

A review of the manual's limits listed this. Only a time over a day ahead rejects its file, so one row 20 hours ahead took a third of the rows out of a two-day window, unreported.

| Option | Objection |
|---|---|
| A shorter tolerance | A local time without a zone, or one that is marked as UTC, is up to 14 hours ahead |
| Cap the newest time by the clock | A restart would read other batches |
| Ignore the newest rows after any gap | Nights and dates have gaps |
| **Ignore up to 1% of a file's rows, if they are over an hour ahead of both its other rows and its modification time** | Chosen. A zone shifts all rows, and no true row is newer than its file. The file's time is in the history, so batches repeat |

Without `label_delay`, those rows are still trained on, so a wrong verdict only keeps the window's start earlier. The time column is read only if the newest file has rows over an hour ahead of itself.
A copy that is made after the stray time hides it, but by then that time is no longer ahead.

Test: `test_stray_times_of_the_next_hours_do_not_move_the_window`, in three zones.
