# A rate that the loop sets hid a wrong weight

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A loop wrote a cosine rate into `param_groups`. One of three workers was absent from round 500 to 930 of 1,000.
Its true weight ended at 0.02, and every worker logged full weights.

**Cause.** Without a scheduler, the tally took every rate for the peak. It counted the last rounds, whose rate is near 0, as a full repair.

**Fix.** The [rollback](undertrained-returned-worker.md) discards the rounds that lacked the worker, whatever their rates were. The same job now
returns from round 933 to 506, and ends with true weights of 1.00.

An absence of up to 1% of the remaining rounds is not rolled back. Such a loop's rates are still taken as constant, so an absence directly before
a steep drop of the rate can be a larger part of the true sum.

**Cost.** That of the rollback.

**Test:** `test_a_returned_worker_has_its_result_although_the_rates_are_unknown` in `tests/protocol/test_rollback.py`.
