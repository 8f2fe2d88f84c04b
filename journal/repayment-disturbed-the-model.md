# A repayment left the model oscillating or overfitted

**Found by** the kill campaign and the fuzzer: an unnamed weight was 2.6% high on real processes, and 19% low in a simulation. Under churn, a simulated worker with many rare keys had 5% more loss.

**Cause.** A weight factor of up to 4 ran until 42 steps before the end, and no account recorded it. It also multiplied a shard's gradient, but not `l2` on the rows that only that shard trains.

**Fix.** The factor is at most 2, ends early enough to decay, and counts in the result. `Step.shard_factors` gives owned rows the same factor on `l2`. The stored fuzzer case passes, and the job with rare keys has 2.4% more loss, where another seed costs 2.5%.

A stored case with `tracking.overlap` ended 3% low after a restore of its start, because only a new job took its first step without overlap. Both now do.

**Cost.** An absence after 60% to 70% of a job can no longer be repaid, so it costs a repair or, under churn, a name.

**Tests.** Stored cases 9101191 and 9100112, `test_churn_does_not_overfit_an_mlp_with_many_keys_and_epochs` and `test_a_repayment_multiplies_the_penalty_of_the_owned_rows`.

**Open.**

- A sparse table's penalty, and that of rows without an owner, lack the factor.
- A restore in mid-job empties the pipeline of `tracking.overlap`, so at a rate at which the model oscillates it ends in another phase.
- After an upgrade from 0.4.0 there is no checkpoint to restore, and the right repayment depends on a memory that the ledger does not know. Nothing was tried.
