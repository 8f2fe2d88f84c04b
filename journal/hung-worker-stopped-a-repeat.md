# One hung worker stopped a job after any rollback

**Found by** an independent test of the core, on seven real processes.

**How it showed.** One worker's sync or gradient blocked, and the others trained on. After another worker's restart caused a rollback, the job took no step in 180 s.
It now takes about 730, as with a killed worker.

**Cause.** A repeated round waited for every connected worker until the budget was spent, which takes about the job's whole time.

**Fix.** Before the last part, a repeated round waits only for the workers of the latest step or rollback. A rollback therefore records who was present in its round.
The wait ends after the start timeout plus what that worker has cost before, and at most 30 start timeouts. With a constant timeout, a longer pause that recurs
at one position, such as a loop's validation, would cause a rollback each time.

The first form of this rule also gave up on a worker whose snapshot was still in transfer. The leader now keeps waiting during a transfer, and shows that to its
co-signers by charging the worker. A rollback ends the backoff of the workers in its round, because a backoff hides their transfers.

**Cost.** A longer pause in a repeat causes another rollback. A disk that stalled for 20 s, worked for 2 s and stalled again stopped the job for about 50 s.

The last part has [a longer timeout](hung-worker-in-the-last-part.md).

**Tests.** `test_the_round_after_a_rollback_waits_for_a_transfer_beyond_the_start_timeout`, `test_a_stalled_worker_does_not_stop_a_repeat` and `test_a_repeat_waits_for_a_pause_that_recurs_at_the_same_position`.
