# The upgrade erased a continuous job's debts

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A worker had missed 1,340 of 1,615 rounds under 0.6.0. Soon after the upgrade it had the weight 1, and the audit passed. Its private coefficient was 0.09, and the others' 0.50.

**Cause.** Version 4 counted such a job's debts in steps. The first new step did not convert them, but set them to zero.

**Fix.** That step derives each debt from the worker's missed steps, and the job [repays](continuous-repayment.md) it. So does the first step after a restore of an earlier checkpoint.
The debt of version 4 would not do: it fell by one in each step of the returned worker, although nothing was repaid.

My first estimate used the share of a recent step, and left a worker of four 5% short. A step without it has a larger one.

A debt that version 4 had cancelled in full stays so, and the job has `has_unverified_weights`. I first repaid those too. A stored job that was finished right after its upgrade then named a worker that 0.6.0 had long stopped naming.

A second independent test found the estimate's limits: 0.91 after an outage of two of five workers, and 1.09 after an earlier `set` of the rate, both unreported.
I believed that no log has the overlaps, and only set `has_unverified_weights`. [A later conversion](estimated-continuous-debts.md) bounds that error, and repays the cancelled debts too.

**Test.** `test_a_continuous_job_repays_an_absence_from_before_the_upgrade`.
