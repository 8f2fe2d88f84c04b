# Independent check of the replicated log's promises

The check was written independently of the code. The runs used commits c6a4c3b and a9d1a7a on one shared machine.
Each scenario ran once or twice, so a pass is weak evidence against rare races.

## Method

Provisioned jobs of 3 to 6 and of 20 to 22 workers ran as real processes, each in its own network
namespace. A client recorded `status --watch`, and the output of `audit`, `members`, `checkpoints`,
`restore` and `export`. The faults were SIGKILL (also of the leader and of all workers), SIGSTOP,
partitions, and disks that were emptied, replaced by a backup, had a bit flipped, or lost a log segment
or their checkpoints. Six further runs used `train --faults` for long absences. There were two references:

- **A counting model** has one parameter for each row, with a gradient of -1. With SGD at a constant
  rate of 1 and one row a round, the model file shows the weight with which each row was applied.
- **The default logistic model**, on uneven shards with private merchants. Each worker's held-out loss
  was computed from `predict`, and compared with scikit-learn's optimum or with the fault-free job.
  Defended jobs set `rounds` to 400 or 600, which turns early stopping off.

## Results

| Promise | Result | Evidence |
|---|---|---|
| No central server; one-way links | Held | Training continued after each killed or cut-off leader. An outbound-only worker had its full weight |
| A logged push is applied exactly once | Held in small jobs; one exception with the defence | After ten faults, each of 4,500 rows had weight 1/5 within 1.5e-8. With 21 workers, one row of a killed worker had a double weight, probably by the documented reuse of a total. An extension starts a second epoch |
| Trackers sum to gradients within 1e-6 | Held | The rows' sum and the step count differed by at most 7.3e-8 in float32 model files. No audit failed |
| No unnamed worker's weight is over 2% off | **Failed** after an extension | Finding 2 |
| A published round never falls | Held | No decrease in over 4,000 recorded rounds, and no export older than its worker's published round. Two of three workers on backups waited for the third, and `status` named it |
| The others train without a cut-off worker; a minority waits | Held | 12 of 20 trained without the leader. At a split of 10 and 10, the job waited with `quorum`, and resumed from that round |
| An unnamed worker has the fault-free loss within 2% | Held | At most 0.02% after a restore. Late absences with an extension cost that worker 0.6%, 1.4% and 1.6%; seeds differ by 0.03% |
| A worker that never returns is named, and its training remains | Held | All its 198 rows stayed in the model. In another job, `train` exited with 3 |
| Finished workers have equal bytes | Held | Also after all were killed at the first model file, with one lost and one restored disk. A late worker got that model |
| Confirmed membership changes and restores are durable | Held | Each survived an immediate kill of all workers with one lost or restored disk |
| `restore` erases a revoked worker | Held | Its rows were exactly 0, and its merchants' scores equal with early stopping. A second restore that returned its training named it again |
| Retained checkpoints survive disk faults | Held with one intact copy | After each disk was replaced in turn, all had all checkpoints. Without any copy: finding 3 |
| `export` works in mid-run | **Failed** with default settings | Finding 1 |
| 5% attackers have a bounded effect | Held for one attack | Gradients times 10 at one of 24 workers cost 0.6%, and only that worker was named |

Not checked: power loss with unsynced writes, stale or informed attackers, PyTorch, privacy of rows,
upgrades, the speedup, the bound on all repairs together, and more than 24 workers.

## Findings

1. `export` of an unfinished job with early stopping raised `AttributeError` for `_NoRows.row_count`.
2. An extension counts as repayment although all workers train in it. With 21 workers and four restarts
   of about 30 rounds, the counting model had shares of 0.90 to 0.93 where the model file said 0.99.
   With five workers it had 0.941 for 0.983. Nobody was named. Those workers had about as many steps
   as without faults, but the others had more. In the small job, the cause was the restore point that
   `members revoke` printed: it lay inside an absence, on a branch that a repair had discarded.
3. A `restore` to a listed checkpoint without an intact copy stopped a healthy job. `status` showed
   the wait reason `gradients`. Neither a restart nor another restore ended the stall.
4. While a job waits at its end for a dead worker, its round rises without steps: 832 after 630 steps.
5. After six faults in a default job of six, two returned workers were named, although their losses
   were within 0.03% of the optimum.

Four scenarios ran again at f04d5ae. Finding 1 is fixed. Finding 2 remains, with 0.91 for 0.99.
The job of finding 3 still stalls with `gradients`, but a second restore now ends that. Ten faults with
a new seed again left every row exact. The checker's report of doubled rows in the defended job was false:
it compared 33 extension rounds with a step count that a clip had lowered to 32.95.

## The main job

The data, job and faults are those of `benchmarks.accuracy.public_main_job adult --seed 7`: 24 workers
and 256 rounds. A wrapper timed `train_job` and recomputed the loss from `predict`. That benchmark has no
attacker, so further runs added one that scales its gradients by 10. Tuned central training has 0.30487.
Every audit passed. The goal of 2% was met in every run.

| Faults | Held-out loss | Above central | Wall time | Load average on 32 cores |
|---|---|---|---|---|
| None | 0.30851 | 1.19% | 14 s | 6 |
| The benchmark's | 0.30853, 0.30854, 0.30837 | 1.20%, 1.20%, 1.15% | 16 s, 19 s, 43 s | 5, 6, 67 |
| Those and the attacker | 0.31017, 0.31020, 0.31043 | 1.74%, 1.75%, 1.82% | 17 s, 18 s, 52 s | 5, 7, 91 |

## Wrong guesses

- Five unnamed workers ended 3% to 5% above scikit-learn after partitions. The fault-free job had almost
  the same losses, 1.5% above on average. Its 280 merchants are hashed to 240 distinct weights, which is the likely cause.
- The first checker took an extension's second epoch for doubled rows. It now allows a row to recur
  only after all rows of its shard.
