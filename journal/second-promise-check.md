# Second independent check of the replicated log

The check was written independently of the code. The runs used commits e975008 to fa526c0c, on four cores of a machine with a load average of 30 to 160.
Most scenarios ran once, so a pass is weak evidence against rare races. log-promise-check.md has the first check.

## Method

Provisioned jobs of 2 to 21 workers ran as real processes, each with its own network namespace and its own `/dev/shm`. A client recorded `status --watch`
and the output of every command. The faults were SIGKILL, SIGTERM, SIGSTOP, partitions, reboots of one or all machines, and disks that were
emptied, replaced by a backup, had a bit flipped, or lost a segment or their checkpoints. No reference reads the log:

| Reference | Shows |
|---|---|
| A counting model with one parameter for each row, and SGD at a rate of 1. With 600,000 more parameters, its vectors travel by digest | The weight with which each row was applied |
| The same with four minibatches a round and a slow worker. The trainer records its read order | That a gradient of k rows is a run of k weights of 1/k, without a gap |
| A PyTorch loop with a sparse table of 400,000 rows. Each batch has one private row | That the whole table equals NumPy's sum of the applied batches |
| Built-in models on uneven shards with private keys | Each worker's held-out loss, against scikit-learn, the fault-free job or release 0.5.0 |

## Promises

| Promise | Result | Evidence |
|---|---|---|
| No central server; one-way links | Held | Three outbound-only sites behind a dialable one had exact weights after a cut-off site and a killed leader |
| A logged push is applied exactly once | Held below 20 workers, after finding 5 | Every row had exactly one weight: with 2 to 9 workers, growing directories, large vectors, overlap and shortened gradients. From 20 on, a repayment or a reused total makes a row count more than once, as the manual says |
| Trackers sum to gradients within 1e-6 | Held | At most 7e-8 in the counting model, and 1.1e-7 in the sparse table with 64 bits. With today's 16 bits, unbiased rounding leaves 3.5e-5 there. No audit found a wrong sum |
| A published round never falls | Held | No decrease in over 10,000 recorded rounds, also across upgrades. But see finding 7 |
| A cut-off worker is delayed, not dropped | **Failed**, then held | Finding 2 |
| No unnamed worker's weight is over 2% off | Held on real processes from 29a2ab9e on; **not for every model** | After four restarts among 21 workers, shares were 0.998 to 1.001. Before that commit an extension left 0.81. Findings 3 and 8 |
| An unnamed worker has its fault-free loss within 2% | **Failed** in one of three defended jobs | Finding 11. The other two, also after seven faults, had at most 0.7% with 20 workers, and 0.45% with a sparse table on 21 in three sites |
| The others train; a minority waits | Held | Also with five emptied disks and a dead worker among eight: `status` named that worker, and a waiver ended the wait |
| Finished workers have equal bytes | Held | In every run |
| `restore` erases a revoked worker | Held, after finding 6 | Its rows were exactly 0 |
| Stored jobs resume | **Failed**, then held | Finding 1. Killed runs and deployments of 0.3.0, 0.4.0 and 0.5.0 resumed, also with an absent worker, a lost disk or an interrupted first start |
| A damaged auxiliary file loses nothing | Held | Seven files of a state directory were truncated or zeroed, and the worker rejoined. A damaged `amendments.jsonl` gave exit code 2 with the remedy |
| 5% attackers have a bounded effect | Held for the loss; **failed** for the time | Gradients times 10 cost 1.9% of the objective, and flipped labels 4% of the loss. Finding 9 |
| Rows stay private | Held where checked | No key's text was in any kit, state directory, log or command output |
| Files as users save them | Held | Of 72 variants of a CSV file, `predict` gave the expected scores for 35, and rejected 16 with the cause. 20 changed a value on purpose. It scored a row of totals, which looks like any other |

Not checked: power loss with unsynced writes, CUDA, informed attackers, the speedup, 40 million parameters, and faults among more than 21 workers.

## Findings

| No. | Finding | State |
|---|---|---|
| 1 | A job of 0.5.0 with a pending absence could not be opened if it had a large table. The migration removed a header that the savepoint's optimizer state does not have | Fixed. That job then ended 0.5% above the fault-free one of 0.5.0 |
| 2 | One honest worker of 20 behind a round trip of 0.4 s ended with a weight of 0, named. Its case had been removed from the slow-link test | Fixed: 1.0, and the case is back |
| 3 | The fuzzer no longer compared the unnamed workers with each other. By the rule of 0.5.0, 14 of 170 seeds failed, most with an added worker | The rule is back, with exemptions. 7 of 200 seeds still differ from it, see below |
| 4 | `merge-histograms` printed an average precision of 0.179 for 0.379. Its test had been changed to turn the pooling off | It prints the range that the pools allow. The point value in `--json` is unchanged |
| 5 | With overlap, one row of five workers was applied twice, and one never | Fixed |
| 6 | The checkpoint that `members revoke` recommended was discarded 10 s later | Fixed |
| 7 | `status` showed round 79 for an outbound-only worker whose export then had round 78 | Open; seen once |
| 8 | After an upgrade from 0.4.0 with an earlier absence, a worker had 0.94 of the others' share, and a reported weight of 1 | Open. The result has `has_unverified_weights` |
| 9 | One attacker of 27 that pushed through four parents made a simulated job take 79 s for 3.9 s | Open, with an expected failure. At fa526c0c it took 116 s |
| 10 | With 12 key columns, the sparse path had 1.3% more held-out loss than 0.5.0 | Fixed: -0.05% for logistic regression, and +0.19% for the MLP. Eleven other jobs were within -1.1% to +0.8% before that |
| 11 | An MLP with a sparse table on 21 workers got 57 rounds of extensions. Its held-out loss was 2.3% above the fault-free job's, and up to 4.9% for an unnamed worker. Another seed costs a worker at most 0.45%. The job overfits: 357 rounds without a fault cost 1.2% | Open, without an expected failure |

