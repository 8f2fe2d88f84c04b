# A kit with a conflicting amendment stopped no worker

**Found by** an independent test of the operator's tools.

**How it showed.** `stop` with a restored operator's kit failed after 60 s, and blamed the workers' rounds.

**Cause.** A worker applied the query's amendments first, and their conflict skipped the stop request.

**Fix.** The request counts whatever the amendments are.

**Test:** `test_a_kit_with_a_conflicting_amendment_stops_the_workers` in `tests/worker/test_restored_amendments.py`.
