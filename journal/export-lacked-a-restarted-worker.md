# A continuous job's export lacked a third of a restarted worker

**Found by** an independent test of the record of clients' requests, on real processes. After one restart, the first export that passed had 0.59 to 0.67 of that worker, and reported 1.0.

**Cause.** An export is a moving average, which still has the rounds of the absence. The ledger counted that only for custom models, and never for an added worker.

**Fix.** It counts for all models, and from 1 for an added worker. That alone left 0.95, because the estimate was linear: without a worker that has the part `p` of the frauds, the bias moves by `-ln(1 - p)`, and not by `p`.
That is twice as far for 0.8 and four times for 0.98, so the deficit counts four times. The same case then had 0.982 and 0.1% more loss, where the job has 0.985 without a fault.

**Cost.** Exports name a returned or added worker for up to 2.7 times `decay_rounds`, which is 1,060 rounds by default. After an absence of 60 rounds it is about 790, for 60.

**Tests.** `test_the_weight_in_a_continuous_model_is_that_in_its_average_until_the_result` and `test_a_continuous_jobs_average_lacks_an_added_worker_at_first`.

**Open.** A continuous job still repays nothing, so a model that forgets nothing lacks the worker for good. A surplus above 2% would make each export wrong for a model that forgets, and one below takes 50 times the absence. Nothing was built.
