# A changed batch size skipped rows

A review of the manual's limits listed this. After `set training.batch_size` to no multiple of the first size, a minibatch was a random sample of whole first-size ones.
With 64 instead of 512, a pass over the shard omitted seven eighths of its rows, and decoded them all.

Cursors must keep rising, and the file history is indexed by them. So only the sampler changes: a cursor now stands for `size / stride` rows of its sequence, and the learner just concatenates.
That needs no state, unlike an offset from the cursor of the change, which a lost state directory would forget.

**Cost.** The position in the sequence jumps once at the change, so a shard in segments loads one, as at a restart. With a multiple of the first size, the rows are as before.

Test: `test_a_changed_batch_skips_no_row`, which was an expected failure, and now uses a real shard.
