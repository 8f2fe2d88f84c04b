# Waiting workers read more rows for the sparse tables

## Problem

Without overlap, a worker of the reference task idles for half of each round. With overlap, the whole gradient is one step old, and SOAP needs a lower rate and more momentum. Once
row-sampling.md had halved the cost of a row, rounds mattered more than rows, and overlap needs twice as many of them.

The two parts of the model are short of different things. Most table rows are seen a few times in a job, so they need rows, and hardly interact with the last step. The dense layers have
rows to spare, and need fresh steps.

## Options

`search.py` of commit b82e95e8, in lockstep, with 6 workers and a sixteenth of the model, seed 0, one run each. Runs that differ only in their sample are about 0.0002 apart, and 0.0006 is a tenth of the rows.
The first seven rows are 24 rounds of 12 batches, of which the given part is evaluated at the previous model.

| Stale part | Dense layers | Table | Loss |
|---|---|---|---|
| None | | | 0.1257 |
| Half | **Fresh rows only** | **All rows** | 0.1259 |
| Half | All rows | All rows | 0.1272 |
| Three quarters | **Fresh rows only** | **All rows** | 0.1265 |
| Three quarters | All rows | All rows | 0.1313 |
| Three quarters | All rows, plus the fresh rows' change between the two models | All rows | 0.1263 |
| Three quarters | The same | The same correction; 0.4 times it | 0.1268; 0.1261 |
| 24 rounds of only the 6 fresh batches | | | 0.1293 |
| Overlap, 48 rounds of 5 batches, the best of 14 settings | All rows | All rows | 0.1272 |

The correction, as in SARAH, is unbiased for every tensor, and so would also serve a dense model. It evaluates the fresh rows twice, and gains nothing here over dropping the stale dense gradient.
Dropping it also saves a third of a stale row's products.

For overlap I tried a gradient one step ahead, for all tensors or the table alone, momentum on the table, 0 and 2 Nesterov terms, a longer warm-up, and other rates for each layer. The best, the table one step ahead, gained 0.0006.

## At full size

`python -m benchmarks.peers.tune reference --system gradmesh --autocast`, with default settings. Seed 0 has the target 0.1371.

| Seed | Rounds | Fresh batches | Lookahead | Loss |
|---|---|---|---|---|
| 0 | 22 | 4 | 0 | 0.1433 |
| 0 | 22 | 4 | 10 | 0.1369 |
| 1, whose target is 0.0989 | 26 | 10 | 0 | 0.0990 |
| 1 | 24 | 4 | 9 | 0.0985 |
| 1, with 8-bit dense values and 4-bit rows | 24 | 4 | 9 | 0.0985 |

## The first real runs missed the target

That last schedule ended at 0.0997 and 0.0999 on 48 machines, with as many rows. I suspected the rounding, hence the last row. But 12 real workers, which have no time limit, matched the lockstep, and 24 did not.

The records then showed two backward passes in almost every gradient, where sites with many positives need five. The time limit reserves the same fraction for the work after its loop as in the previous task.
That task was now a part of the lookahead, whose only pass follows the loop, so the next gradient ended at a third of its limit. A calibration had always had that effect.
Only tasks with a limit now set the fraction. On 24 local workers without a lookahead, that changed the gradients cut to a quarter from 53 of 384 to 25, and the loss from 0.0929 to 0.0920, as without any limit.

A cut is expensive, because every worker keeps its weight: a quarter of the rows has four times the variance. And it falls on the sites with the most positives, which keep the most rows.
Raising the sampling's threshold instead would halve their time for about a third more variance. I did not build that. Such a worker must still report its time at the normal threshold, or the limit would only ever fall.

## Design

- **The rows are additional.** If they were a part of `local_steps`, round 0 would have to compute all of them, and the time limit would depend on the last wait. As it is, a round's own work is unchanged,
  and a worker that was faster than the others now has a use for its idle time.
- **The core schedules the parts,** on the learner's queue. A thread inside the learner would need no change of the protocol, but the simulator could not replay it, and an exit would have to join it.
- **Priority.** I left the parts at the normal one, because a step waits for the part in progress. On 48 machines they then delayed the exchange: 24 rounds took 52 s, and 40 s with a lower priority for the learner's thread.
- **One wrapper for all learners.** A part is an ordinary gradient whose dense part is ignored, so built-in models get it too, and a module's buffers and writes need no new rule.
- **The floor of the row rule** is divided by the most minibatches that a gradient can have. It stands for one row's gradient, and a lower one costs little.
- **One epoch at most.** Tables overfit in a second one, so the default reads only what the smallest shard has to spare.

The cost: a push has about twice the table rows. On shared cores there is no idle time: 24 workers on 4 cores took 1.08 s a round instead of 0.62 s, for a loss of 0.0872 instead of 0.0929.
So the default needs sites with addresses.

## Wrong guesses

- I looked for a step that tolerates a stale gradient, as the last round had. The answer was to ask which tensors need the extra rows at all.
- I expected 6 workers to predict the full size. They did for this design, but not for the optimizer's settings: see row-optimizer.md.
