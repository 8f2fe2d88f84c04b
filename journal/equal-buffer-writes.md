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
In the first case each worker keeps the value that its own loop wrote, and ignores late totals' changes. A worker that lacks the value loads the next checkpoint.
Only a buffer that the previous step did not average has a digest, so BatchNorm costs nothing.

A buffer that is written in every round from the first one on still takes the mean. Factories do not use digests, because an export replays their log without rows.

The tests are in `tests/pytorch/test_occasional_writes.py`.

## What the first version broke

An independent test of this fix found two regressions, both with a counter of rare positives, on which two of three workers often agree by chance.

- After one agreement, the mean was ignored until most workers changed the buffer again. The counter ended at 92.4 instead of 108. The mean is now ignored only for the five steps in which a late total can count, and a buffer whose change has once differed is a statistic for good.
- The third worker marked its state as inexact. Once that had happened to all three, nobody certified a checkpoint, and the job never ended. It no longer does: a differing state is replaced at the next checkpoint anyway.

A counter whose first change is an agreement by chance can still be off by the changes of a few rounds.
The same test found that the upgrade from 0.6.0 repeated a buffer's write, because that release had not recorded it. A restarted loop that reads `round` now discards its first body in that case too.

## The last write to a buffer that takes the mean

An independent test copied a weight into a buffer after each `step`, with the default of two minibatches in a round. That changes the buffer in round 0, so it takes the mean, and no step follows the last change. The export lacked it without a message.
It now gives a warning, whose remedy is a frozen parameter. By reading, neither way to keep the write is safe, and I built none:

- With digests in round 0, BatchNorm's equal counter would make every such module a writing one, whose replay needs its bodies.
- Keeping the last change of such a buffer gives each worker its own final checkpoint after a forward pass in training mode. From 20 workers on, that ends the job as a dispute.

Test: `test_the_last_write_to_an_averaged_buffer_is_reported`.
