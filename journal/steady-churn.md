# Steady churn, and models of any memory

**Problem.** With 5% of the workers always down, [the first rules](one-rule-for-forgetting.md) named 15% to 28% of the returned workers, and an unnamed one could have over 2% more loss.
They also checked only memories of up to 1% of the job, and the lifetime debt. Between the two, a job that reported success could be 7% off, and 56% off without a restore.

All figures are from that entry's lockstep simulation of uneven jobs, unless they say otherwise. *Wrong* and *named* are as there; named workers have been back for 40 rounds.

## Who was wrong

In the wrong jobs, the harmed worker had never been absent. It was a fraud hotspot, and another hotspot was absent or repaying. That moved the shared bias, and the median worker's loss by up to 3.6%, in the other direction.
So the harmed workers resemble the absent one, and their own gradients can offset it. That needs no stored vector, which had ruled out a stand-in.

## Options

First without the ledger and its repairs, on 90 runs of 30 workers, most with hotspots. A *late repayment* has the factor 2 at once, until 42 steps before the end, and stops when the surplus would exceed the deficit at any memory.
The *balance* corrects the weights so that each step has the job's label rate.

| Rule | Wrong | Worst | Named | Runs in which any returned worker is worse |
|---|---|---|---|---|
| Repayment until about 77% | 8 | 7.2% | 19% | 18 |
| Late repayment alone | 13 | 7.2% | 10% | 18 |
| The balance alone | 1 | 3.4% | 21% | 12 |
| **Both** | 2 | 3.8% | 11% | 9 |
| Both, with no factor below 1 | 7 | 3.9% | 10% | 12 |
| Both, lowering only a worker that this cannot name | 7 | 4.3% | 10% | 14 |
| Both, with the balance only in the last 40% | 4 | 3.5% | 11% | 11 |

So each half serves one goal, and the balance needs factors below 1. Its price is that a hotspot which was never absent can be named: 0.3% to 0.5% of the workers in such jobs.

**A mean of the last models** would give every model a known, long memory. Over the last 30% or 50% of the job it removed both wrong results of 64 runs. But it cost an MLP on mixed shards up to 7.1% without any fault, so it was not built.

**The short extension for debts under churn,** of up to 5% of the rounds, turned out to cause wrong results itself. On an MLP that overfits, four orders of the rows had 2.4% to 5.5% more loss with it, and 1.1% to 2.0% without.
It saved about 1% of the workers from being named. Under lasting churn it is now made only if the operator sets `max_repair_ratio`.

## Results

With the product's ledger. The first set has 30 workers with hotspots, and no choice above was made on it. The second has 30 or 100 workers of all kinds, and preceded the fix below.

| Runs | Rules | Wrong | Worst | Named | Runs in which any returned worker is worse | Goodput |
|---|---|---|---|---|---|---|
| 100 | Before | 7 | 5.4% | 19% | 16 | 0.97 |
| | Now | 0 | | 11% | 5 | 0.98 |
| 64 | Before | 2 | 2.8% | 15% | 7 | 0.97 |
| | Now | 2 | 3.3% | 7% | 5 | 0.99 |

The first set showed one bug, with which it had one wrong run: the balance cancelled the repayment of a job's only hotspot, whose debt then cost a repair of 131 of 300 rounds. A repaying worker now gets no correction.

**On real processes,** one job of 30 workers and 1,200 rounds with an MLP had 29 kills, and 4.2% of the workers down on average. It repeated no round, and took 1.11 times the fault-free time.
No returned worker had over 0.1% more loss. It named three that had returned, beside the two that were down. Its shards had no hotspot, so it did not test the balance.

**Cost.** The ledger of 900 workers grows from 2.7 to 3.5 MB. An entry that reviews a repair in the last third of such a job takes about 20 ms instead of 3.

## One signed account

A repayment can only follow an absence at once if the ledger knows that they cancel. So four unsigned accounts became one signed deviation for each of 18 fixed memories, which also covers a lowered rate without a special case.
After an absence of the rate `L` that the rate `b` follows, the largest deviation is about `0.37 L / b` without a repayment, and `0.54 (L / b)^2` with an immediate one.

The largest error of an unnamed worker over all memories, after one absence in 800 rounds of 30 workers, on the ledger alone:

| Absence | Before | Long memories select restores (**built**) | They also name and extend, at a quarter |
|---|---|---|---|
| 4 to 240 rounds, with a restore available | Up to 7.0% | Up to 2.0%, for at most the absence's rounds | The same |
| 240 rounds, without one | Up to 39%, for 235 to 316 rounds | Not bounded | Up to 7.3%, for 440 to 568 rounds |

The last column was built first, and then removed. After an absence of about 27% without a restore, it lowered the goodput of 24 jobs from 0.78 to 0.60. One job was wrong with either rule: at 2.1% before, and at 4.5% with the longer training.
With `sgd`, for which it was meant, it took 60 runs from one wrong result, at 2.1%, to none, and their goodput from 0.79 to 0.71. It also named returned workers in three tests, and added up to 766 rounds to a job of 400 with early stopping.

A continuous job has no repair to pay for, so there the long memories do name a worker. After an absence of half of a job's rounds, one of nine `sgd` jobs still had 2.6% more loss long after the name had ended, and none of nine with the default optimizer.
That worker lacked 21% of its share, so a tenth of the deviation counts. A quarter was tried first, and named a worker of a converged model that had missed 21 of 250 steps.
A repayment would instead double a worker's weight in the exports for as long as it was absent, in models that have forgotten the absence.

## What stays open

- The workers that are absent at the end cannot be offset where they differ in more than their label rates. No rule on weights can supply a gradient that nobody present has.
- A continuous job can lack a fifth of an unnamed worker in a model that forgets nothing. It was about half.
- Without a restore, a model with a long memory can overweight a returned worker.
- A log of 0.4.0 does not say when an absence was, so no repayment is right for every memory. A converted debt counts as evenly spread, and both tests of that bug still fail.
- A job of under 80 rounds that cannot restore has no steps for a repayment and its settling, even within twice its rounds if it has under 40. Its names are true. Fuzzer seed 9600194 (`--recovery`) is such a job.

**Tests.** `tests/progress/test_deviations.py`.
