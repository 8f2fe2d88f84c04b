# The recovery that reuses an address was refused in both orders

**Found by** an independent test of the operator's tools.

**How it showed.** For the only dialable worker, `members remove` refused to disconnect the job, and `members add` refused its address.

**Cause.** Only `members revoke` may disconnect a job, and neither the page nor the message said so.

**Fix.** Both name it. `test_workers_follow_the_successor_of_their_only_relay` runs that order.
