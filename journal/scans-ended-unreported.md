# Scans ended or failed for ever, while `status` was healthy

Independent tests of the connectors and of the libraries' contracts found three ways to a stale model without a report.

| Trigger | Cause | Fix |
|---|---|---|
| A Parquet file is truncated during its validation | The reader for empty pages mapped the file. `mmap` raised `ValueError`, which ended the scanner's thread, and a later truncation would have raised SIGBUS | The reader patches bytes as it reads them. Any exception in a file rejects that file, and any other fails that scan |
| An Iceberg REST catalog does not answer | The client passes no timeout, and ignores the socket default | The child process arms SIGALRM for 60 s around each call, which also ends native clients. The whole child has 30 minutes. These errors and a catalog's outage have the exit code 1, so a service restarts |
| The cache's disk is full, and a file arrives in each scan | A failure counted only if its message repeated, and that had the hash of the file set | Failures are counted. A scan that only postpones a change does not reset the count, which a rolling shard would otherwise do in every second scan |

No timeout ends a read from a hung mount, so a blocked scan must be reported by another thread. A limit on a scan's duration would be wrong,
because validating a large file can take an hour. Every long step already polled its cancellation, so that event now records the time of its latest poll.
After 120 s without one, `rejected_files` has the problem, and its first reader writes the event.

Cost: a table whose log takes over 120 s to read is reported during that read.

Tests: `tests/data/test_scan_failures.py`.
