# A crash loop limited a job's progress to that worker's uptime

**Found by** an independent test of the core, on five real processes.

**How it showed.** One worker was killed 0.5 s after each catch-up, and restarted 5 s later. In 245 s the job reached position 114, against 1,049 with that worker dead. It now reaches 764.

**Cause.** Each return caused a rollback at once, until the budget was spent.

**Fix.** Once a worker has cost a start timeout, it counts as absent for that decision until its presence is 0.98 again. One rollback then repairs the whole loop.

**Cost.** That worker's later rollbacks discard up to 39 more rounds. A loop with a longer uptime still causes one at each return, as any does
while the repeated rounds are within 5% of the job, and in the rounds that wait for fresh totals.

**Test.** `test_the_others_train_during_a_crash_loop_and_one_rollback_repairs_it`.
