# The program's own optimizer on every worker

## Problem

Only the roots stepped, with copies of the user's optimizer. Hooks, edits and state were emulated in 2,900 lines, which left 13 known issues,
and a write to a parameter was silently discarded. With one log of gradient sums, every worker can run the real objects. But the core may
ask for a gradient twice, apply steps whose body the loop never ran, or load a checkpoint at any time.

## Where a checkpoint is taken

| Option | Result |
|---|---|
| Between iterations, as in a prototype | Not built. A loop without `iterate_batches` has no such point, and `is_finished` must be true when the last `step` returns |
| Inside `step`, right after the optimizer | Chosen. A load returns into the code after `step`, which is correct. Only a new process misses that code |

So a restarted loop with edits or writes first runs discarded bodies at the previous round. They also let flags such as `is_done` catch up.

I first repeated the first round of every restarted loop. That changed the batches of a loop that counts them, and a loop over
`range(optimizer.round, rounds)` could never finish. Resuming every loop one round earlier would be simpler and close more holes, but shows
a round below the published one. Now a loop without any earlier edit repeats its round only if it has read `round` after `step`.
A job's very first edit can thus be missed if a majority restarts exactly in its round, and the edit comes from a stored variable.

## Undeclared counters

A counter and a catch-up flag both fail to repeat an edit, so a rerun cannot tell them apart. A new process can: it must reproduce the job's
last edit in that edit's round. With a fixed number of probes, counters of the intervals 7 to 11 passed by coincidence in some phase. The last probe's
index is now a round in which the job had no edit. Before the first edit, a loop that reads `round` stays undecidable.

A counting hook was silently wrong after a restore. The first step after a jump now runs twice, and must give equal parameters.
With the tolerance for other hardware, the difference between 0.1/22 and 0.1/23 passed, so that comparison has none.

## Other choices

- An entry has only the loop's edits, not all hyperparameters. So it stays small, and each worker's real scheduler supplies the rest.
- Below 20 workers, one digest certifies a checkpoint, which would discard the others' writes. So each round compares a projection of every parameter with the median.
  Weights of 1 and -1 missed noise that was added to all values alike.
- A write through `.data` changes no version counter. Checksums of the last step's tensors and rows find it without a pass over a table.
- `grad` is -0.0 after `step`. That shows whether the loop has zeroed it, without patching `zero_grad`.
- A measured time in an attribute would make all digests differ. Numeric attributes take the median, which the checkpoint holds for those that differ.

## Measurements

`ALL_PROGRAMS=1 pytest tests/pytorch/test_program_processes.py`: 41 programs end within 2e-5 of plain PyTorch. With 20 workers and the default clip, 5 ended up to 0.025 off,
and two runs named an honest worker as clipped. Those 5 pass without clipping and stale totals, as the test now runs.
Three processes with default settings, Accelerate, BatchNorm, `GradScaler`, AdamW beside `SparseAdam`, a slow worker and a SIGKILL of all ended 5e-7 off after 80 rounds.
Three processes with scalar, AVX2 and the machine's default kernels, Accelerate's loader, BatchNorm, schedule-free AdamW and a SIGKILL of all ended 5e-7 off after 120 rounds. With Muon, which uses bfloat16, 1.1e-3.

`python -m benchmarks.performance.own_loop`, 3 workers on 3 cores of a busy machine, three alternating runs, in ms a round:

| Model | DDP | 0.5.0 | Now | CPU of the loop's thread now, and under DDP |
|---|---|---|---|---|
| 6,000 parameters | 5.4 to 7.9 | 26.2 to 27.1 | 18.0 to 19.2 | 5.2, 2.4 |
| 2.6M, sparse | 15 to 25 | 450 to 515 | 184 to 216 | 14, 6.4 |

The largest item on the loop's thread is zeroing the dense gradient, at under 3 ms. The other 75 ms of CPU are on the core's threads, which handle a dense vector of
64-bit values. Only a `Gradient` and a `Step` with rows can remove them.
