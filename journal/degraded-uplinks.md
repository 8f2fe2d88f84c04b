# A degraded uplink stalls the other workers repeatedly

**Found by** an independent test of the network, on real processes, which lowered the uplink of one of five workers to 64 kbit/s.
With the limit on each wait (distant-workers-omitted.md), the four others still stalled for about 40 s in every 70 s.

The simulation of that case showed a worse one, which has not been run on real processes. If the worker accepts connections,
it gets its turn as the leader. With 125 s for each vector, the job then took one round in about 1,000 s, and kept that leader.

**Cause.** Not confirmed. Each parent has its own backoff in `DelayMonitor`, so a new parent probably reports the worker as late
again. A leader's transfers in progress probably keep the others from replacing it.

**Fix.** None yet. Stop the worker.

**Test.** Both cases are expected failures in `tests/protocol/test_degraded_uplinks.py`.
