# The accuracy of the new core, and a figure that was luck

## Problem

The manual said that default settings end at most 1.3% above tuned central training. That came from two runs of release 0.5.0. Since then, the core, the bases of `soap`
and the choice of validation rows had changed. One run of the same benchmark at 31b68edc gave:

| Data set | Logistic, 0.5.0 and now | MLP | PyTorch network |
|---|---|---|---|
| adult | +0.1%, +0.06% | +0.6%, +1.65% | +0.5%, +1.06% |
| credit | +0.2%, +0.27% | +1.2%, +2.43% | +0.3%, +0.45% |
| flights | +0.2%, +0.13% | +1.1%, +1.14% | -0.5%, -0.48% |
| movies | 0.0%, +0.02% | +0.3%, +0.14% | -0.2%, +0.06% |
| wages | +0.4%, +0.30% | +0.7%, +0.49% | +0.7%, +0.66% |

## Is it a regression?

No. Both releases simulated the MLP on the same shards, with `training.seed` from 0 to 11:

| Data set | Release | Mean gap | Standard deviation | The two highest |
|---|---|---|---|---|
| adult | 5882aca | +0.71% | 0.45 | 1.14%, 1.55% |
| adult | 31b68edc | +0.79% | 0.49 | 1.42%, 1.81% |
| credit | 5882aca | +1.85% | 0.89 | 3.58%, 3.81% |
| credit | 31b68edc | +1.40% | 0.48 | 1.93%, 2.51% |

So the former table was a lucky draw, and the manual now gives the spread. No default was changed, because these are test sets.

## Wrong guess

The worst simulated job returned its model of round 860, while a lockstep run with the same seed validated best at round 320. That looked like a wrong reference loss.
A trace of every comparison showed that each reference was right. The two runs differ in rounding, their models diverge, and on 1,200 validation rows
the loss of the simulated one really fell until round 860. The lockstep run's held-out loss was lowest at round 120.

## The main job

One run each, on two cores, at 61b3a4fb:

| Benchmark | 0.5.0 | Now |
|---|---|---|
| `main_job`, with an attacker | +3.8% | +2.67%. At 931325e0: +3.26% |
| `public_main_job`, adult and wages | +0.6% and +0.3%, after 39 and 35 repeated rounds | +0.25% and +0.20%, after none. At 931325e0: +0.40% and +0.17%, and +0.66% on credit |
| `long_task --seed 7` | -0.5% | -0.71% |

## Figures of 0.5.0 that left the manual

They were measured with all 32 cores of an idle machine, or have no benchmark of their own, and were not repeated.

- A worker's first start encoded a million rows of 15 columns in 0.6 s from Parquet and in 1.5 s from gzip CSV, plus about 1 s for a text identifier.
- `time_to_target DIRECTORY --seed 7 --targets 0.03918 --jobs "training.rounds=128;training.batch_size=2048"`: every worker stayed within 1% of tuned central Adam after 14.0 to 15.6 s in three runs.
- `long_task --data-set`: the five public sets ended from 0.2% below to 2.0% above tuned synchronous Adam, and at most 0.6% above Adam with the job's own `l2`.
- `exchange_rate --rounds 2000` had 133 rounds a second. With 600 rounds on two busy cores, in three alternating runs, 0.5.0 had 23, 32 and 35 at 5.0 to 6.2 ms of CPU for a worker's round,
  and b5ffe0bc had 23, 19 and 30 at 6.3 to 7.9 ms. So a small undefended round has probably become more expensive.
- `commands --sizes usual`: `train` took 16 s, `check` 1.3 s, `predict` and `evaluate` 0.8 s, and `status`, `audit` and `export` 0.45 s.
- `defense_cost`: the defence lengthened a round of 24 workers from 15 to 26 ms.
