# A flipped bit in a kit's record of rounds stayed for ever

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A flip in a digit of `outbound-rounds.json` could raise a worker's round, which `status` then showed until the job had passed it. Most other flips made `status` fail until the file was deleted.

**Cause.** The file had no checksum, and keeps the highest round.

**Fix.** It has one. `status` warns of a damaged file, and replaces it from the workers' logs. A file of 0.6.0 is read without a checksum. After damage, a round can be one lower, as with a second kit.

**Test.** `test_damaged_outbound_rounds_are_replaced` in `tests/storage/test_checked_json.py` flips every bit.

## The table of processes

I flipped one bit in each field of a finished run's table, and compared the output of `status`, `audit` and `train`. Only a worker's `round` changed anything: `status` showed 16,779,216 for 2,000. A running worker overwrites that field, and no decision of a job uses it.
It stays open, with an expected failure in `tests/client/test_status_rounds.py`. The field keeps a round from falling when a stopped worker loses its disk, so the log cannot replace it, and a checksum needs another layout than that of running workers of 0.6.0.
