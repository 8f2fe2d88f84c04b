# A buffer that all workers wrote equally got another value

An independent test of the PyTorch clients found it. With one slow worker of four, the pruned entries of a mask ended at -0.043. After a restart of all workers, a buffer was halved twice.

A buffer's change travelled as a gradient. The mean lacked the slow worker's change in its round, and then had it twice, from a late total.
And that change did not count as a write, so a restart ran none of the discarded rounds in which flags catch up.

| Option | Why not |
|---|---|
| The median of the changes | An entry has at most 65,536 such numbers, and a mask is as large as its layer |
| Divide the mean by the part of the workers that have the change | A mask needs exact zeros |
| A digest of the buffer in the report's structure, of which the most common one wins | BatchNorm gives each worker another structure, so one worker would decide the round's edits |
| **The digest's bytes as numbers, with a checksum** | Chosen |

An entry has the median of each number. If most workers have one digest, the medians are that digest, and its checksum holds. Otherwise they mix several, and it fails.
In the first case each worker keeps the value that its own loop wrote, and ignores the mean for that buffer until most workers change it again. A worker that lacks the value loads the next checkpoint.
Only a buffer that the previous step did not average has a digest, so BatchNorm costs nothing.

A buffer that is written in every round from the first one on still takes the mean. Factories do not use digests, because an export replays their log without rows.

The tests are in `tests/pytorch/test_occasional_writes.py`.
