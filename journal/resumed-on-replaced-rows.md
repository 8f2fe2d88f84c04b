# `train` resumed on edited files of a log or of a large directory

A review of the manual's limits listed this. With a time column, or above 32 GiB, `train` compared no file, so it returned the old model for new data, or a mixture.

**A large directory** now has sizes and modification times, which the listing has anyway. A digest of the ends of each file would cost two requests for each of 100,000 objects, and miss a corrected label.
A copy loses its times, so they count only at an unchanged path. Restoring a backup in place without them needs `members update`.

**With a time column**, bytes tell nothing: late labels, a growing file and a rolling export are the documented use.

| Option | Objection |
|---|---|
| Compare the files that are older than `label_delay` | Without that key all are, so today's growing file would be refused |
| Refuse only a finished run | A stopped one would still mix both data sets |
| **Sample labelled rows, and refuse a file that has lost most of them within its present times** | Chosen. A row that has moved to another file counts as present |

**Limits and cost.** An edit of a minority of a file's rows passes, as a correction. A start reads the first chunk of up to 1,024 files. Runs of earlier releases have no samples.

Tests: `tests/launcher/test_edited_directories.py`.

An independent test of this fix erased a column in a file before the window, and `train` refused to resume. Sampled rows before the present window no longer count.
It also reversed the one early label of a file within `label_delay`. Only rows whose labels are due are sampled now, and only from a file that has 16.
