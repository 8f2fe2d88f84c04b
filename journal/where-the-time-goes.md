# Where the time goes

## The questions for real machines

One machine holds about 30 workers of the reference task, and the wait for a core then hides everything else.

1. In a round of 900 workers and 40M parameters, how much time is computation, transfer, the disk and waiting, and who is last? That needs 900 cores: 180 machines with five workers each.
2. The same for 48 workers with three cores each, and for 900 small workers on those 48 machines. These runs also rehearse the scripts of the first.
3. After the changes that follow from those tables: what have they gained, and where does a job of full size break?
4. What do [requested sums](requested-sums.md) gain by themselves? The simulator's delays are not those of shared machines. The smallest job with the full size's three levels has 300 workers, on 60 machines.

## Method

`benchmarks.performance.trace` records each worker's entries, computations and messages, and `benchmarks.performance.round_phases` prints the tables.
The job is that of [performance.md](../docs/performance.md#900-workers-with-40m-parameters): a tenth of the workers are slow, 45 attack, 45 are killed, one site is cut off for 22 s, and the tree changes every three rounds. No packets are lost.
The machines are virtual, and their traffic passes through tunnels that use the same cores. "Before" is afd97051, and "after" 02518c98. Each column is one run, **on different machines**:
the host took 0.35 of the median machine's five cores before, and 0.14 after. The first also had a traffic counter that used a tenth of each core. [A pair on equal machines](#on-equal-machines) follows the table.

## The limit

It counts one core for each worker, equal machines, and no overlap of rounds. The computations' limits are from [large-computations.md](large-computations.md).

| Part | ms |
|---|---|
| The pull: 15 MB in and out of each worker over TLS, at 0.5 GB/s, and a site's hops | 60 |
| The step, and the gradient | 245 |
| A slow worker's gradient. Those are a tenth, and a round may lack only a twentieth | 280 |
| Two syncs | 15 |
| Three levels of sums, and two transfers inside a site | 75 |
| 3.5 MB to the roots; the proposal, the endorsement and the entry | 55; 75 |
| **A round** | **805**, or 525 without slow workers |

## Full size

| | Before | After |
|---|---|---|
| The job of 100 rounds | Stopped after 470 s, [at position 12](clipped-debtors-repeated-the-job.md) | 325 s for 125 rounds. The limit for 100 is 81 s |
| The median round, and its ratio to the limit | 4,255 ms; 5.3 | 2,378 ms; 3.0 |
| The 90th percentile, the 99th and the slowest | 6,520; 12,697; 20,785 | 3,286; 4,454; 5,420 |
| **Half of the workers, 90% and the last, in the median round** | | |
| Have the entry | 337; 699; 1,690 | 322; 680; 1,172 |
| Have applied it | 692; 1,124; 2,851 | 514; 870; 1,512 |
| Have a gradient | 1,037; 1,675; 4,383 | 768; 1,165; 2,036 |
| Aggregators have sent their first sum | 1,642; 2,251; 3,307 | 1,161; 1,480; 1,821 |
| **A worker's mean time.** Its threads overlap | | |
| The step and the gradient | 749 | 436 |
| Sending and receiving: the CPU time of the event loop | 300 | 202 |
| On disk, with checkpoints, beside the computation | 230 | 173 |
| Waiting for the entry after its push | 3,798 | 1,956 |
| CPU time of the process | 884 | 629 |
| **The median of each part of the path that closes a round** | | |
| The pull | 927 | 726 |
| The step | 731 | 299 |
| The gradient | 1,027 | 507 |
| Pushes in transit | 243 | 264 |
| Sums, verification and deadlines | 261 | 111 |
| The total and the certificate | 337 | 206 |
| **Why the last tenth was last.** Each counts in its first row | | |
| One of the slowed workers | 28% | 31% |
| On the tenth of the machines that lose most time to the host | 34% | 29% |
| In the last tenth to get the entry | 24% | 25% |
| None of those | 14% | 15% |

The machines were idle for 53% of the time before, and 61% after. So the first table called for another coordination, and only then for less work.

## On equal machines

The same 180 machines ran both builds once, with slow workers and a new tree every 60 rounds, but without other faults. The median round fell from 3.33 s to 2.44 s, and the slowest from 4.9 s to 4.2 s.
So about half of the table's gain in the median is from the machines, the counter and the cheaper terms.

| Change | Its own gain |
|---|---|
| [Requested sums](requested-sums.md) | 2.45 s to 2.10 s, at 300 workers |
| [Cheaper computations](large-computations.md) | 0.12 s of a worker's and 0.26 s of the sums, on one idle core. Not timed alone on real machines |
| [Forwarded inputs](forwarded-inputs.md) | The certificate of 900 small workers: 166 ms to 66 ms |
| A slow head ends its term | Not timed. On 48 machines, one that had lost 56% of its cores was a head for 14 of 26 rounds, and its pushes took 0.4 s where a leaf's took 0.14 s. [An earlier trial](first-rounds.md) had never triggered that rule |

## 48 machines

These runs alternated on one set of machines with three cores each. "After" is 1b42403a. `gloo` has 33 rounds of 8 batches, and the fix for [the third thread](idle-mkl-thread.md).

| To the target of 0.0989, without faults | Seconds | Loss |
|---|---|---|
| Before | 47.2, 43.7, 48.8 | 0.09856, 0.09866, 0.09871 |
| After | 45.0, 42.5, 40.6 | 0.09870, 0.09890, 0.09909. The last two miss the target |
| `gloo` | 110.9, 76.6 | 0.09875, 0.09875 |

**The time to the target has not improved.** The 26 rounds are 8% faster, but the loss is 0.00025 higher, which is worth about as many rounds. Late workers now read less, and the last six rounds have late totals. [A model](loss-of-the-faster-rounds.md) of those causes explains a third of that rise.
The ratio to `gloo` is 1.7 for the fastest runs that reached the target, and 2.5 for its slower one. The goal was 3.

A job this short needs fresh totals in 20 of its 26 rounds, so each waits for the slowest machine. In one traced run, a machine that had lost 56% of its cores to the host closed 12 of 19 rounds, itself or as a head.

Under the standard fault mix, with packet loss, two runs of db25c415 took 88.6 s and 87.6 s, on machines that took about 60 s without faults. They named nobody, and ended at 0.0987 and 0.0990.
The slowed workers cost about 0.9 s in each round. Neither `torchft` nor `dense` was run again.

| 900 small workers, with one site closed to the others. Each run is on other machines | Before | After |
|---|---|---|
| The median round | 698 ms | 517 ms |
| `status`, on a machine that runs 19 workers | 7 to 9 s, in 0.6.0 | 5.4, 2.2 and 2.4 s |
| From the start until the first entry | 20 s | 19 s; 50 s |

[round-of-many-workers.md](round-of-many-workers.md) has those rounds' phases. In the start of 50 s, the leaders of two terms never took that role, and the terms ended after 10 s and 21 s.
A worker with an unverified log leads only if its own request is in the term's certificate, which has about half of all requests. I read that in the code and the trace, and built no fix or test.

## What stands in the way

- **The pull takes 0.3 s to the median worker and 0.7 s to the last ones, against 0.06 s.** Five workers and a tunnel move 150 MB through each machine at once.
  A site whose co-signer is slow has another head, so the total crosses to it whole and arrives 0.25 s later. That was a fifth of the remote sites, and so most rounds.
  That head could fetch stripes from its co-signer. I did not build it: a machine that is really slow computes the total later than it arrives.
- **The 95th percentile has its gradient after 1.3 s, and the median after 0.8 s.** A round could close at a lower percentile. More totals would then count twice, and a right result comes first.
- **From that percentile, the close takes 0.8 s more.** A term's first round has no earlier totals and waits for everybody, and here that is every second or third round.
- The slowest rounds follow a repair or have a checkpoint, in which each worker copies or loads 330 MB. The site's return itself lengthened no round beyond 3.0 s.

## The limits at full size

A continuous job of 900 honest workers ran on the same machines, at 02518c98. Each worker was killed for about 40 s in every 800, so about 45 were always down. `status` ran every 10 s, and no round that it showed ever fell.

| Event | Result |
|---|---|
| Steady churn | A median round of 1.9 s, and 3.2 s at the 90th percentile. `status` took 1.4 to 4.3 s, and typically 2.4 s |
| One site is cut off for 170 s, beyond the kept log | The others kept their pace |
| `export` meanwhile | 51 s. It named the absent workers, and one honest worker as clipped to 0.88, at round 21 |
| The site returns | **Its median worker was current after 118 s, and the first after 28 s.** The limit is about 15 s, for 1 GB a worker. The others kept their pace, except for one stall of 11 s with an election, whose cause I did not trace |
| `restore` of 49 rounds, 85 s after that return | Confirmed after 12 s. The job made 6 rounds in the next 22 s |
| All machines lose power, 122 s after that return | The next entry followed after 37 s, which includes the restart. The workers of the site that had still been behind were current by then |
| The largest worker | 3.1 GiB of memory, and 4.0 GB on disk |

The catch-up goes down the site's tree one level after the other. Each worker downloads the whole checkpoint of 377 MB from one neighbor, and only once that one is complete. It then replays the entries, of which its parent sends a whole copy to each child.
The site moved 57 GB of checkpoints and 54 GB of entries that way. Passing on the stripes of an incomplete checkpoint should remove most of that time, and is not built.

The power loss killed the processes and removed the commit counters, but dropped no unsynced write, because five state directories exceed the volume that can do that. 48 workers ran the same sequence first, and then finished with exit code 0.
That job named 16 of them: the site that had been cut off, and eight others.

