# `stop` and `audit` ignored a worker that their kit did not list

**Found by** an independent test of the operator's tools, with a copy of the operator's kit from before `members add`.

**How it showed.** `stop` exited with 0 while the added worker ran, and `audit` lacked its findings.

**Cause.** Both took the addresses and the keys from the kit's membership, as did `report`. `stop` also counted a worker as
stopped if a later query timed out.

**Fix.** They first apply the amendments that a sample of workers has logged, at the cost of one query. A conflict does not prevent
that, because its remedy begins with a stop. After a timeout, `stop` asks again, and names the worker after 60 s.

**Tests:** `test_an_outdated_kit_audits_and_stops_an_added_worker` and `test_stop_continues_to_query_a_worker_after_a_timeout`.
