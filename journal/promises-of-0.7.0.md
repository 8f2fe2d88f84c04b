# Each promise of 0.7.0, as two independent tests found it

Both ran unchanged programs as separate processes, mostly once, at 52becb75. The checks of PyTorch loops also ran at be8d5075, which changes only those loops. The machine was overloaded, so no time limit is confirmed.
"Held" covers only the evidence in its row. **Most exceptions of the [known issues](../docs/known-issues.md) were not rerun, and still apply to a promise that held here.**

Of 166 promises, 140 held, several only in part, and 3 more held except for a known issue. 6 are broken as the known issues say, and 17 were not checked or are inconclusive.

- The core's test had ten histories of faults on 5 to 60 workers, with about 25,000 samples of metrics and 21 emulated power losses, and 38 `train` jobs. It found no new bug. It did not run steady churn, overlap or upgrades, and a job of 900 workers was ended without a result.
- The interfaces' test had 404 assertions, 40 jobs of PyTorch loops, three histories of data and four of commands, two of which were inconclusive. It found [a wrong repeat of round 0](restore-of-round-0.md), and a regression of that fix.

Leads that nobody has followed are in the rows: a forger without a failed check, the time that a killed or distant leader costs, and one sample with five log files.

## The main promises

| Promise | Result | Evidence |
|---|---|---|
| No central server | Held | Training continued after each kill, pause or power loss of the leader (5 to 60 workers). |
| One-way, rerouted links | Held | Hub, chain and closed layouts with dropped SYNs; terms of 3 to 60 rounds; one-way cuts; blocked dials. Not checked: a large model on a link that becomes narrow. |
| 40M parameters, 900 workers, 2 TB, weeks | Not checked | The largest finished job had 100 workers, and the largest model 0.6M values. 900 reached round 10 before they were ended. |
| Logs stay private | Held | No key or amount of worker 0 in 37 files of the kits and the others' state (3 workers; text and float64). Not checked: traffic, inference from gradients or statistics (known issues, Privacy). |
| Never silently the wrong objective | Held | Unnamed true weights were 0.991 to 1.001 in all final models of the histories. Each gradient attacker was named. Not checked: old code, and the silent cases in the known issues (overlap, upgrades, overlapping shards, attackers within the limit). |
| Tracker sum equals gradient sum | Held | Trackers are not stored, so the test compared the steps with its own sum of the gradients. |
| Lost and doubled pushes cause no drift | Held up to 100 workers | 2% loss, duplication and reordering, and cuts: the same bytes as without faults. 0.5% on 20: the same bytes; on 100: all shares 1.0000. Not checked at 900. |
| 900 gain over 100 under rerouting | Not checked | From 20 to 100 workers, with terms of 3 rounds, the excess loss fell to 0.200 (ideal 0.2). |
| 5% scaling or lagging are bounded | Held | Times 10 and 50 rounds stale, on a hotspot of 20 and 21: honest mean at most +0.012 C, worst worker +0.03 C. |
| A push is applied exactly once | Broken as the known issues say | 17 rows of a slow worker were in two steps. Without a slow worker, each row was in exactly one step, across kills and power losses. Not checked by row from 20 workers on. |
| Sums within 1e-6 | Broken as the known issues say | 4e-4 with 600,000 values. Small models: at most 2e-7 in each step (5 and 7 workers), and 5e-8 over all steps (20 to 60). Built-in models were not measured. |
| A round never falls | Held, except as the known issues say | No fall in any metric or `status` of the histories. Waived workers that train out of reach still lose rounds. |
| Delayed, never dropped or doubled | Broken as the known issues say | Fixed jobs: true weights 0.998 to 1.000 after all faults. A continuous job left 1.2% unpaid, and an early `finish` left four returned workers at 0.95 to 0.99, named. Steady churn was not run. |
| The others keep training | Held, except as the known issues say | Rounds advanced in each cut, kill or pause of a minority of 3 s or more, except for known waits: a narrow site, and twice a cut-off site just after a power loss of most workers. |
| Loss within a stated bound | Broken as the known issues say | An informed attack on a shifted hotspot cost 0.28 C. The test's 10 defended attack jobs had at most +0.028 C on honest rows. On all rows, one worker that lags 50 rounds raised the MLP's loss from 0.182 to 0.424, through its own rows; it was named, and the audit passed. |
| Python, small native modules | Held | 513 Python files, and one native module of 2,467 lines. |

