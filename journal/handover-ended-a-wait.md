# A handover ended the wait for a restarted worker

**Found by** an independent test of the replicated state, on four real processes. One was behind a link of 1.2 Mbit/s, and was restarted once.

**How it showed.** The job waited for that worker at its last round. After 30 s it repeated all its rounds instead of rolling back, spent its budget, and named the worker.

**Cause.** The term ended during the worker's snapshot. After an idle version, the new leader waited only for connected workers, and this one connected 0.1 s after the others.

**Fix.** A term's first round waits for the workers that the preceding idle version awaited, while they reconnect.

**Cost.** If such a worker is dead, a handover during the wait adds three liveness timeouts and three typical gradients.

**Test.** `test_a_handover_does_not_end_the_wait_for_a_restarted_worker`.
