# Healthy workers behind slow links were left out

**Found by** independent tests of recorded histories and of wide-area layouts, on real processes. A worker at a round-trip
time of 300 to 600 ms had weight 0 for thousands of rounds. A defended job ended with true weights of 0 to 0.5 for a site on a narrow link.

**Cause.** Every wait was a multiple of the typical round, and a push was dropped after 8 rounds. Rounds without the worker were
fast, so the waits never grew. A term could be shorter than the worker's round trip, so that it never reached a current parent.

**Fix.** The leader extends a round while a worker that is presumably healthy has no valid total in the sum. `DelayMonitor`
carries the evidence up the push tree: late pushes, messages of an earlier term, a change of the parent, and transfers or slow
gradients in progress. The leader announces the wait, so that the others do not charge it to its term. Two further causes
showed in simulation:

- A parent kept a worker excluded from all other sums although the sender that owned it had left. Ownership now ends with that push.
- Workers behind a narrow link pulled each version from a second source, across the same link. They no longer do during a transfer.

**Tried.** Waiting for a fresh push in every round made 1,000 rounds at 300 ms take over 240 s. Reusing a push for up to 8 rounds
gave the same scores (0.774 for all four shards' merchants). An allowance of one link timeout and two rounds dropped a
simulated site for a third of its job, since the copies for co-signers multiply a site's traffic.

The first fix had no limit without the defence. An independent test of it showed that one link of 64 kbit/s then stopped four healthy
workers for minutes. Each wait now has a limit.
That test also found that a slow worker's second hang stopped the job for three times its first. A gradient's expected time is now
the median of the recent ones, not their maximum.

**Cost.** A job runs at the pace of its slowest link. A hung worker, or a site that is lost whole, stops the job once for three
liveness timeouts. Attackers can use the allowance. A defended job still omits, and names, a site that needs more than the allowance.

**Test.** `tests/protocol/test_slow_links.py`.

**Not fixed.** Attackers used to slow a job about twice at most. One that delays its messages is indistinguishable from an honest worker
behind a slow link, so no rule keeps both that bound and the worker's weight. In simulation, an honest worker at 600 ms makes 20 rounds take
4.2 times as long. An allowance of one round for each round, which gives the old bound, omitted a healthy site from 29 of 129 steps.
A feigned transfer that never ends now leads to a backoff (degraded-uplinks.md). `test_a_feigned_delay_slows_a_defended_job_about_twice` is an expected failure.
