# A flipped bit in a kit's record of rounds stayed for ever

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A flip in a digit of `outbound-rounds.json` could raise a worker's round, which `status` then showed until the job had passed it. Most other flips made `status` fail until the file was deleted.

**Cause.** The file had no checksum, and keeps the highest round.

**Fix.** It has one. `status` warns of a damaged file, and replaces it from the workers' logs. A file of 0.6.0 is read without a checksum. After damage, a round can be one lower, as with a second kit.

**Test.** `test_damaged_outbound_rounds_are_replaced` in `tests/storage/test_checked_json.py` flips every bit.