## The core

| Promise | Result | Evidence |
|---|---|---|
| Nothing is sent before its sync | Held | With stalled syncs, neither one worker (twice, of 21) nor a job whose majority was stalled (once, of 7) published rounds. 21 emulated power losses dropped 15 unsynced writes, and no round fell. The order of single messages was not traced. |
| Message faults drop or double no total | Held | Loss, duplication and reordering of messages, cuts, and packet loss of 0.5% to 1% changed no weight. |
| The audit's error is exactly 0 | Held | No audit, metric or model had an error or the verdict `failed`. This is the product's report. |
| No unnamed weight over 2% off | Held | The known exceptions were not run. |
| Applied weight at most the true share | Held | Within 0.002 or 0.004 in each fixed job's final model. |
| A published round survives disk faults | Held, except as the known issues say | Lost, corrupt and restored directories, and power loss of all: no fall. Waived workers that train out of reach still lose rounds. |
| A quorum trains, a minority waits | Held | 10 of 20 made no round in 45 s, and 11 trained. Cut-off sites merged afterwards. The exact threshold was not probed. |
| No row is skipped | Held | No gap in any worker's order of rows in the checked models (5 to 60 workers). `set` of the batch size was not run. |
| An unnamed worker has its fault-free loss | Held | 11 jobs with faults on 6, 20 and 21 workers: at most +0.28%; another seed gives +0.39% to +0.53%. Not checked: steady churn (known: about 3%). |
| Below 0.98 is named; exit code 3 | Held | A dead worker was named, with exit code 3 (6 and 20 workers). No unnamed member had a true or reported weight below 0.98. |
| Repairs are bounded | Held (first bound) | At most 1.6 times `rounds` was added. The bound by the longest absence was not checked, and absences.md no longer states it. |
| No repair discards unrepeatable training | Held | A replaced and a deleted file. |
| One final model | Held | Equal tensors and metadata at all members of every history. |
| A healed job finishes | Held | Every member of every history exited with 0. The time of `linger_seconds` was not measured. |
| An entry within 60 s | Held | Every member had three new rounds at most 41 s after a fault's end, including process starts. Three histories had a limit of 70 s instead. |
| Speed, links and size change no weight | Held | True shares were 1.0000 with shards of 250 to 1,000 rows (20, 100 workers), and within 0.2% for outbound-only workers and a worker at a third of the speed. Not checked: the known cases of long round trips and narrow links. |
| 5% do not set the pace | Held | 21 workers, alternating with controls: median rounds of 0.72 to 0.84 s with one slow or distant worker, and 0.67 to 0.93 s without. A slow leader: 0.84 s for 0.81 s. Two earlier runs without adjacent controls had up to 45% longer rounds. A leader that became distant cost one round of 6 to 7.5 s (twice). Aggregators and co-signers were not selected. |
| An old log publishes nothing early | Held | No lower round after a backup, corruption, lost directory or power loss. |
| A bare quorum restarts without a waiver | Held | After a kill of all 20, 11 trained within 6 s of the last start. |
| A damaged checkpoint is replaced | Held | `corrupt` and `wipe` faults ended with equal models. |
| Exact optimizer state; equal bits on every CPU | Held | Equal bytes with older instruction sets in NumPy, OpenBLAS and glibc on half of the workers. One physical CPU type only. |
| Clock offsets have no effect | Held | Wall clocks at -20 h, +45 s and +300 days. Rates only in `simulate`. |
| Changes of members | Held (debt) | A removed worker's shard, added again under faults, ended at a true weight of 0.9997. Not checked: that a change causes no repair. |
| Attackers add at most 0.2 C and 0.5 C | Broken as the known issues say | An informed attack on a shifted hotspot cost 0.28 C. The test's own attacks cost at most 0.028 C and 0.081 C, with one attacker among 20 or 21. |
| A worker counts for at most the limit | Held | A gradient times 8 counted 3.99 times in one tensor. What its statistics explain was not computed. |
| A wrong step is impossible below 100 | Not checked | One job with a `model_scale` attacker among 20 had the fault-free loss. The test did not confirm that it led a term, and ran no collusion. |
| A cheating aggregator is barred | Held in 3 of 4 runs; one unclear | 30 workers: the forger was in `failed_checks` three times, and once also in `altered_sums`. The first run listed it only as underweighted, and `train` exited with 3 although the model file said `passed`; the test had not kept its report. Forged sums and relays were not counted or run. |
| Unclipped equals undefended; `members allow` | Held | Equal bytes with and without the defence. After `members allow`, a clipped worker's part rose from 3.99 to the full 8.000. With built-in models the bytes differed at equal loss (at most +0.27% for a worker); the test did not separate small clips from timing. |
| The audit covers every round; a failure stays | Not checked | The test caused no failed audit. |
| Both equations within 1e-10 | Not checked at 1e-10 | A float64 replay of SGD matched within 2.5e-7, across terms and power losses. Model files have float32. |
| A returned continuous worker stays listed | Held | After 52 absent steps it was listed for 275 to 318 more, until its true weight was 0.986. No `data.window`. |
| `simulate` replays; a resumed run repeats no fault | Held | Two seeds, twice each: equal output. A resumed run did not repeat its kill. Not every fault kind's effect was checked. |

