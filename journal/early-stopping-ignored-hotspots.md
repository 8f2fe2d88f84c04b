# Early stopping ignored the shards that had the frauds

**Found by** an independent test of the defence. In an honest job in which 2 of 20 shards had 5% frauds and the others 0.05%, an MLP returned a later, overfitted version
with 6% to 25% more held-out loss than the undefended job. Nobody was named.

**Cause.** Each worker's change of validation loss was clipped at the third largest one, and an outlier at `2 / n` of the median loss. A shard with a hundred times the positives
has about that multiple of the change, so the two shards that showed the overfitting counted like shards with hardly any positives.

**Fix.** A shard's change also passes up to half of its label rate's excess over the job's. All such allowances add up to at most half of the job's rate `p`, whatever the statistics say,
and the loss of a constant score is about `p * (1 - log(p))`.

The allowance must work in both directions, because the others can worsen while the hotspots still improve. A liar could then worsen the best version by its allowance at every validation.
So `ModelProgress.validation_excess` adds up what the others have lost with the best versions, and the allowances of `f` workers bound that sum. A factor on the rank limit was the first idea.
It has no unit of loss, and a factor of 100 lets one liar outvote all others for ever.

The test's job now selects position 60, as the undefended one does, with 0.1% more loss.

**Cost.** A hotspot's loss alone does not make the job skip rounds, because a liar could then end a slowly improving job. That job ran 400 rounds instead of 240.

**Tests:** `test_a_defended_job_follows_the_validation_loss_of_the_shard_with_the_positives` and `test_a_lying_hotspot_cannot_worsen_the_best_version_step_by_step`.
