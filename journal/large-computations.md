# The computations of a large round

## The problem

At full size, a round's critical path has a step, a gradient, three levels of sums, and now and then a calibration or a checkpoint. Nobody had compared those with their limits.
`python -m benchmarks.peers.round_costs` runs each role's real functions on vectors of the real size. A total of its setting `full` has 2.1M of the table's 2.4M rows.

## Where the time goes

Milliseconds on an idle AMD EPYC that was limited to AVX2, but for BLAKE3. Each is the median of three runs, and old and new alternated. The sums have equal digests in all columns.
The limits use 80 GFLOP/s, the best that a library reached there, and 12.7 GB/s.

| `full`, on one core | 0.6.0 | Before | After | Limit |
|---|---|---|---|---|
| Decoding and step | 204 | 200 | 148, and 240 in one run | 105: 6.4 GFLOP of SOAP, and 340 MB of rows |
| Gradient and total | 213 | 232 | 161 | 140: 11 GFLOP |
| The same with a calibration | 332 | 494 | 281 | 250: 9 GFLOP more |
| An aggregator's sum of 13 | 44 | 44 | 23 | 2, by its bytes |
| A head's sum of 13 | 116 | 117 | 42 | 5 |
| A root's entry from 7 | 236 | 249 | 85 | 11 by its bytes, and about 55 by its instructions |
| The arrival of an input at those three | 1.8, 3.6, 12 | 1.8, 3.6, 12 | 2.5, 5.1, 16 | |

| On three cores | `reference`, before | After | `dense`, before | After |
|---|---|---|---|---|
| Decoding and step | 75 | 57 | 62 | 67 |
| Gradient and total | 590 | 447 | 599 | 566 |
| The same with a calibration | 769 | 476 | 834 | 764 |
| A part of the lookahead | 79 | 66 | | |
| A head's sum | 51 | 25 | 264 | 106 |
| A root's entry | 108 | 32 | 204 | 107 |
| The arrival of an input at a root | 6 | 8 | 24 | 42 |
| The copy for a checkpoint | 23 | 15 | 62 | 90 |

The only regression since 0.6.0 was [the calibration](slow-calibrations.md).

## What each change gained

These are from a busy machine, where only the ratios mean something.

| Change | Before | After |
|---|---|---|
| A sum adds one term after the other into 16 kB of accumulators. It used to search all terms for each row, and mispredicted that branch. Six inputs of 1M rows | 240 to 254 ms | 88 to 97 ms |
| Integers and doubles are converted by their bits, because AVX2 has no such instruction. Decoding 1M rows; encoding them | 15 ms; 27 ms | 9 ms; 17 ms |
| A table is folded from its encoding, and when its push is verified | 38% of a root's entry, after the last input | The last input's own fold |
| Gaps are decoded and encoded in C, and no second array numbers the blocks | 15% of a root's entry | Not timed alone |
| The step decodes 128 rows at a time into the cache | A copy of 135 MB, and 19% of the step | No copy |
| SOAP: two reflections in one pass, half of each symmetric product, and transposes in registers. The bits are equal | | 0.82 to 0.86 of the time, and 0.97 with AVX-512 |
| The pilot of the row sampling has 512 rows, not 1,024 | A quarter of a gradient of 4,096 rows | An eighth. The loss of 12 workers in lockstep: 0.16163 and 0.10878 before, 0.16164 and 0.10874 after |
| A checkpoint's copies reuse their memory | 720 ms on the real machines, where a fresh page is slow | Not yet traced there |
| [The third thread](idle-mkl-thread.md), and [the work of a late worker](late-worker-computations.md) | | |

With AVX-512, the new kernels use only half of a register. A dense sketch then takes 0.7 ms for 1.5M values, not 0.4, and the encoding 1.5 ms, not 1.1. Sums are still faster.

## On real processes

24 workers of `reference` in six emulated sites, on one idle machine with 32 cores: 20 rounds of one batch, seed 3, with TLS, the log and the defence. Only these changes differ, and no run had an error.

| Three alternating runs each | Before | After |
|---|---|---|
| Seconds | 34, 25, 36 | 35, 25, 35 |
| The median worker's longest round | 1.00 to 1.07 s | 0.83 to 0.92 s |
| CPU seconds of the machine, with the start | 686 to 1,006 | 596 to 672 |
| Batches of lookahead in a round | 2.72 to 2.78 | 2.52 to 2.68 |
| Loss | 0.10960 to 0.10974 | 0.10973 to 0.11005 |

So this job's wall time did not change. Its 20 rounds can account for only 20 s, and I did not trace the rest, in which all workers write their results to one disk.
The loss rose by 0.0002, in step with the rows that the lookahead no longer read. I did not separate the shorter rounds from the new limit on the lookahead as the cause of that.

## Options that were not kept

| Option | Result |
|---|---|
| SOAP on tiles of 64, for half of its operations | The loss rose from 0.16163 to 0.16202 on seed 0, and from 0.10878 to 0.10881 on seed 1, with 12 workers and the full model. The first is several percent of the rounds, and the step would save 2% to 4% |
| New bases after the push | Not built. [Outdated bases](row-optimizer.md) cost a tenth of the rounds of a short job |
| SOAP on the total's dense stripe, before the entry | Not built. It needs a second copy of the state, and the core is busy with the other stripes meanwhile |
| Adding each input at its arrival | The clip's factors need all inputs, and exact accumulators for the table have 300 MB |
| Dropping a checkpoint's pages while it is written; `O_DIRECT` | 110 ms and 25 ms of CPU for 216 MB, instead of up to 650. The next read then costs 400 ms more, and the write is beside the critical path except at a job's end |

## What stands in the way

A worker's two computations are within 1.4 times their limits, which are matrix products. The slowest machines take three times as long as the median one, because they lose their cores for half of the time.
A `dense` round is bound by its heads' traffic, of which [striped-pulls.md](striped-pulls.md) has the figures. The sums were 1.5 s of it.

## Wrong guesses

- I expected the sums to be bound by memory. Branches and scalar conversions bound them.
- A profile of `dense` blamed two checks of the parameters for 45% of a step. Its threads had been waiting for cores that tests were using.
