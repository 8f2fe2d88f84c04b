# A flipped bit in a shard's record went unnoticed

**Found by** an independent test of the operator's tools, and by flipping a bit in each kind of file of a state directory.

**How it showed.** With a bit flipped in `signed_digest` of `shard-identity.json`, a worker refused its own grown shard at every start, and blamed `members update`.

**Cause.** That file and `shard-files.json` counted as lost only if they were no valid JSON. Most flips in a digest, a size or a step index leave it valid.

**Fix.** Both end in a checksum field, and a mismatch counts as a lost file, which the start replaces. Earlier releases ignore the field, and their files have none. The start logs `damaged_record`.

**Test.** `tests/storage/test_checked_json.py` flips every bit of both files. `test_a_damaged_record_is_logged_and_replaced` runs a worker.
