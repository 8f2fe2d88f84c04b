# One file blocked all later ones, or a start

Independent tests of the connectors, and a search of public bug reports, found these.

| File | Cause | Fix |
|---|---|---|
| An overdue null label in a later row group | Only the first row group was tested if all were selected | All are |
| No `id_column`, or an invalid one | The scanner encoded without the roles, so the sampler failed after it | Both use `SourceReader` |
| A link without a target | The listing took it for a directory | It is reported, and the other files are used. `check` still refuses it |
| Pending rows without a weight | The scanner parsed all rows, and `check` only those in the window | Under `label_delay`, a missing weight is a missing label, and both columns may be absent. All three readers drop the rows outside the window before they parse the rest |
| An archived partition before the window | Its footer was read for its times | An unreadable file is skipped if its partition precedes the window |
| An unreadable subdirectory, one with a failed Spark job, or a missing file of a table at a first start (found by searching for the same mistake) | The listing raised for the whole shard | A worker omits and reports that part. A scan still fails if the part has accepted files, so that they stay in use |
| A new delay after `set` | The scanner kept the first one | Each scan has the present window, and validates rejected files again once that changes |

The class is a file that passes the scanner and fails the sampler. So an error of the sampler that names a file now rejects that file, whatever the scanner found.

An accepted file that was overwritten by an invalid one blocked all changes on purpose, and made a restart exit with 2, so that its rows could not be lost.
But a service does not restart after that code, so a crash during a copy removed the whole worker. Now the running worker keeps the loaded rows and takes other changes.
A restart trains on the other files. Both report the file, and `status` fails. A file that keeps changing delays others for 10 scans, whatever its format.
So does a file with an I/O error, or an invalid compressed one, that may have the rows of a deleted file. An I/O error at a start still exits with 1, because it may pass.

After an invalid file, a start validated all newer files, which can be terabytes, and in segments on the training thread. It now stops after 256 MiB of valid ones.

Tests: `tests/data/test_scan_failures.py`. Those in `test_changed_files.py` that required an exit now require the other rows and the report.
`test_random_changes.py` mixes invalid files, deletions, window changes and restarts, and compares the rows with a model of the directory. It passed 20 seeds in memory and 20 with a small budget, and keeps two of each.

One real worker had a shard in segments: 17 million rows of 99 features, 6.3 GiB encoded. It took a new file beside an invalid one, was killed and restarted, and then lost and gained a file.
After each event its batches came from exactly the valid files, and `status` failed only while the invalid one existed. It had at most 780 MiB resident and 3.3 GB of cache at those four times.
