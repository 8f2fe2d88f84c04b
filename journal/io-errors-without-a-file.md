# I/O errors named no file

**Found by** an independent test of the operator's tools.

**How it showed.** A worker or a command exited with "cannot read or write: Input/output error", which does not tell the kit's disk from the state's.

**Cause.** Python sets `OSError.filename` only in calls that take a path, and not in a read, write or sync.

**Fix.** `add_error_filename` sets it for the commit log, directory syncs, and the other files that a worker reads at its start.

**Tests:** `tests/cli/test_disk_errors.py`.
