# A debt was repaid at another weight than it was missed at

**Found by** an independent test of `members update`, on real processes.

**How it showed.** With `data.weighting = "rows"`, one of two equal shards was absent for 380 rounds. Both then shrank to a tenth, and were updated. The final model had 0.33 as much of that shard as of the other, and reported 0.991.

**Cause.** A debt is a share for a weight of 1. An update changed the weight and left the debt, so steps that were missed at the weight 1 counted as repaid at 0.1. A successor with another weight had the same mistake.

**Fix.** The debt, its deviations and the worker's share so far change in inverse proportion to the weight.

**Limit.** A deviation is still compared with the memories' common shares. That overstates it after a shard has shrunk. After a growth, it is relative to the weight that the shard has now.

**Test.** `test_a_debt_keeps_its_size_when_the_weight_changes`.
