# Independent check of continuous jobs, steering and time windows

The check was written independently of the code, and used only the manual and the command line. The runs used commits a31b2235 to 94e5d98e, on three cores of a busy machine.
Three scenarios, with stripes, `set`, `restore`, `finish` and an extension, passed again from 505b2e67 on. The first one exceeded its 200 s beside the other two, and took 154 s alone.
Most scenarios ran once or twice, so a pass is weak evidence against rare races.

## Method

Provisioned jobs of 3 to 21 workers ran as real processes, each in its own network namespace. A client recorded `status --watch` and every command's output.
The faults were SIGKILL of one or all workers, SIGSTOP, partitions, and disks that were emptied, replaced by a backup, had a bit flipped, or lost a segment or their checkpoints.

| Reference | Shows |
|---|---|
| A model that records its own history under SGD | Each step's rate, contributors and batch sizes, and each row's weight |
| A model with one parameter for each row, and a fixed score for each | Which rows are trained on between two exports. The others give the expected quality, by scikit-learn |
| The same with 1.5 or 40 million further parameters in a known pattern | That stripes and downloads arrive whole |
| scikit-learn, and a closed form for a PyTorch loop | The loss by worker, row weights, and the loop's table |

## Promises

| Promise | Result | Evidence |
|---|---|---|
| A logged push is applied exactly once | Held | Below 20 workers, every row had exactly one weight: with stripes, a changed batch size, a lookahead, restores and an extension. Among 21, reused totals and repayments weighted some rows more, and each worker's share was 1.000 |
| Trackers sum to gradients within 1e-6 | Held | At most 7e-8. No audit found a wrong sum |
| A published round never falls | Held | No decrease in over 10,000 recorded rounds |
| Finished workers have equal bytes | Held | In every run that finished |
| `set` applies from one round on, and outlasts faults | Held | 24 changes raced with faults among 5 and 20 workers. Each rate is in the final model, in order. Among 5, each batch size begins at one step for all. They also outlasted restores, an addition and an upgrade from 0.5.0 |
| Bad values change nothing | Held | 21 inputs gave exit code 2 with the cause |
| `finish` decays the rate, and a repetition does not move the end | Held | Exactly `decay_rounds` linear steps, beside a killed worker and a lost disk. A finished job was extended |
| `export` writes the moving average, with its verdict | Held after finding 3 | The average's weights fall monotonically, with a mean age of 52 steps for `decay_rounds = 120`. Corrupt copies and kills during a download of 40 million parameters changed nothing |
| An export is within 1% of a decayed job | Held after finding 5 | 0.31314 against 0.31316 after `finish` for logistic regression among 20 defended workers, and 0.4023 against 0.4020 for an MLP with a sparse table |
| A window selects exactly its rows | Held after finding 2 | Four time formats, seven daily files with a fault each, and three changes by `set` |
| No repair discards training that it cannot repeat | **Failed**, then held | Finding 1 |
| Live quality is that of rows that were never trained on | Held after finding 4 | Row count, log loss, AUC and both rates equal scikit-learn's to four digits |
| A warm start keeps every score | Held | At most 2e-6, with new keys, a new column, lost disks and a restore to round 0 |
| Row weights count like copies | Held | Scores within 0.003 of scikit-learn under both weightings, which differ by 0.1 |
| `members remove --site`, `revoke` and `restore` | Held | The removed site was cut off, and exited later. The revoked worker's rows were exactly 0 |
| A worker follows a shard in S3, and trains through an outage | Held | Against moto, with a window: the same rows as from local files, and 569 rounds while the server was suspended |
| A job recovers from a divergence | Held | By the manual's steps, with `soap` and `sgd` |
| A PyTorch loop equals one process | Held | No error in a sparse table, with `loop_state`, four faults and a restore |
| The README's first command works in a fresh clone | Held | The demo ended 0.13% above central training |

Not checked: proxies, read-only mounts, Prometheus and its alerts, attackers, power loss with unsynced writes, CUDA, and more than 21 workers.

## Findings

| No. | Finding | State |
|---|---|---|
| 1 | A repair restored a checkpoint from before the window had moved. Four days of rows fell from a weight of 17 to 0.7, unnamed | Fixed, and run again |
| 2 | One row with a date 76 days ahead became a worker's whole window. It had a quarter of the objective, and the audit passed | Fixed, and run again |
| 3 | After a confirmed `restore`, `export` reached only workers that lacked it. It wrote the discarded model, with exit code 0 and a passed audit | Fixed, and run again |
| 4 | `status` showed the initial model's loss of 0.72 for 2,300 rounds, while the export had 0.37. One slow scoring pass had set a pause of 100 times its length | Fixed, and run again |
| 5 | A default continuous MLP with 100,000 keys overfitted: 0.396 at round 960, and 0.428 after `finish` at round 4,423. The default fixed job had 0.400 | Fixed by a higher default `l2`. Run again, it ended at 0.402 |
| 6 | `set batch_size` ended every worker with an `IndexError`, because two changes had landed together | Already fixed when it was found |

## Wrong guesses

- One worker of 20 had 5.9% more loss than under scikit-learn in every export, also before any fault. Its 280 merchants are hashed, which is the likely cause.
- An export of round 255 had 248 steps. The average is updated in every eighth step.
- An export of 40 million parameters took 30 s, which looked like a timeout after the kill. The download limits its rate.
