# A worker with an emptied shard left the objective unnamed

**Found by** independent tests of the operator's tools, of data input, of client histories and of the protocol.

**How it showed.** A worker restarted on an empty mount point, or on a CSV file with only its header. Its true weight ended at 0, and the audit passed.
Conversely, a worker that was provisioned without rows and never started was named as missing.

**Cause.** The tally took `is_empty` from the worker's latest report, and exempted such a row from every check.

**Fix.** The manifest and the amendments say who has rows.

- A worker that was provisioned with rows and starts without any exits with 2, and names its shard.
- The roots count a total without rows as absent, if its worker should have rows or has had some. That also covers changed code and PyTorch loops.
- A member that was provisioned without rows is exempt whether or not it reports, until its shard gains rows.

An independent test of the fix showed that a rollback erased the weight by which the roots knew that a loop had had rows. They now use its count of totals.

An amendment stores 0 both for an empty shard and for one that the operator did not describe. Such a worker is named if it never reports.

**Cost.** A mask in each version's delta.

**Tests:** `tests/protocol/test_empty_shards.py`.
