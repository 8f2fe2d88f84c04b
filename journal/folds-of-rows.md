# The clip on rows in use

## Problem

A push of the reference task has 1% of a table's 2.4M rows. The clip expanded it to the whole table, and a calibration had the whole model twice.
The first complete attack table on the new core also had a cell above release 0.5.0's: an attacker that cancels its bias in the fold cost logistic regression 11.6%, against 8.2%.

Losses are rises of the held-out loss on 20 workers, one run each. "Lockstep" runs the real clip, learners and attacks without the node, three times
faster than the simulator. On the two attacks that I compared, it gave 25.7% and 16.0% where the simulator gave 25.6% and 17.1%.

## What changed, and each change's gain

| Change | Without | With |
|---|---|---|
| A kernel folds the listed rows. Clip and sum of 8 reference pushes | 1,060 to 1,120 ms | 63 to 82 ms, of which the clip has 34 to 45 |
| The same for 24 | 2,750 to 3,130 ms | 177 to 263 ms, of which the clip has 105 to 140 |
| The zero-label gradient travels as its fold, and the model as its dense part in 4 bits with each table's frequent rows | 81 MB | 0.98 MB, in one round of 32 |
| That, and equal models are decoded once. A calibration round of 8 pushes | 3,490 to 3,710 ms | 104 to 112 ms |
| Frequent rows keep their own values in the fold. The attack that cancels the fold, logistic | 11.6% | 6.8% |
| The same, Newton direction with the holdout | 7.6% | 5.4% |

Times are CPU time on one core of a machine with a load of twice its cores, three runs each. A small model's clip takes as long as before: 5.7 ms for 24 pushes of 10,000 values.
For 40M dense values, 8 pushes take 460 to 510 ms instead of 660 to 720.
An average has 186 kB, a tenth of a push.

On real machines, a dense 40M sum still took 1.0 s, most of it in the clip: five passes over each chunk, called from Python, on one thread.

| Later change, 8 dense 40M pushes | Without | With |
|---|---|---|
| One kernel decodes, multiplies and folds each row in the first-level cache | 460 to 510 ms of CPU | 360 to 420 ms |
| The model has 8 bits again. Its 4 bits took longer to decode in every round, to save bytes in one of 32. The reference calibration has 1.8 MB | 1.19 and 1.24 ns a value | 0.97 and 1.04 ns |
| A worker does not copy its model for a calibration | 364 ms | 230 to 240 ms |

That kernel runs without the GIL, so up to four threads each fold a push. My cores were too busy to measure their gain.
Sums in 16 lanes instead of 8 gained 20% on matrices and lost as much on narrow rows, so they were not kept. A sample of rows was rejected on paper: a push can be concentrated in the others.

## A simpler clip failed

Without the four directions of each matrix, the clip needs no basis and no bands, and took 65 to 84 ms for 24 pushes. An earlier entry suspected that they no longer pay.

| MLP, lockstep: the worse of `used` and `newton` with the holdout | With the directions | Without |
|---|---|---|
| Long task, seed 21 | 6.8% (simulator) | 10.3% |
| Seed 22 | 7.4% | 10.8% |
| Seed 23 | 9.8% | 14.9%, and an honest worker kept 0.968 |
| Hidden layers of 384 and 128: `used`, seeds 21 and 23 | 5.8%, 6.5% | 7.8%, 10.5% |
| The same, the attack that cancels the fold | 8.1%, 11.8% | 7.1%, 11.3% |

On seed 21 alone, the worst attacks were close enough, and I had converted all code and tests before I ran the other seeds. The directions stay.

## Rejected on paper

| Option | Why |
|---|---|
| No averages | 27% and 15% instead of 8% and 6% (parent-averages.md) |
| Averages that only the parent has, with a secret fold. Others check the limit of single pushes | Nothing would travel, and nobody could cancel the fold. But a colluding parent then admits 4.4 times more, and a leader may lower any honest factor |
| A secret fold that checks reveal | Any attacker can ask for a check |
| Growth as a product of two folds, so that no model travels | Its error is the product of both lengths over 90, which exceeds the limit for a large matrix, and an attacker can cancel it |
| Each parent measures growth with its own replica | Its learner may be behind, so a check would not get the same bits |

## Other attempts

- A smoothing of 0.95 left the worst attack on the MLP at 12.1%, against 12.0%. There the radius comes from the differences between shards, not from noise.
- A parent merged calibrations only in the round in which they were due. With overlap they arrive a round later. It now merges them whenever half of its weight has one, which attackers cannot have.

## Sparse tables under attack

With a sparse table, the worst attack on hotspots cost logistic regression 42.5% in lockstep, against 34.8% with a dense one. I suspected the growth limit, which
sees only a sparse table's frequent rows. With all rows it was 42.5% too, and 4 bits changed nothing. The attack had changed: a sparse gradient lacks the regularizer, so the attacker
now ascends the held-out loss itself. That attack costs 39.3% on the dense table.

On the long task, that attack costs logistic regression 12.4% with a sparse table, and 5.1% with a dense one. Here the cause is the table's optimizer: an exact fold with growth over
all rows gave 13.1%, but `optimizer = "adam"` gives 4.8% and 5.2%. Adagrad on rows probably moves a rare key to its biased optimum sooner.