## Limits of size

| Promise | Result | Evidence |
|---|---|---|
| Disk and memory do not grow | Held | Three workers and 8,100 rounds: 3.1 to 4.2 MB of disk without a trend. Memory rose from 147.9 to 152.6 MB, and was flat from round 5,400 on. |
| 27 checkpoints, four intervals | Held | At most 11 checkpoints and 4 log files. The test did not measure how many intervals they held. Not checked: early stopping, large models, the length of a replay. |
| Event log and history are bounded | Held (event log) | A prefilled log rotated into two files of at most 4 MiB. The history had 23 kB at 100 workers; 1,000 were not checked. |
| Cached segments | Held (one size) | The 2 TB shard had 7.2 GiB on disk at most, also with a new file. The test did not count segments, or check smaller shards. |
| A 2 TB shard starts in 95 s | Held for memory and disk; times not confirmed | The product's `large_shard` benchmark, with hard links, on the overloaded machine: 0.94 GiB of memory, 7.2 GiB of disk, the first round after 132 s, and a restart (by hand) in 10 s. |
| 900 workers, 40M parameters | Not checked | Needs a cluster. |
| 1,000 processes in 27 GiB | Not checked | The manual now states 31 to 32 GiB, which is more than 0.6.0 promised. |
| 900 have 0.13 of the excess loss of 100 | Not checked | Only 20 and 100 workers were compared. |
| A kill costs 0.1 s, a freeze 1.4 s | Not checked conclusively | Rounds of 0.8 s on a noisy machine: killing a non-leader added at most 0.12 s, and freezing any at most 0.95 s. Killing the leader added 0.5 s (2 s in a noisier run). The test measured the time between one worker's gradients, not the manual's benchmark. |
| Half the time of tuned PyTorch | Not checked | Needs a cluster. |
| Export at 100 Mbit/s; quality 1% | Not checked | No run. |

## Data

