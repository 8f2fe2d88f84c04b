# Early stopping ignored the heavy shards of a defended job

An independent test of default jobs found this. Under row weighting, two of 21 shards had 99% of the objective. The job returned
the model of round 40 or 60, with 17% to 20% more loss than scikit-learn's optimum, and named nobody.

The defence clips each worker's change of validation loss to a size that several workers reach. The losses were multiplied by their
weights first, so a shard of weight 10 was clipped to the size of one of weight 0.01, and the small shards decided.

The clip now applies to the unweighted changes, and the weights after it. Parents already refuse a weight that differs from the
manifest's. A liar's influence on the selection is thus proportional to its weight, as that on the gradient is. The gain of a clipped
worker can now also prevent a skip.

`test_defended_job_follows_the_validation_loss_of_its_heavy_shards` in `tests/protocol/test_stopping_evidence.py` shows the bug.
