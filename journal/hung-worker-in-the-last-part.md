# A hung worker stopped a job's last part for the job's whole time

**Found by** the review of [the same wait in repeated rounds](hung-worker-stopped-a-repeat.md).

**Cause.** The last part waited for every connected worker until the budget was spent, which grows with the job.

**Fix.** That wait ends after 30 start timeouts, or the last part's regular time if that is longer. It grows by what the worker has cost before, so a pause that recurs
after its rollback is covered. A worker that has missed a step is awaited for that time once more, because the tally cannot distinguish it from one that has just restarted.

In simulations of 500 rounds of 1 s, with a start timeout of 1 s, the last 20 rounds took 111 s instead of 688 s, and 112 s instead of 380 s with the defence.
They took up to 211 s if the hung worker's last push counted in one more step.
On five real processes with timeouts of 0.5 s, a job of about 160 s ended 38 s after the hang instead of 169 s.

**Cost.** A job can end without a worker that pauses for longer, and names it.

**Open.** A hang still costs about 20 minutes or a tenth of the job, and a shorter job its own time. The timeout of repeated rounds, 20 s, was rejected:
a loop's validation looks like a hang, and the remaining rounds would end before it.

**Tests:** `test_a_hung_worker_costs_a_long_jobs_last_part_a_fraction_of_the_jobs_time` and `test_the_last_part_waits_for_a_recurring_pause_above_its_timeout`.
`test_a_stalled_worker_delays_the_last_part_only_briefly` is an expected failure.
