# An I/O error made a worker train on a table's removed rows

**Found by** an independent test of the data connectors.

**How it showed.** After EIO on `_delta_log`, a worker read the table as a plain directory, with its removed files. An I/O error
in a log file exited with 2, which systemd does not restart.

**Cause.** `os.path.isdir` answers False after any error, as do `glob`, `os.walk`, `os.path.realpath` and, in later versions of Python, `pathlib`.
The same mistake could drop a shard from `data.shards`, read a hard link twice, lose the rows of a compaction, and take a kit's amendments
for absent. An OSError from a `stat` of the shard ended the scanning thread.

**Fix.** `gradmesh.paths` has queries that raise unless the path is known to be absent. A table's library reports the errno.
A removal waits, and a restart exits with 1, while a new file that may have the removed rows gives an I/O error.

A sweep with `strace -e inject` failed each system call of `gradmesh statistics` on each file of a table in turn. It showed that the libraries
of Delta Lake and Hudi skip a commit whose `stat` fails, and return an earlier version. Delta's version is now compared with the log's
listing, and a Hudi table is read until two results agree.

**Cost.** A Hudi log is read twice. A new file with a permanent I/O error delays removals until it is deleted.

**Tests:** `tests/data/test_io_errors.py`.
