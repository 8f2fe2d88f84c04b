# A debt was repaid at another weight than it was missed at

**Found by** an independent test of `members update`, on real processes.

**How it showed.** With `data.weighting = "rows"`, one of two equal shards was absent for 380 rounds. Both then shrank to a tenth, and were updated. The final model had 0.33 as much of that shard as of the other, and reported 0.991.

**Cause.** A debt is a share for a weight of 1. An update changed the weight and left the debt, so steps that were missed at the weight 1 counted as repaid at 0.1. A successor with another weight had the same mistake.

**Fix.** The debt, its deviations and the worker's share so far change in inverse proportion to the weight.

A second independent test then had 0.945 of a grown shard of a continuous job, after a later absence. Such a job left [1.5% unpaid](continuous-surplus.md) of the share of a worker that had always had that weight. So it did for an added worker.
The repayment and the name now follow the worker's own share.

**Limit.** A deviation at a finite memory is still compared with the common share. That overstates it after a shard has shrunk, and can understate it by about a third after a growth or an addition.

**Tests.** `test_a_debt_keeps_its_size_when_the_weight_changes`, and `test_a_continuous_job_repays_an_absence_to_the_workers_own_share`.
