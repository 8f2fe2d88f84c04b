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

## Large models: no directions, and a later copy of the model

On real machines, a dense 40M sum took 0.8 s at a site and 0.7 s at the roots. A calibration doubled every vector, so those rounds took 12 s instead of 5.7, and the first ones caused elections.
Times are CPU time on one core of a busy machine, the best of three sums, with 900 members.

| Change | Without | With |
|---|---|---|
| A folded matrix has no directions, and is folded in rows of 256. The clip of 8 dense 40M pushes | 365 to 380 ms | 160 ms, or 220 ms once it has a model for growth |
| The same for 12 reference pushes | 57 to 65 ms | 37 to 40 ms |
| The same: an average, which travels to each co-signer | 1,330 and 186 kB | 206 and 87 kB |
| A large model is left out of the calibrations in rounds 0, 4 and 12. A dense push | 82.6 MB | 40.9 MB |
| The same: that round's whole sum, with the first change | 900 ms | 400 ms |

The clip now takes 0.5 to 0.7 ns a value. Reading the pushes alone would take about 0.1 ns, and the sum after it takes 0.55 ns. Up to four threads share it.

The earlier table suggested that change: on folded matrices, the attack that cancels the fold was the worst one with directions and without them.
In lockstep, the worst of three attacks on the MLP `wide` rose from 8.1% to 9.5% on seed 21. On seed 23 it is 11.6%, against 11.8% in that table.
Single attacks gain more: the Newton attack on seed 21 rose from 6.8% to 9.5%.

The copy of the model only limits growth, which takes many rounds to harm. From round 28 on, one round in 32 still has twice the bytes. These alternatives were rejected on paper:

| Option | Why |
|---|---|
| A sample of the model's rows | An attacker enlarges the others |
| One bit for each value | A third of the model's energy is then hidden, and an attacker can grow along that part |
| Digests in the pushes, and only the leader's copy | Workers whose hardware rounds differently have no common digest |

## The two worst cells with a sparse table

Lockstep, logistic regression with `--fast`, seed 21, the Newton attack with the holdout.

| Change | Hotspots | The MLP's worst attack there | Long task, with a cancelled fold |
|---|---|---|---|
| None | 40.7%, and 40.2% with a dense table | 31.7% | 6.2% |
| An orthogonal factor of 0.8, not 0.9 | 36.9% | 31.2% | |
| 0.7 | 20.5% | | |
| A parallel factor of 1.2, not 1.5 | 36.8% | | |
| A fold four times as large | | | 5.3% |

**Open:** in the simulator, the attack with a decoy now costs the MLP on hotspots 51% with `--fast`, or 0.27 C, against 36% at 5c054083. The result has the same bits before and after
the changes above and the factor on all limits, so an earlier commit changed it. I did not find which, or whether it is the noise of that attack.

The hotspot cell is the label allowance at work, and not the sparse table. No honest worker of that seed was clipped with these factors. But at 0.7 the honest hotspot in `test_clipping.py` is at its limit,
and a parallel factor of 1.25 has clipped an honest shard before (clipping.md). Clipping honest workers is the worse fault, so the factors stay.
