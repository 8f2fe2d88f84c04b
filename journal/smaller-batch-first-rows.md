# After a lower batch size, a small shard trained on its first rows

An independent test of the connectors recorded the rows of each batch. After `set training.batch_size=256`, a shard of 972 training rows gave the same first 256 in every step.

A shard that fits in one batch is returned in file order, and a changed batch was the start of the first-size batches. A larger size that is no multiple
had the same fault: the first rows counted once more than the others. The batch is now a random sample of those rows, seeded by the cursor.

Shuffling such a shard in the sampler would also work, but changes the rounding of every small job. Exact epochs after a change would need the new size in the sampler,
the file history and the validation sample. The present rule is sampling without bias, so I left it.

Test: `test_a_changed_batch_weights_the_rows_of_a_small_shard_equally`. The test that required the first rows now requires distinct rows of the same batches.