| Promise | Result | Evidence |
|---|---|---|
| Shards and their order | Held | 2 assertions. Order 1, 2, 10; a holdout that is a shard. |
| Validation of all rows | Held | 6 assertions. A bad value in row 29,991 of 30,000 is found by `check`. Not checked: `statistics` with bad rows, shards above 2^27 rows (sampled). |
| Mixed formats | Held | 24 assertions. Case, Unicode form, types, zones, column order, 61-bit keys; mixed formats in one job. |
| CSV dialects | Held | 40 assertions. 4 separators x 2 quote dialects x 5 compressions give the Parquet file's scores. |
| Damaged Parquet | Held | 3 assertions. A flipped bit under a page checksum, a truncated file, the magic of encryption. Not checked: a really encrypted file. |
| Ambiguous values | Held | 7 assertions. Five number forms, a date, an open quote. Not checked: ambiguous keys; the row number in the message. |
| Directory rules | Held | 1 assertion. Seven skipped names, partitions, symbolic and hard links. |
| Columns that are no features | Held | 1 assertion. `Unnamed: 0`, `txn_id`, `mcc`. |
| Nulls | Held | 19 assertions. 13 numeric and 6 key forms equal a Parquet null. Not checked: that the value is the mean. |
| Table versions | Held | 3 assertions. Delta: delete, restore, recreation. Delta and Iceberg in both data histories. Not checked: Hudi, deletion vectors. |
| Uncommitted files | Held | 3 assertions. Spark batch and streaming, Databricks markers (hand-made directories). |
| Whole commits | Held | 6 assertions. Invalid version, also over a restart; data histories. |
| S3 paths | Held | A local server: unusual keys, a refused table, a restart and the histories. Not checked: that nothing is written. |
| Outages of storage | Held | A vanished directory, and a server that was frozen for 35 s. |
| New files | Held | 1 assertion. Equal counts per row after a new file; data histories. Not checked: exactly two scans. |
| Invalid files | Held | 2 assertions. Truncated file, invalid file at a first start. |
| Changed files | Held | 7 assertions. Append, copy and truncate, compression, exchanged names, rewrite, deletion: every row 5 to 7 times in 6 epochs. |
| Exact epochs | Held | 6 assertions. Recorded rows; bit-equal models after a kill of all and a restore. |
| Fair segments | Not checked | Needs a shard of 6 GiB encoded. |
| A damaged cache | Held | 2 assertions. Overwritten bytes, and a deletion with a kill, in mid-run: bit-equal to the fault-free job. Not checked: that a change reads only new files. |
| Time windows | Held | Data histories: the trained rows equal an independent window in 19 checks under kills, wipes, pauses and `set`. |
| Invalid times | Held | 3 assertions. By `check`. Not checked: in a running worker. |
| Old rows without labels | Held | 1 assertion. Expiry in the data histories. |
| Row weights | Held | 3 assertions. Weights 0, 1, 3 equal an independent weighted objective within 1e-5. |
| Weighting | Held | 4 assertions. Both weightings equal an independent objective within 1e-5. |
| Empty shards | Held | 5 assertions. An empty shard trains; an emptied one gives 2. |
| Duplicate shards | Held | 3 assertions. Equal rows in another format and order. The known acceptance of partial overlaps was not run. |
| Shard identity | Held | 4 assertions. Moved and appended, another member's, foreign data. The known refusal after `members update` was not run. |
| Validation rows stay untrained | Held | Data histories: 0 validated rows among the trained ones, through rewrites and wiped directories. The known exceptions were not run. |
| Disabled validation | Held | 1 assertion. |

## PyTorch and the Python API

