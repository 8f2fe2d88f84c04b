# A slow worker had no say in early stopping

**Found by** a review of this journal, and confirmed in simulation. One of six workers had a third of the speed, and its validation loss
dominated the objective. The job returned round 40, which the others preferred, instead of round 80. Nobody was named.

**Cause.** Only a total of the validated version has its loss. A slow worker reported an older total at once, so the round closed without its loss.

**Fix.** All older totals expire at a validation. The worker reports that it has none, and the leader waits as for any slow gradient.

**Cost.** One round in 20 takes up to two gradients of the slowest worker.

**Test.** `test_the_validation_loss_of_a_slow_worker_counts` in `tests/protocol/test_stopping.py`.
