# A slow worker had no say in early stopping

**Found by** a review of this journal, and confirmed in simulation. One of six workers had a third of the speed, and its validation loss
dominated the objective. The job returned round 40, which the others preferred, instead of round 80. Nobody was named.

**Cause.** Only a total of the validated version has its loss. A slow worker reported an older total at once, so the round closed without its loss.

**Fix.** All older totals expire at a validation. The worker reports that it has none, and the leader waits as for any slow gradient.

**Cost.** One round in 20 takes up to two gradients of the slowest worker.

**Test.** `test_the_validation_loss_of_a_slow_worker_counts` in `tests/protocol/test_stopping.py`.

## A long validation was not awaited

**Found by** an independent test of the waits for slow workers, on real processes without a fault. Four workers had equal speeds, and shards of
3 x 2,000 and 70,000 rows. The largest shard's validation took 70 ms, and a minibatch 20 ms. Its held-out loss was 0.3736 instead of 0.2905,
after 2,000 rounds instead of 482. Nobody was named.

**Cause.** Only the worker expired its total, and only a worker with slow gradients reported that. The parent of any other kept the previous push,
which satisfied the leader's wait.

**Fix.** At a validation, every parent drops the pushes with an older total, so the leader waits as for any late worker. A validation counts as a slow
gradient while its round is open, so it may exceed three liveness timeouts. The worker discards its older total, whose reuse after the validation
would cause a second wait for a hung worker. The same job now ends with 0.2904 after 482 rounds.

Ignoring older totals only in the leader's wait would leave a hung worker in that sum, and cost a second wait when its push expires.

**Cost.** A worker that hangs inside a validation costs the longest wait, 40 s by default, instead of 6 s. A validation that exceeds that wait
is left out. In a simulation with validations of 60 s, the audit named the worker. Raise `network.start_timeout_seconds` for such a job.

**Test.** `tests/protocol/test_stopping_waits.py`.

## A feigned validation

A review asked whether a faulty worker can stall a job with long validations. In a simulation of 20 workers and 100 rounds, which takes 2.1 s, it could
only slow the job, within the allowance for a feigned slow link. The leader announced it as slow in each case.

| The worker reports a validation | The job takes | The audit names it |
|---|---|---|
| That never ends | 63 s | Yes |
| Of 15 s, in every 20th round | 77 s | No, it has its weight |
| Of 15 s, with every gradient | 29 s | Yes |