| Promise | Result | Evidence |
|---|---|---|
| A round equals data-parallel training | Held | 8 assertions. Against an independent single-process mean of the workers' gradients, error under 1e-6. Not against `DistributedDataParallel` itself. |
| Factories | Held | 5 assertions. BatchNorm, dropout and a sparse table too. Not checked: `simulate` with faults. |
| Unequal workers are refused | Held | 3 assertions. Layout, initial values, rate. |
| A restarted loop's state | Held | 48 assertions. Kills and SIGTERM of one or all. |
| Batches of a restart | Held | 8 assertions. Recorded batches under kills and restores. The known exceptions were not run. |
| The final module | Held | 41 assertions. Modules equal the export, also on a later start. Not checked: the warning for underweighted workers. The known exceptions were not run. |
| Loops that end early | Held | 2 assertions. Both cases. |
| Exits of a loop | Held | 1 assertion. SIGTERM only. Not checked: `stop`, removal, a failure in `step`, a second start after `close` in one process. |
| Edits in repeated rounds | Broken as the known issues say | After a repeat of round 0, some loops make their edits one round early. 40 assertions with `iterate_batches` held. |
| Refused writes | Held | 2 assertions. Own writes, a replaced parameter. Not checked: an outside counter (it has known exceptions). |
| Clipping and `GradScaler` | Held | 6 assertions. Clip and `GradScaler` against PyTorch; a NaN gradient. |
| Frozen and tied tensors | Held | 8 assertions. Frozen, tied, a `-inf` buffer. The known limits on buffers were not run. |
| Optimizers and hooks | Held | 9 assertions. AdamW, SGD, RMSprop, NAdam as drawn; a hook with hidden state. |
| Sparse embeddings | Held | 1 assertion. By the log's size, not by bytes on the network. |
| `finish` and `export` of a loop | Held | 1 assertion. Linear decay; `export` needs no program. Not checked: `export` without PyTorch installed. |
| A loop's hotspot | Held | 1 assertion. One job of 20 linear loops; the hotspot has 15 times the fraud rate. The known exceptions were not run. |
| The Python API | Held | 1 assertion. 7 functions under an event loop; fields of `status` and `audit`. Not checked: the deployment functions. |
| Its errors | Held | 24 assertions. `InputError` only. Not checked: the other two classes, a failed audit. |

## Models

| Promise | Result | Evidence |
|---|---|---|
| The objective | Held | 4 assertions. 40 steps against an independent float64 objective, within 1e-5. |
| Accuracy on public data | Not checked | No public data sets. The known issues list the 2.4%. |
| Optimizer formulas | Held | 4 assertions. SGD, Adam, AdamW and four schedules against PyTorch, with `epsilon = 1e-3`. Not checked: SOAP, `momentum`. |
| Penalty of sparse rows | Not checked | No independent computation. |
| Unbiased row sampling | Not checked | No independent computation. |
| Early stopping | Held | 1 assertion. An overfitting MLP returns an earlier version with under 0.7 times the loss. Not checked: the significance rule. |
| Versions that overfit an absence | Not checked | No independent computation. |
| Warm starts | Held | 3 assertions. New keys and a new column; another architecture. |
| Model files | Held | 3 assertions. A flipped bit, metadata, killed exports. |
| Divergence | Held | 2 assertions. Overflow gives 4. Not checked: 20 non-finite gradients. |
| `predict` | Held | 4 assertions. Order, text and 54-bit integers. |
| Metrics | Held | 6 assertions. Against scikit-learn, also by group. |
| Merged histograms | Held | 6 assertions. Three sites, five metrics. |
| ONNX | Held | 1 assertion. Built-in MLP. Not checked: PyTorch graphs, the refusal. |
| The exported model | Held | 2 assertions. Newest round, no intact log; exports of the random histories. Not checked: the average's formula. |
| Exports with a kit | Held | 1 assertion. An export after a restore lacks the erased worker; random histories. Exit code 1 for a pending change was seen only in a trial before the final code. Not checked: a corrupt download. |

## The operator's tools

