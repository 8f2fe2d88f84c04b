# S3 listings differed from local ones

An independent test of the libraries' contracts and a search of public bug reports found five differences. S3 had its own listing and its own pattern search,
each with a part of the local rules.

| Layout | Result |
|---|---|
| A pattern over Databricks or Spark output | Uncommitted files became workers |
| Hadoop's `NAME_$folder$` beside each prefix | Empty workers, and a larger quorum |
| An empty object with the name of a prefix | A shard of 0 rows |
| A prefix with only skipped files | A shard of 0 rows |
| A key with `//` | `Path` took the rest for an absolute path, so requests went to another bucket |

The second listing is deleted. A prefix now yields entries like those of `os.scandir`, from one recursive request for each scan, and the local code runs on them.
So Spark's and Databricks' markers are applied in S3, where they were refused. Tables are still refused.

PyArrow cannot open a key with `//`. Such a key gets a placeholder in its path, so it is an unreadable file like any other: `check` refuses it, and a worker reports it and continues.

Two faults of scans are fixed with it. All objects had the inode 0, so a replaced one looked like a file that is still being overwritten, and blocked others.
An archived object counted as a temporary I/O error, which stops a start. It now counts as one without permission. PyArrow loses the error if the requested range is shorter
than the error's text, so an archived object of a few hundred bytes is still an I/O error.

Tests: `tests/data/test_object_layouts.py` runs 20 layouts against moto and against directories. No real S3 service was used.

One independent script allows a worker to reject the key with `//`, but then requires `status` to exit with 0, which a rejected file prevents. Without that requirement it passes.
