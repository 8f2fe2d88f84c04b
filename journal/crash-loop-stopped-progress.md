# A crash loop limits a job's progress to that worker's uptime

**Found by** an independent test of the core, on five real processes.

**How it showed.** One worker was killed 0.5 s after each catch-up, and restarted 5 s later. In 245 s the job reached position 114, against 1,049 with that worker dead.

**Cause.** Each return causes a rollback at once, until the budget is spent.

**Tried.** Once a worker had cost a start timeout, its rollback waited until its presence was 0.98 again. The same job then reached position 764.
But that discards rounds in which all workers were present. In the fuzzer's stored case `720742` it spent the budget, and the result named four connected workers.
A slow job is better than that, so we removed the rule.

**Test.** `test_the_others_train_during_a_crash_loop_and_one_rollback_repairs_it` is an expected failure.