| Promise | Result | Evidence |
|---|---|---|
| Exit codes | Held | 5 assertions. Codes 0 to 4 were each seen. |
| Refused job files | Held | 6 assertions. Six jobs. |
| `train` resumes | Held | 18 assertions. Kills at random points of the set-up, adoption, repetition; bit-equal results. |
| `train` refuses changes | Held | 4 assertions. All four cases. |
| Atomic outputs | Held | 3 assertions. Failure, mode, killed exports. |
| `check` | Held | 3 assertions. A hub, a closed port, another authority. Not checked: the other link causes. |
| A worker's failures | Held | 5 assertions. Full disk, damaged kit, foreign and busy directory. |
| Lost state directories | Held | 3 assertions. All three; random histories. |
| A late worker's model | Held | 1 assertion. Equal bytes. |
| Waivers | Held | 2 assertions. Waits, then continues after a waiver. Not checked: that a waiver applies only once. |
| Confirmed membership changes | Held | 7 assertions. Pending without a quorum; lost directories; concurrent and killed commands. |
| `members remove` | Held | 2 assertions. Rowless and disconnected. Removal in the random histories. Not checked: the refusal for lacking state. |
| Kits from a backup | Held | 2 assertions. A backup fetches first. Not checked: a conflicting change. |
| Changes of a finished job | Held | 3 assertions. `add`, `remove`, `allow` in a run. Not checked: `revoke`. |
| `restore` | Held | 8 assertions. Bit-equal to a fault-free job; a revoked worker's coefficient is exactly 0. |
| Impossible restores | Held | 2 assertions. Too late. With all copies damaged, `restore` is refused with 1, as cli.md now says. Not checked: the wait. |
| `set` | Held | 8 assertions. Five invalid values; concurrent commands; random histories check each step's rate. |
| Extension and recovery | Held | 3 assertions. Both. |
| `finish` | Held | 2 assertions. Random histories. |
| `stop` | Held | 3 assertions. With a hanging gradient. Not checked: a hanging shard. |
| `status` | Held | 4 assertions. Random histories. Not checked: exit code 1 for outdated workers. |
| `audit` | Held | 2 assertions. `incomplete` for a dead worker and a rejected file. Not checked: `failed`, altered sums. |
| No false accusation | Held | 2 assertions. Only the three damaged disks are named, and not a full one. |
| Earlier releases resume | Held | 8 assertions. Runs of 0.3.0 to 0.6.0 (logistic, stopped in mid-run). Not checked: deployments, PyTorch. The known exceptions were not run. |
| Old logs stay unchanged | Held | 7 assertions. Digests of the logs. |
| Renewed certificates | Held | 2 assertions. Loaded within 3 s, on a busy machine; another worker's certificate. |
| Read-only kits | Held | 1 assertion. A read-only bind mount. |
| Proxies | Held | 4 assertions. `status` through a CONNECT proxy; `train`. Not checked: workers and loops through a proxy. |
| Metrics and alerts | Held | 1 assertion. Real Prometheus: 7 of 11 rules were pending or firing on their conditions within 60 s. Not checked: AuditAlarm, WorkerLimited, LossRising, ClockStalled, and the `for` periods. |
| `status --watch` | Held | 2 assertions. Both. |
| The tutorial's commands | Held | By the project's own tests of the guides only. |

## Security

| Promise | Result | Evidence |
|---|---|---|
| Rows stay at their worker | Held | 4 assertions. No marker value in a run's files or a summary. Not checked: network traffic. |
| No row value in messages | Held | 27 assertions. |
| Mutual TLS | Held | 6 assertions. No certificate, another authority, TLS in the tunnel. Not checked: the wrong worker. |
| Only the authority changes a job | Held | 10 assertions. A worker's kit and a foreign key, through the commands. Not checked: forged amendments on the network. |
| `revoke` | Held | 4 assertions. Also after a restart of all. Not checked: the closing of connections. |
| Modes of keys | Held | 2 assertions. Not checked: the refusal. |
| Malformed messages | Held | 1 assertion. Malformed queries and frames. Not checked: messages between workers. |
| No import from a model file | Held | 2 assertions. `predict`, `evaluate`, `export`. |
| What a summary reveals | Held | 4 assertions. A column of 3 values; digests change with the key. |
| What a histogram reveals | Held | 5 assertions. Bins, groups and calibration, also of 3 to 25 rows. |
| Open ports | Held | 1 assertion. Listening sockets of the processes. |
| No forged export or alarm | Not checked | Needs tampered workers. |
