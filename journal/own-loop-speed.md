# The time of a round in a program's own loop

## Problem

A loop with a sparse table of 2.6M values took 184 to 216 ms a round, and 15 to 25 under DDP. Every stage handled the whole table, with 64 bits a value.
All figures are from 4 workers on 4 cores of a virtual machine whose other cores, and whose disk, were busy. Equal runs differed by up to 30%.

## Changes

The first four rows are from `python -m benchmarks.performance.own_loop sparse mesh`. The others are from the peers' `reduced` task, with its custom row optimizer.

| Change | Its own gain |
|---|---|
| Gradients and steps have only the rows in use | About 200 to between 30 and 52 ms. With 500,000 rows a round takes 6.0 ms of CPU, and with 5,000 6.4 |
| 16 bits for a large table, and a new width of 32 for the dense part | CPU 17 to 14 ms. On the 40M model 620 to 510 ms, in single runs |
| A poll's packets are sent before the learner's call starts | In one trace, the leader's step held the GIL for 3.8 ms of a send. The median did not change beyond the noise |
| No periodic checkpoint, as an experiment | About 2 of 38 ms. Not kept: the log's size is counted in stripes, so small entries cause one every 32 rounds |
| A custom optimizer gets a sparse gradient | Not timed alone. It got a dense one, which cost two passes over the table |
| The last `step` returns before the worker exits | 3.2 s once, which was 40% of a job of 30 rounds |
| A sample precedes the search for zeros | A send of 2.5 MB takes 2 ms instead of 8 to 12, and a write 5 instead of 17 |

## Which optimizer gets a sparse gradient

The manual promises that any optimizer works with `sparse=True`, and most raise an error for a sparse gradient. A fallback after an error would follow half a step.
Giving every custom class a sparse one, as PyTorch does, would break released programs. So a copy with two rows of each tensor takes two steps, without the hooks. Any error selects dense gradients.

## Bits

Dense tensors had 64 bits because an unscaled feature's gradient rounds away its neighbors'. With 32, gradients that differ by a factor of a million give PyTorch's result within 1e-5.
A row has its own exponent, so I expected 16 bits to be as exact. They are not: a value that oscillated around its optimum ended 5e-4 off, half of Adam's step.
The loss of `reduced` is within 0.02% of DDP's, so tables keep 16. Fewer bits were not tried for a loop.

## Result

Three alternating runs:

| Job | DDP | gradmesh | With the state directory in memory |
|---|---|---|---|
| `own_loop sparse`, median ms | 22.5, 28.3, 29.4 | 30.1, 34.1, 33.7 | 21.7, 27.5, 26.9 |
| `own_loop large`, 40M, median ms | 577, 1042, 913 | 775, 848, 976 | |
| `reduced`, 80 rounds, seconds | 7.3, 7.8, 7.9 | 9.1, 10.7, 9.6 | |

The goal of DDP's time is missed by the two syncs that a round has in series: the vote's and the entry's. In a trace of 33 ms, they took 10. The rest was the sum 1.4, the
entry's transfer 6, the step 8, the body and the encoding 4, and the push 3. The checks for edits and writes take about 2 ms, in a dozen calls of 0.1 to 0.3 ms, so I left them.
Sending an entry before the leader's sync would save one of the two, but nothing may be sent before it is durable.

A later profile, with 4 workers on 3 busy cores, had DDP at 24 to 26 ms with 11 to 13 ms of CPU a worker. gradmesh had 35 to 39, with 20: 9.4 on the loop's thread, where DDP has 6.1, 8.6 on the event loop, and 2.5 on other threads.
Two experiments bound what is left. Without stripes, which sent 13 packets a worker for a total of 150 KB, the event loop had 5.8 ms. Without any sync either, a round took 28 to 31 ms, which is still above DDP.
The 3.3 ms that the loop's thread adds are spread over the write checks, the report and the loader's random streams, none above 0.6 ms. So no change in `pytorch/` can meet the goal, and I made none.

A third profile, of the time with the GIL, was as flat. The largest item that gradmesh adds on the loop's thread is the check for writes, at 8%, and on the event loop the wake-up of other threads and the socket writes, at a sixth each.

## Memory

The sparse 40M loop with `SparseAdam` peaks at 1.0 GiB in its rounds, at 1.6 with the final checkpoint, and at 1.8 after a restart. It computes again 9 s after its start.
A dense 40M loop with Adam peaks at 2.3 to 2.5 GiB, and at 3.0 to 3.4 after a restart, because each of its vectors has 160 MB. The restart figures include a copy of the state for the counter offsets, which I then removed.

`own_loop dense mesh --workers 3` peaked at 2,707 to 2,784 MiB, against 1,218 under DDP. One cause was the `grad` that a parameter has between steps, which was filled with -0.0 and so took 160 MB although most loops discard it.
Now only its first 4,096 values are written, and the other pages are never mapped: 2,557 to 2,658 MiB. Of the rest, PyTorch, the model, Adam and the gradients have 970. Two retained pushes, two totals and free blocks of the pool have about 1,050, and a checkpoint's copy has 480.
Views instead of that copy would be wrong if the loop wrote to `optimizer.state` while the file is written.
At a peak of 2,570 MiB, the pool had four or five vectors of 160 MB in use, and 270 to 590 MB free. A round needs two of the free blocks again while the checkpoint is written, so releasing them cannot reach 2 GiB.
That needs one retained push and one total instead of two, or 16 bits, which cost accuracy on unscaled features.
