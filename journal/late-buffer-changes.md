# A slow worker's buffer change compounded

An independent test of the clients slowed one of three workers. A variance of 4.7e4 peaked at 3e8, and a
running maximum of 1,000 ended at 951,089. A change is relative to the buffer's value, and a late total is
applied in every round, so each round multiplied the grown value again.

The leader sees only the sum, and cannot tell late changes from fresh ones. Dropping late changes would leave
slow workers' rows out of the statistics. A worker now encodes the buffers' blocks again for each round, with
the part of its change that the buffer has not made yet.

A late worker with buffers therefore logs one share in each round, as a fast one does. A parent still repeats
the unchanged total of a silent worker, for up to eight rounds. The test is `tests/pytorch/test_late_buffers.py`.
