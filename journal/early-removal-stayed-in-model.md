# A worker that was removed early stayed in the model

**Found by** an independent test of the core, on real processes. With `l2 = 0`, a worker was removed in round 33 of 2,000. Its merchant kept 25% of its logit, unnamed.

**Cause.** The tally tolerated a removed worker in 2% of the rate. An adaptive optimizer learns a private key in fewer steps, and no later gradient touches that key.

**Fix.** Every step from a removed worker's first one on counts as wrong, so the job always rolls back to the initial model.

**Cost.** A removal in the first 2% of the rate now repeats those rounds.

**Test.** `test_an_early_removal_leaves_nothing_of_that_worker`.
