# Where a round of 1,000 small workers spends its time

The goals were 4,000 worker-rounds a second with 1,000 local processes, and a round of 0.3 s with 900 workers on 48 machines. **Both were missed.** The model has 10,000 parameters, and TLS, the log and the defence are on.

## 900 workers on 48 machines

The machines have three cores each, in six sites that are 50 ms apart. `benchmarks.performance.round_phases` made both columns from one traced run each. The later one also has other changes of that hour, and 32 bits instead of 16.

| Milliseconds in the median round | Before | After | Limit |
|---|---|---|---|
| The round | 738 | 519 | About 155 |
| Half, 90% and all have the entry | 63, 139, 300 | 64, 115, 253 | |
| Half, 90% and all leaves have pushed | 97, 180, 354 | 99, 157, 314 | |
| On the closing path: the pull | 199 | 168 | 25 |
| The step, the gradient and the sync | 66 | 68 | 25 |
| Pushes in transit | 103 | 63 | 25 |
| Verification and deadlines | 45 | 37 | 10 |
| Sums | 51 | 20 | 10 |
| The leader's total | 25 | 14 | 10 |
| The rest of the certificate | 169 | 66 | 50 |
| A worker's mean: computing with TLS | 22 | 20 | |
| On disk | 7 | 8 | |
| Waiting for the entry | 741 | 498 | |

The limit has four WAN hops of 25 ms, and estimates for the rest: 19 workers of 4 ms share three cores, and each level needs about 5 ms for its signatures and its sum.
The cores are idle for three quarters of the time. **What stands in the way is the tail:** the last worker has the entry 190 ms after the median one, and it is on the same few machines in most rounds.
The host withheld CPU time from some machines. A sum cannot stand in for the next one as a leaf's total does, so a round waits for an aggregator on such a machine, or omits its whole group.

## 1,000 processes on 32 cores

At the start, the ledger and the clip of 0.7.0 cost nothing visible: 1,840 worker-rounds a second and 11.1 ms, against 1,590 and 1,740 at 11.6 to 11.9 ms for 0.6.0. Of the other runs, two timed out, and the host slowed one.
In 0.6.0, half of the leaves had pushed after 218 ms, 90% after 293 and the last after 345. The sums then took 49 ms, the leader 48 and the co-signers 118, with most cores idle.

`benchmarks.scaling.thousand_workers` ran alternately, over one whole term:

| | Worker-rounds a second | CPU a worker-round | Busy cores | Memory | With 100 processes |
|---|---|---|---|---|---|
| Before (d7ab34cd) | 1,831, 1,901, 1,866 | 11.4, 10.7, 11.0 ms | 20.4 to 20.9 | 28.3 to 28.8 GiB | 1,244, 1,454, 1,387 |
| After (d73c986e) | 2,058, 2,091, 2,098 | 11.3, 11.0, 10.9 ms | 22.8 to 23.2 | 30.8 to 32.0 GiB | 1,612, 1,558, 1,611 |

So the gain of 12% is the shorter serial part. The CPU time did not fall: 32 bits, a new ledger and busier cores used up the savings below, in parts that I did not separate.
The memory rose by 3 MiB a worker. The likely causes are the longer entries in the log's cache, and the heap that is trimmed less often.

Timers around the functions gave these microseconds of CPU for each worker and round, in 16 rounds without a change of the term. The rows overlap, and each column is one run, on different machines.

| | Before | With gradients on the loop |
|---|---|---|
| The process | 11,090 | 10,120 |
| 6.2 polls of the core, with their sends | 3,090 | 3,000 |
| Signatures: 5 of the entry, and 9 of votes and sums | 1,350 | 1,240 |
| The gradient | 1,260 | 1,280 |
| Sums with the clip, and the checks of pushes, which now include the fold | 1,330 | 890 |
| The ledger | 730 | 810 |
| The commit | 690 | 630 |
| The step | 500 | 440 |
| Reports of quality | 280 | 110 |

**What stands in the way** is the interpreter, with 57% of all samples. A leaf makes 4,000 to 5,000 calls in a round, and no function has 3%. The goal needs about 6 ms, with the serial part as it is now.

## Each change by itself

A shared machine's speed varies by half within minutes. So the variants ran as jobs of 60 workers at the same time on the same six cores. Equal variants then agreed within 2%.

| Change | CPU a worker-round | Other effect |
|---|---|---|
| [Forwarded inputs](forwarded-inputs.md) | Not measured | The certificate's row above |
| glibc keeps the temporaries of a clip | 18.1 to 16.4 ms | 183 page faults became 51. The heap was trimmed after each clip |
| A built-in step runs on the loop | 16.4 to 15.7 ms | |
| One call for an entry's signatures, a cached selection of the total, and no reports back to the parent | 14.3 and 14.5 to 13.9 and 13.8 ms | Timed together |
| [32 bits](bits-of-small-models.md) | 17.0 and 17.1 to 17.5 and 17.6 ms | 111 KB sent instead of 63 |

These gains add up to about 14%, which 1,000 processes did not show.

## What failed

- **Gradients on the loop**, for a shard in memory, saved a further 8% (b69cd886). But the effective node count of 1,000 processes fell from 1.00 to 0.95.
  A gradient's median took 55 ms of wall time instead of 6. Probably it starts at the end of a time slice and is preempted, after which its time limit drops the second minibatch.
  Of 85 workers, 3.2 a round had one minibatch, and 0.1 without the change. Three alternating runs gave 1,802 to 2,003 worker-rounds a second against 1,445 to 1,777, which is the same gain as without it. It was taken back.
- **Dropping the retry timer of an acknowledged packet** was to save a wake-up in every second round. The CPU time was equal: 16.0 and 16.3 against 15.9 and 16.3 ms.
- **The roots' loops over the votes.** `create_entry` takes 8 ms for 900 votes, and their checks 8 ms without the signatures, both without any hot spot. They were left as they are.

Not tried: the ledger in columns instead of rows, which changes a stored format, and queuing the gradient behind the step, which would save one poll.
