# A degraded uplink stalled the other workers repeatedly

**Found by** an independent test of the network, on real processes, which lowered the uplink of one of five workers to 64 kbit/s.
With the limit on each wait (distant-workers-omitted.md), the four others still stalled for about 40 s in every 70 s.

The simulation of that case showed a worse one. If the worker accepts connections, it gets its turn as the leader. With 125 s for
each vector, the job then took one round in about 1,000 s, and kept that leader.

**Cause.** Each parent had its own backoff, so every new parent reported the worker as late again. A leader chose any successor that
answered its probes. Without the defence, transfers excused a leader's delay without a limit.

**Fix.** The leader announces the workers for which a wait is about to time out, and every worker records them in its `BackoffTable`. They are
not awaited for up to 16 times their failed waits, or until a version lists them or a recent push arrives. If a transfer was in progress, they get
no handover either. `LeaderTimer` limits the transfers of one round, and raises that limit if the next leader is as slow.
On five real processes, an uplink of 400 kbit/s for 1.5 million parameters paused the job once in 170 s, for 47 s. Before the fix, it did so twice.

An independent test of that fix found that a worker with a slow gradient was exempt from its backoff. With 250 s for a minibatch, every round then
waited 6 s in vain. The backoff now applies to every late worker, and the same job on real processes kept its 10 rounds a second.
That caused a regression, which backoff-of-a-slow-worker.md describes.

A worker that was left out queued up to four vectors for each new parent. They shared its uplink, so none arrived soon enough to end the backoff.
It now sends one push at a time during that backoff. On five real processes with 300,000 parameters, an uplink rose from 96 to 600 kbit/s.
The worker was back after 101 s. Before, it was still out after 180 s.

**Tried.** Denying the handover after every failed wait excluded workers under blocked dials, which only a handover reconnects.
Retrying a replaced leader after a few seconds stalled the job twice, and did not readmit it.

**Cost,** in simulations. If all five uplinks fall to 15 s for a vector, the job holds two elections before it continues, and four at 60 s.

**Open.** The first wait still pauses the others. A shorter limit would omit healthy workers on slow links again (distant-workers-omitted.md).
Vectors that are already queued must drain first. A link that needs over 10 liveness timeouts for one push does not end its backoff early:
in simulations, a worker returned at 15 s for a vector, and not within 250 s at 25 s.

**Test.** `tests/protocol/test_degraded_uplinks.py`.
