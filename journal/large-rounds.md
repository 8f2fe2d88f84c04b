# The path of a large round

## The problem

At 40M parameters, a defended round took 23 to 46 s on 48 machines, where PyTorch needs 2.2 s. Whole vectors in 16 bits went to one
leader, which copied all of its inputs to each of six co-signers, and sent the total back across every site link.

## The question for 48 machines

One machine with 32 cores cannot run the reference task: 48 workers need 144 cores and about 80 GiB. With 24 workers and a sixteenth of
the model on shared cores, a round takes 1.0 s, of which 0.12 s is the gradient, and waiting for a core hides everything else. So:
where does the time of a round go when each worker has its own three cores, and how does it compare with the peers' there? The smallest
cluster that answers that is the goal's own: six sites of eight three-core machines, 50 ms and 1 Gbit/s apart.

The machines are virtual, with AMD EPYC processors without AVX-512, and their traffic passes through tunnels that use the same cores. One
machine's gradient took 0.37 s and another's 0.72 s, and one machine's own time varied twofold between rounds. Each figure is one run.

## The roofline

Reference task, with one batch of 4,096 rows. A push has 1.7 MB, a site's sum 2.6 MB and the total 7.1 MB.

| Stage | Floor | Measured |
|---|---|---|
| Decode and step | 0.02 s | 0.08 to 0.12 s |
| Sync, and the push inside the site | 0.01 s | 0.01 to 0.05 s |
| A site's clip and sum | 0.01 s | 0.05 to 0.07 s |
| The sum crosses to the roots | 0.05 s | 0.08 to 0.11 s |
| The total | 0.02 s | 0.06 to 0.11 s |
| Proposal, endorsement and certificate | 0.075 s | 0.10 to 0.13 s |
| The slowest of 48 gradients, beyond the median one | 0 | 0.3 to 0.9 s |

The last row surprised me. After the bytes were gone, waiting for the slowest machine was the largest cost, for the peers too.

## What each change gained

| Change | Before | After |
|---|---|---|
| [Rows in use](rows-in-use.md), fewer bits, one sum a site and vectors by digest, together | 6 to 18 s a round for a sparse model of this size | 1.6 s |
| No second copy of the total, small messages first, and [row sampling](row-sampling.md), which took 0.17 s off the gradient | 1.6 s | 1.1 s |
| Overlap, at four batches | 2.3 s | 1.6 s, but one slow worker ended at a weight of 0.94 |
| A time limit for each gradient, at four batches, without overlap | 2.3 s | 1.65 s |
| The same with overlap | 111 s for 60 rounds | 88 s, with one restore |
| A shorter limit for a worker that starts late, at three batches | Missed rounds and a restore | None in 90 rounds of 0.83 s |

The first row's parts were not run separately on these machines. In bytes, by count: rows in use turn 80 MB a vector into 3.6 MB, fewer bits that into
1.7 MB, and sums by digest turn 78 vectors from the leader's site into 12.

## Vectors by digest

Co-signers must have every input of the leader, and each site needs the total. I considered three ways:

- **Each head sends a second push to each co-signer.** Co-signers would need the leader's rules for which push counts, and a fallback for every blocked link.
- **Stripes with their own owners and signatures.** Dense models will need them. They replace the tree, the clip's place and the checks at once.
- **A message names its vectors, and copies travel separately.** The protocol is unchanged: a copy is a cache entry, and a missing one is requested
  from the message's sender. One mechanism serves inputs, the clip's averages and the total. I chose this.

An announcement overtakes each copy, so a receiver knows whether to wait or to ask. Without one it would ask for every copy that is still in flight.

A fault-free simulation showed that the planned tree was rarely the real one. A child that starts before its head falls back to the leader, and stayed there
for the term, so most pushes crossed sites. Hence the deputy of each head, and the return to a planned parent. That return cost a distant worker one
round in a test with a round trip of 0.6 s, so small models do without it.

On a chain of sites, aggregators sent 2 to 2.8 sums a round, because their deadlines passed before a distant subtree had answered. The leader would have
waited for that subtree anyway. A large partial sum now waits while more than `f` workers are missing that have pushed through this aggregator before.

## The time limit

The number of minibatches was planned from a worker's fastest of three gradients. With a twofold noise, that plan was usually too long. Now the
learner stops at the time that three quarters of the workers need, less the time by which it started later than they did. Heads start late,
because they also sum.

My first idea was a deadline from the entry's arrival. With overlap, a worker would then compute only for the mean of the exchange and that deadline, and a
job on a fast network would silently read half of its rows.

## Overlap

It needs 10% to 15% more rounds on this task, and far more in a short job with a small model: see [peer-tuning.md](peer-tuning.md). At the target it took 83 to 90 s,
against 96 to 102 s without it. I first made it the default for long gradients across sites, in commit a69044a0. Then a run with faults named two honest sites as clipped, and
a simulation traced that to an oscillating model: the lowest weight was 0.886 with overlap and 0.987 without. A tenth of the time does not pay for that, so it is off.
It is not the whole cause: with terms of two rounds, a real run without overlap named the same sites.

An independent check found that it let a job of five workers repeat a total, because an applied total
was still young enough. Only a round that accepts late totals may now repeat one.

## Wrong guesses

- I expected the first run to be limited by the sites' links. The total was sent twice inside each site, because its slot was discarded just before the entry
  was offered. The simulated test counted only vectors between sites.
- I took a co-signer's 120 ms for an endorsement as network delay. It was queued behind seven copies of the total.
- I expected the peer to gain from overlap as we do. Its best schedule has none: 230 s with overlap, and about 167 s without.
- I expected twice the peer's speed from the exchange and the time limit. With four batches a round the exchange is a small part for everybody, and
  the peer takes about 108 s once it has our row sampling.

## What remains

| Cost | Size | Idea |
|---|---|---|
| The first rounds and the end, which writes, certifies and reads a checkpoint | About 9 s of 99 | Take the final model from the learner, and calibrate off the round's path |
| The exchange, without overlap | 0.85 s of a 1.9 s round | Overlap, once the clip tolerates it |
| Workers that are faster than the time limit idle | A fifth of their time | Let them read more than `local_steps` minibatches |
| A dense 40M round | 8 s, of which a head's sums take 2 s and its 1 GB of traffic most of the rest | Striped sums and pulls |
