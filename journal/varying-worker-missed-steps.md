# A worker of varying speed missed steps of a healthy job

**Found by** samples of `status` in a job of 40 real workers, of which four had a third of the speed. One missed a step every 100 to 200 rounds, so 2% to 14% of the samples were `incomplete`.

**Cause.** A slow worker votes with its finished total as soon as an entry arrives. If its next plan no longer counted it as slow, it read that total's rows again, now with more minibatches.
The step applied the first total, and the second then neither started nor ended at the cursor. The first expired before a third was complete.

**Fix.** A worker that has voted with a late total continues after its rows, as [one that was still computing](late-workers-repeated-rows.md) does.

A simulated job of 400 rounds missed 3 steps before, and none on two seeds after. In one run of the real job, all 700 samples of its 264 rounds passed.

**Test.** `test_a_worker_that_is_no_longer_slow_does_not_read_the_rows_of_its_vote_again`.

**Open.** A total ages while it is computed and while the next one is, so two gradients must fit into five rounds. The waits guarantee only one liveness timeout for those.
In simulations with rounds of 0.5 s, a minibatch of 1.2 s missed none of 30 steps, one of 1.5 s missed 5, and one of 1.8 s missed 12. With rounds of 0.05 s, 0.9 s missed none, and 1.2 s missed 13.
Twice the wait would let one tampered worker lengthen all rounds to 0.8 s, so I left it. `test_no_step_omits_a_worker_whose_minibatch_takes_most_of_a_liveness_timeout` is an expected failure.
