# Continuous jobs: the average, the penalty, absences and the export

**Problem.** A job of a million rounds had an AUC of 0.56 after 700, because its warm-up was 2% of its length. A usable model existed only at the end.

The losses below are from lockstep training with the real learners, on generated data, unless they say otherwise. "Fixed" is a job with `rounds` equal to the export's round.

| Data | Rows | Positives | Keys |
|---|---|---|---|
| b, c, r | 200,000, 3,000,000, 1,000,000 | 3%, 3%, 0.3% | `gradmesh generate` |
| t, u, v, w | 1,200,000, 300,000, 2,400,000, 150,000 | 7% to 20% | 100,000, 30,000, 300,000, 30,000 merchants, mostly rare |

## The average

At a constant rate, the model itself was up to 2.4% above the fixed job. An exponential average removes nearly all of that.

| MLP on c, against fixed | Round 700 | 2,000 | 8,000 |
|---|---|---|---|
| The model itself | +0.78% | +0.76% | +1.14% |
| Span 200, every round | +0.02% | +0.05% | +0.14% |
| Span 200, every 8th round (chosen) | +0.02% | +0.08% | +0.15% |
| Span 1,000, every 8th round | +0.02% | +0.04% | +0.12% |
| After a decay of 400 rounds | -0.10% | +0.07% | +0.21% |

- An update is a pass over every table row, so it runs in every 8th round. That cost at most 0.11% in any of ten jobs from round 700 on.
- Spans of 100 to 1,000 differed by about 0.1%. The shorter follows drift sooner, so one key, `decay_rounds`, sets both the span and the decay that it imitates.
- Half the rate gained under 0.1% at round 8,000, and lost up to 1.3% at round 200.
- The average wraps any learner, and ends the optimizer's bytes in a checkpoint. So restarts, restores and transfers needed no new code.

## The penalty

I guessed wrong twice.

1. The first version took the default `l2` for 10⁹ rounds, which is its upper limit. The MLP was 1.1% to 1.4% above fixed on c and r, also after a decay. I first suspected the average.
2. The default for 2,000 rounds repaired that. Then an independent test ran data with many rare keys for longer: on t, the loss rose from 0.396 to 0.463 by round 16,000. My data had none.

An embedding and the weights above it form a product, so `l2` acts on them as a threshold. Noise passes it if it is below about `sqrt(p (1 - p) / m)`, the standard error of the mean label.
A fifth of the upper limit was not enough: u rose by 4% within 4,000 rounds, and w overfitted too. These are the losses at round 2,000 and at the last one measured, 16,000 or as given.

| Factor on the standard error | c | t | u | w |
|---|---|---|---|---|
| 0.5 | 0.0869, 0.0868 | 0.4028, 0.4012 at 4,000 | 0.1901, 0.2002 | 0.4179, 0.4219 |
| 0.6 (chosen) | | | 0.1904, 0.1914 | 0.4297, 0.4197 |
| 0.7 | 0.0869, 0.0869 | 0.4041, 0.4028 at 4,000 | 0.1909, 0.1905 | 0.4297, 0.4296 |
| 1 | 0.0870, 0.0870 | 0.4056, 0.4040 at 8,000 | 0.1919, 0.1910 | 0.4296, 0.4296 |
| Fixed, 500 and 2,000 rounds | 0.0867, 0.0864 | 0.3970, 0.4052 | 0.1926, 0.1996 | 0.4345, 0.4650 |

0.5 still overfits u, and 0.7 removes the embeddings of w. The price is about 0.5% on c, and on t about 2% against a fixed job that ends at just the right time.
Logistic models did not overfit, and keep their default.

### Its warm-up

That price was larger than I had measured: up to 4% in the first epochs, where nothing can be memorized yet. A shard of terabytes never leaves those.
These are the export's largest excess over the fixed job of the same length, at rounds 300, 500, 1,000, 2,000 and 4,000. The five data sets are new ones, with 30,000 to 300,000 merchants.

| The penalty reaches its value | 150,000 rows | 300,000 | 600,000 | 1,200,000 | 2,400,000 |
|---|---|---|---|---|---|
| At once | +0.1% | +1.4% | +4.1% | +3.3% | +3.0% |
| In a step after 1 epoch | -0.4% | +1.2% | +3.8% | Not run | +2.0% |
| Linearly in 4 epochs | -0.6% | +0.4% | +3.0% | +1.6% | +1.3% |
| Quadratically in 3 | -0.5% | +0.5% | +3.2% | +1.7% | +1.4% |
| Quadratically in 6 | -1.5% | -0.2% | +1.0% | +1.1% | -0.2% |
| Quadratically in 9 | -1.2% | +1.2% | +0.7% | 0.0% | -0.1% |
| Quadratically in 14 | +7.0% | +4.8% | 0.0% | +2.6% | +0.8% |
| With the fourth power in 6 | -1.2% | +5.8% | +1.0% | +2.6% | +2.5% |

I chose 7 epochs, and checked that on other data with real processes. The loss at round 4,000 was never higher than without a warm-up, so the penalty undoes early memorization.
On data that never changes, the export's loss now rises by up to 3.5% between the second epoch and the end of the warm-up, to about the level that it had before.
I had guessed that the penalty must be complete by the second epoch, and my first four schedules all were too fast.

## Absences

The plan was that a worker has its weight once it has been back as long as it was absent. I measured the worst held-out loss of a third of the workers at that moment,
against the fault-free average, in 12 random jobs of `benchmarks/accuracy/absence_rules.py`.

| Absence in rounds | 40 | 100 | 200 | 800 |
|---|---|---|---|---|
| `l2` suspended on owned rows, as in a built-in model | +1.4% | +2.0% | +2.1% | +1.9% |
| Not suspended, as in a factory | +3.2% | +6.6% | +7.4% | +3.8% |

The model recovers, but its average still has the models that had forgotten the worker. So with a custom model the ledger also keeps each worker's part of the average, and names it below 0.98.
Restarting the average at each return would have kept the planned rule, but under churn it would never span more than a few rounds. The result is not averaged, so this limit ends with the job.

The plan also ended a debt after one data window. The log has no clock, but each entry has the upper quartiles of the workers' times for a step and for a gradient.
Their sum omits the exchange, so it errs toward naming the worker for longer. The shard's own times would be exact, but need a report from each worker and a stored history of its newest row.

## The export

| Source | Why not |
|---|---|
| A worker's live average | Nothing certifies it, and the copy blocks the learner |
| A checkpoint on request | It needs the authority's key and a new term |
| The newest certified checkpoint (chosen) | It is up to one interval old, and has twice the bytes that the export needs |

With two real workers and 40M parameters, exports without a pause ran at 0.87 of the pace, and took 7 s each. The cost is TLS on the workers' event loops.
A limit of 100 Mbit/s gave 0.99 and 32 s. Rounds are synchronous, so spreading the stripes over workers gains nothing, and that code went.
With the machine's load at 85, the 40M job ran at 0.94 of its pace with exports and 0.85 with `status`, against periods in which the commands' core was idle.
Against `--help` on that core, it ran at 1.09 and 1.00. Periods of the control differed by 40%, so neither run decides the goal of 5%.

An independent test found that workers which had missed a restore gave out the discarded model. The command now compares their log with the kit.
