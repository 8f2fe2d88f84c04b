# The leader requests the sums

## Problem

In [a full-size run](where-the-time-goes.md), 95% of the workers had a total 2.1 s after the entry, and the leader closed the round after 4.0 s. The sums and their transfers need about 0.4 s.
The leader waits for all but `f` workers, but each aggregator decided alone when to give up on its own late ones:

- A group of 12 waited for its last worker until twice its median time. The slowest of 72 groups then set the pace, although its late worker was among the last `f` of the job.
- A head tolerated 8 of 150, so six heads tolerated 48, and the leader only 45. It then needed a second sum, which followed up to 1 s after the first, at each level.

## Options

A model replayed the measured times of 44 such rounds, with a fixed cost for each sum. With the old rules it closed after 3.6 s. It has no change of parents, which the real rounds had.

| Rule | Closes after | Late totals | Sums of aggregators | Sums of the six heads |
|---|---|---|---|---|
| The old one | 3.57 s | 9 | 113 | 10 |
| Heads tolerate 7 | 3.61 s | 8 | 114 | 10 |
| That, and no slack above a worker's own parent | 3.25 s | 15 | 112 | 11 |
| That, no slack at all, and an aggregator's next sum after a tenth of the time | 3.07 s | 20 | 157 | 11 |
| The first sum at 1.25 times the median, and the next after a tenth of the time | 2.65 s | 37 | 264 | 29 |
| A sum for nearly every answer | 2.51 s | 43 | 478 | 134 |

So no local deadline is both early and cheap. A head's sum has 3.5 MB, and goes to seven roots.

The last row needs only the knowledge of who has answered, and that is a mask of 113 bytes. An aggregator now reports it, and the leader requests the sums once all but `f` have answered.
[An earlier comparison](round-deadline.md) rejected such a request for its round trip. That holds for small vectors, where the same model gains at most 80 ms of 480, so they keep the deadlines alone.

A request only adds a reason to send. An aggregator ignores it while less than half of its workers have answered, or while one would be absent from the step. A false report leaves the old deadlines.

## Result

300 workers of the reference task ran on 60 virtual machines for 75 s, with a tenth slowed to a third. The builds alternated after the first two runs, and their rounds differ only in this change.

| | Median round of each run | From the 95th percentile's total to the close | Late totals in the median step |
|---|---|---|---|
| Before | 2.42, 2.49, 2.79 and 2.23 s | 0.71, 0.78, 1.07 and 0.78 s | 0 or 1 |
| After | 2.10, 2.52 and 1.92 s | 0.51, 0.74 and 0.44 s | 9 or 10 |

The ranges overlap. In the slow run, the last sum came from the same three heads in every round. Simulated jobs of 120 and 300 workers with log-normal gradients gained 11% to 18%, with fewer sums.

The price is more late totals: up to `f` in a step, where the old rule rarely had more than a few. Those [count again](../docs/known-issues.md#wrong-or-worse-models).
I did not measure the loss with and without it. The full-size job ended at 0.1006, against 0.1011 in release 0.6.0.
The first round of a term gains little, because a new parent has no earlier totals. Neither do the rounds that need fresh ones.

## Wrong guesses

- I took the 48 against 45 for the main cause. Its fix alone gains nothing in the model.
- My first real comparison showed no gain, 2.42 s against 2.49 s. Both builds lacked the change, so that pair shows the noise.
