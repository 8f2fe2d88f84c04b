# A slow worker's buffer change compounded

An independent test of the clients slowed one of three workers. A variance of 4.7e4 peaked at 3e8, and a
running maximum of 1,000 ended at 951,089. A change is relative to the buffer's value, and a late total is
applied in every round, so each round multiplied the grown value again.

The leader sees only the sum, and cannot tell late changes from fresh ones. Dropping late changes would leave
slow workers' rows out of the statistics. A worker now encodes the buffers' blocks again for each round, with
the part of its change that the buffer has not made yet.

A late worker with buffers therefore logs one share in each round, as a fast one does. The test is `tests/pytorch/test_late_buffers.py`.

A parent still repeats the unchanged push of a silent worker, for up to eight rounds. In simulations, a maximum of 1,000 then ended at 6,272 with 6 workers, and at
1,559 with 30. The roots now note the latest version that changed a buffer by over 0.25% of its scale. While their input has an older entry, they limit
each change to that, so eight reuses overshoot by at most 2%. Skipping such rounds would also stop slow changes, such as a moving average of weights.
Leaving out the reused pushes fails if they are inside a site's sum. The cost is that buffers converge more slowly while pushes are late.
