# Removing the last worker with rows stalled the job

**Found by** an independent test of the operator's tools.

**How it showed.** `members remove` succeeded although all other shards were empty, and the job then waited.

**Cause.** The command refused only the removal of the last member.

**Fix.** It also refuses that of the last member with rows. The latest version shows which have some, and without one the signed row counts do.
A revocation is never refused, so it warns.

**Cost.** One more query. To move a job's only shard, revoke its worker and add the shard again. Shards without signed row counts count as nonempty
until a version shows otherwise.

**Tests:** `tests/client/test_removal_of_all_rows.py`.