Of the seven seeds in finding 3, four have an added worker at 0.44 to 0.88 of the median weight. The result lists it with its first round, but does not name it as missing.
Three have an adaptive optimizer and an extension, and a worker at 0.95 to 0.97. An eighth, 3100138, failed the fuzzer's own `weights` rule at 85368a84 and at fa526c0c.

## Earlier reproductions

These scripts use only the command line. They were adapted to the names of the log's segments, and to a `round` of null.

| Scripts | Pass | Otherwise |
|---|---|---|
| 30 fault scenarios with a model that shows the weights | 26 | A worker whose disk fills now exits, and gets the model from a restarted peer. Two with a majority of emptied disks now wait for a dead worker, and were replaced: they must name it, and then reach the same weights. The larger one needed 570 s on these cores, so its timeout was raised from 240 s. One very slow worker of six sets the pace, so that job **missed its time limit**; with 600 rounds its weights were exact |
| 13 cases of data formats and operations | 12 | One expected the old text of a divergence, and passes with the new one |
| 67 reproductions of lost rounds, attacks, stalls, inputs and commands | 63 | One delivered a change without a quorum, and one expected an old release to refuse a directory. Both pass with a stricter final check. 1,000 rounds at a round trip of 0.3 s need over 240 s, and pass with 600 s. 106 workers of 200 **did not finish** in 400 s on these cores; 32 of 60 did, and all five late workers got the model |

## Tests of 0.5.0 that are gone or changed

At e975008, 408 test names of 0.5.0 were gone, and 298 were new. The check compared the names and every changed assertion, and read the files on weights, absences, links, validations and upgrades.
Most went with their mechanism or were renamed. These checked a promise, and had no replacement as strict:

| Test | Now |
|---|---|
| One distant worker of 20 has its weight | Restored |
| The fuzzer's equal weights | Restored, except as in finding 3. `invalid_version` is no longer a violation |
| PyTorch's result with reused totals | `test_default_jobs.py` replays them without the log. It is stricter |
| A relay cannot alter a version; a worker with several parents | Added as `test_lying_senders.py` |
| A default merge of histograms is exact | Weaker on purpose, for privacy |
| A validation of 8 s is compared, with 20 and 30 workers | Weaker: the old cases fail, and the new test accepts that the worker is named |
| A nearly dead link stops a job of four only briefly | Gone: the job waits. It is a known issue without an expected failure |
| One slow link of 20 does not set the pace | Holds only for rounds of 0.4 s or more |
| A flapping worker at round 125 of 150 | It was an expected failure, and passes again |
| Two killed co-signers cost no timeout | It passed in 0.5.0, and is an expected failure |
| A leader that omits workers; a worker that leaves in the last rounds | The victims may be named, and nothing is repeated |
| An absence before an upgrade is repaired or named, on real old logs | Only the estimate and a simulated repair are tested. Findings 1 and 8 are in that gap |
| Random kills name nobody | Weaker: a worker may be named at the bound on repairs, as the ledger reports it |
| Under churn, only absent workers are named (new in this release) | Weakened at a97c656d: so may any that one of the last 40 steps lacks, in the fuzzer too. The goodput test now has 1,200 rounds and three seeds, for 400 and five |

## Known wrong answers of 0.5.0

Each fault was matched with a test by name. Those tests ran at 5f11e8c0, and 140 cases passed and two were skipped. The few that were not run are
those of a loop's statistics and of lowered honest weights. The check did not repeat the original measurements.

| State | Fault |
|---|---|
| Fixed, with a test | **PyTorch:** counters in hooks, views in hooks, the optimizer's state after the job, `grad` after `step`, writes outside `step`, clamps and buffers, differing schedules, double unscaling, statistics for a loop, fixed iteration counts. **Optimizer:** rare keys after failovers, momentum after a restore, rare flags in 64 rounds. **Validation:** rewritten files, recurring rows, lost state directories, a worker that leaves at a validation. **Absences:** an erased worker, expired files after an addition, a lower round from `train`, goodput under churn, a worker with few rows, spent repairs, three fuzzer cases. **Defence:** 8-bit noise, a lost average, a slow worker's average, a leader that colludes, large gradients, a forgotten clip. **Starts and membership:** a lost directory that looks new, changes confirmed by a stale worker or a minority, lower rounds in `status`, a forged model of 0.3.0. **Data:** replaced directories, failed Iceberg commits, uncommitted files, unreported rejections, old tensors in a factory, key digests and tiny shards. **Links:** lasting blocked dials |
| Partly fixed, with a test and an attempt | An undeclared PyTorch counter (undeclared-counters.md). A site's only dialable worker, altered sums and lowered honest weights (checks-from-below.md). Histograms (private-summaries.md) |
| An attempt only | Informed attackers and the shifted predicted rate, now under an additive bound (parent-averages.md). An attack on one worker's keys, reduced but without a test, and a new fraud wave (clip-for-each-key.md) |
| Neither a test nor an attempt | Loading an optimizer checkpoint of 0.4.0: its expected failure was deleted, and the job's state should now replace it. The error of 21% in a defended job of 30 rounds: its cause, the averaging, is deleted, but no test has that job |

## Wrong guesses

- In two runs, a doubled row after an upgrade was already in the export of 0.5.0, which reused totals in small jobs.
- Upgraded MLPs with a large table had 5% more loss than a new job. They keep the dense optimizer, and were 0.5% and 0.7% above their own releases' results.
- The first script for finding 9 showed no stall, because the simulator starts faults only in `step`.
