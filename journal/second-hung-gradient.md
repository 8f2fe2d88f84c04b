# A second hung gradient was awaited eight times as long

**Found by** the fuzzer, in steering seed 9800061.

**How it showed.** A worker's first gradient hung for two start timeouts. When its next one hung too, the small job stopped for minutes.

**Cause.** A gradient is overdue after eight times its usual duration, which was the upper median of up to three samples. With one or two samples, that was the hung one.

**Fix.** It is the lower median, so a long duration needs two samples. With one sample, the limit is at most that of a first gradient.

**Cost.** A worker whose single minibatch takes longer than two start timeouts is absent during the end of its second gradient too, and from its third on sets the pace. Two hangs in three gradients still count as such a worker.

**Test.** `test_a_workers_hung_first_gradient_does_not_lengthen_the_wait_for_a_later_one` in `tests/protocol/test_stalls.py`.
