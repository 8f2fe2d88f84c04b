# A neutral zone closed connections in use

**Found by** an independent test of wide-area layouts. With 111 workers and a soft limit of 128 descriptors, the ratio of 900
workers to the default, a job logged 2,513 link failures and reached round 7 in 120 s.

**Cause.** Inbound connections had a fixed 3/8 of the soft limit. Beyond that, each new one closed another, whose worker dialed again.

**Fix.** A worker raises its soft limit. All kinds of connection share one limit, which is 960 of 1,024 descriptors. A worker that
must still close a connection in use logs the limit and the remedy.

**Cost.** At the limit, up to 16 unauthenticated connections can displace authenticated ones. The user's code inherits the higher limit.

**Tests.** `tests/transport/test_connection_limit.py` and `test_a_worker_raises_its_descriptor_limit`.
