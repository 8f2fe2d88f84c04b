# Each promise, as three independent tests found it at 44ccea2

The tests ran unchanged programs as separate processes, with default timeouts and often fewer rounds. "Held" means that those runs showed no violation.
"Broken" includes the README's known issues, also where a test did not repeat them. Of 160 promises, 82 held, 30 are broken, 41 were partly checked and 7 were not checked.

## The core

| Promise | Result | Evidence |
|---|---|---|
| One model, no central server | Held | Two default jobs under random faults ended within 0.01% of an independent solver's loss. |
| Training over one-way, rerouted links | Held | One-way, chain and neutral-zone layouts finished under faults; outbound-only workers rejoined after their relay was replaced. |
| Full production scale | Partly checked | 100 processes with a tenth slow finished. No larger job, large model or long run. |
| Transaction logs stay private | Partly checked | 4 MB of one worker's traffic contained none of 299 sampled rows in plain text. |
| Never silently the wrong objective | Broken | Known, reproduced: one worker of 20 with private merchants and flipped labels raised the loss 17%, unnamed. |
| Mixing preserves the tracker sum | Partly checked | Independently counted weights were equal after eight faults. The mixing matrices were not reconstructed. |
| Lost or duplicated pushes cause no drift | Partly checked | Counted weights within 0.5% on five workers; audit error 0 on 100. Not run at 900. |
| 900 workers gain over 100 | Not checked | Too large for this test's four cores. |
| Scaling or lagging workers have bounded influence | Partly checked | One of 20, scaled tenfold or 50 rounds stale, cost under 0.02%. One run each. |
| A logged push applies exactly once | Held | After eight faults, every contributing worker had exactly 400 applications in 400 rounds. |
| Tracker sum within 1e-6 at snapshots | Partly checked | Sampled audits reported error 0 under faults; only final sums were counted independently. |
| A restart never lowers a published round | Broken | Known: restoring several backups can lose rounds. No decrease seen here after kills, wipes, corruption or single restores. |
| A cut-off worker is delayed, never dropped | Broken | Known: very slow links or a spent repair budget leave a worker out, named. Ordinary outages were repaired. |
| Others train while one is cut off | Broken | Known, reproduced: recurring outages on one narrow link allowed only 24 rounds in 120 s. |
| Final loss within the stated bound | Broken | Known, reproduced: one attacker of 20 with private merchants cost 17%, against the stated 13%. |
| Python, with small native modules | Held | About 43,900 lines of Python and 1,550 of C. |
| Sync before send; restart recovers it | Partly checked | The built-in history checker flagged only the three deliberately damaged disks. No independent trace or power loss. |
| Message faults drop or double nothing | Held | With lost, duplicated, reordered and truncated messages plus seven other faults, counted weights were within 0.5%. |
| Leader's input equals the signed totals | Partly checked | The built-in history checker accepted all 378 sums under faults. They were not recomputed independently. |
| No success with unnamed weight errors | Held | Independently measured weights of unnamed workers were within 0.5% after absences, restarts and disk faults. |
| Published rounds survive disk damage | Broken | Known: restoring several backups can lose rounds. Wipes, corruption, single restores and membership changes lost none here. |
| A quorum trains; a minority waits | Broken | Known, reproduced: three of four workers did not start within 120 s. A three-to-two partition behaved correctly. |
| No rows lost or doubled | Partly checked | Counting each row under faults found none skipped. Some counted up to nine times, consistent with documented gradient reuse. |
| A returned worker's weight recovers | Partly checked | True weights returned to 1.0, also after two restarts behind a narrow link. The time budget was not measured. |
| Underweighted workers are named | Held | Dead, crash-looping, emptied and clipped workers were each named in the result. |
| All finishers have the same model | Broken | Known: restoring several backups can end a job twice. All compared parameters were identical here. |
| Every member of a healed job finishes | Held | All members of three jobs under random faults saved the model and exited with 0. |
| A quorum signs a version in time | Broken | Known, reproduced: a bare quorum waits at startup. Sixteen single-worker faults each allowed 30 steps within 22 s. |
| Workers are named only with cause | Broken | Known: a connected worker behind a very slow link is named. None was named without cause here. |
| Speed and links do not change weight | Broken | Known: very slow links exclude a worker. At 300 ms latency or 1 Mbit/s, weights stayed 1.0. |
| Clock offsets have no effect | Broken | New, minor: a clock 25 hours behind fails certificate validation. Minus 20 hours and plus 40 days worked. |
| Damaged logs are detected and kept | Held | Corrupting 20 bytes per log was reported; both damaged logs were kept, and the worker finished. |
| Attackers cost at most 13% | Broken | Known, reproduced: flipped labels on private merchants cost 17%. On generated data, flipped labels times ten cost 0.7%. |
| An attacker counts for three at most | Partly checked | A tenfold gradient kept a reported weight of 0.32; a worker sending invalid messages counted as absent. |
| Scaled or stale gradients cost little | Partly checked | Both cost under 0.02% on 20 workers. Hotspots and the defence's own cost were not measured. |
| A wrong step needs several signers | Partly checked | One forging worker of 20 caused refused versions and 0.04% more loss. Collusion was not tested. |
| Attackers slow a job about twofold | Broken | Known: feigning a slow link slows a job ninefold. Not repeated; all attacked jobs finished here. |
| A false aggregator is found and banned | Not checked | The attack run recorded no altered sum, so detection was not shown. |
| Clipped shards are named; allowances restore them | Partly checked | A configured allowance raised a scaled worker's reported weight from 0.32 to 1.0. The live command was not tested. |
| The audit misses no changed objective | Broken | Known: a colluding leader and aggregator can drop a site unnamed. Not repeated; damaged disks and clips were reported. |
| Runs follow the push-pull equations | Not checked | The equations were not reconstructed from real processes. |
| Kills and power loss leave weights intact | Partly checked | Counted weights stayed within 0.5% after kills and restarts. No power loss was tested. |
| Effective node count in simulation | Not checked | The scaling simulations were not run. |
| Process counts and memory figures | Partly checked | 100 processes finished 70 rounds in 40 s on four cores. Larger sizes and memory were not measured. |
| Simulation replays bit for bit | Partly checked | One seed with seven faults gave identical reports twice, on one CPU model. |
| Injected faults have their listed effects | Partly checked | Seven process and disk faults ran; disk faults were reported on the expected workers. Resuming was not tested. |
| Long work delays no answer | Partly checked | With 5 s gradients, all 32 status samples showed training; a worker with a stalled sync still answered. |

## Data, models and PyTorch

| Promise | Result | Evidence |
|---|---|---|
| A minimal job file, one worker for each match | Held | A job with only the data table trained; shards 1, 2, 10 were in natural order. |
| Every row is validated | Held | Both commands found an invalid label in row 199,999; column use and hashed bucket counts were shown. |
| Label forms and a separate holdout | Held | Three spellings accepted; null, -1, 0.5 and overlapping paths refused. A copied shard is accepted as holdout. |
| Sites differ in format, not in columns | Held | CSV and Parquet with other order, case and types trained together; a missing column was refused. |
| Temporary file names are skipped | Held | None of nine such files contributed a row. |
| Partition directories are columns | Held | Zero-padded and null partitions encoded exactly as a stored column, which took precedence. |
| Parquet integrity | Held | Wrong footer count and flipped bit refused; an empty page lost nothing; INT96 years 1500 and 9999 survived. |
| Empty shards and shards without positives are valid | Held | A job with both finished and passed its audit. |
| CSV compressions and delimiters | Held | All 20 combinations, with BOM, title and blank rows, returned the written values. |
| Both CSV quoting dialects | Held | Both returned the written values; an unclosed quote in an unused column was refused. |
| Indexes and unique strings are no features | Held | Both were unused by default, and used once listed. |
| Ambiguous input is rejected | Held | All nine kinds were refused with column and remedy; errors about a whole column name no row. |
| A table yields exactly its current version | Broken | Known issue: a failed Iceberg commit gave six rows instead of three. Otherwise all four formats matched. |
| Delta features | Held | Deletion vectors, both mapping modes, added columns and partitions gave the expected rows; an unknown feature was refused. |
| Iceberg features | Partly checked | Deletes, renames and additions matched; equality, ORC and Avro delete files refused. Two tables in one directory untested. |
| Hudi features | Held | Hand-built tables gave only the latest committed rows; all three unsupported cases were refused. |
| New, rewritten and deleted files take effect | Held | Recorded batches had exactly the expected rows, equally often, also across a pause; scores matched after SIGKILL. |
| Invalid new files are unused | Held | Three invalid files were logged and unused, also after SIGKILL; a corrected one joined. |
| Table commits are atomic | Held | All 2,028 recorded batches matched one valid Delta version, across SIGKILL and an invalid commit. |
| Training survives an emptied directory | Held | Training continued with an emptied, then absent directory; a restart and an invalid first start named their causes. |
| A restart reads the same batches | Held | Across three SIGKILLs on an unchanged shard, 323 batches matched those of an uninterrupted run. |
| Growth keeps encoding and weights | Partly checked | The encoding was identical after growth and kills; worker weights were not computed independently. |
| Number and timestamp encoding | Held | Within 4e-7 of NumPy, and 4e-4 for a heavy-tailed column; nulls and clipping matched. |
| Bucket counts of keys | Held | Nine keys got ten buckets; 500 matched XXH3 modulo 2,048; 1.3 million needed an explicit limit. |
| Equal values encode equally | Held | Scores matched for exports of pandas, Polars, DuckDB, Spark, Delta and Iceberg. |
| Identifier names are categorical | Held | Three identifiers were categorical; two aggregates and a declared quantity were not. |
| Each row once in an epoch | Held | Two epochs each had all million rows once; small shards were used whole. |
| The shuffle cache is rebuilt | Held | After corruption and after deletion, batches equaled those of an undamaged run. |
| Large Parquet needs only two segments | Partly checked | 800 row groups, 6.8 GB encoded, used 4.5 GB. The manual now requires 768 row groups, not 96. |
| Duplicate shards are refused | Held | Shuffled copies in another format were refused; both pairs were listed, and three copies as two pairs. |
| Shard identity at a start | Held | Moved, appended and compacted shards started; foreign and unknown ones exited with 2; the override worked. |
| The stated objective | Held | Both weightings ended within 2e-6 of SciPy's optimum, despite a killed leader, a pause and killing all workers. |
| Accuracy on public data | Partly checked | One of five sets, by the project's benchmark: 0.2%, 1.2% and 0.4% above tuned central training. |
| Accuracy under the standard fault mix | Partly checked | One attacked benchmark run ended 4.1% above central training (documented: 3.8%), naming only the attacker. Attacker-free run untested. |
| Optimizer and schedule formulas | Partly checked | Four optimizers and five schedules matched PyTorch references within 4e-7. SOAP, width scaling and default L2 untested. |
| Early stopping | Held | With and without kills and a pause: loss 0.1235, weights 1. Fixed rounds ran in full, overfitting to 0.454. |
| Validation rows are never trained on | Broken | Known issue for large shards and some rewrites, not rerun. Here none of 450 leaked across rewrites and kills. |
| Self-contained model files | Partly checked | NumPy scores from the tensors matched within 2e-7; a flipped bit was refused. Atomic writing untested. |
| Custom trainers | Held | Two custom trainers trained; one whose prediction fails ended the command before any worker started. |
| Prediction order and copied columns | Held | 100,000 scores matched NumPy in order; file order and copied columns were as documented. |
| The suffix selects the output format | Held | Nine output names were read back correctly; three other suffixes were refused. |
| Outputs are replaced safely | Held | Failure and SIGKILL kept the old file; mode, ACL, owner and link survived; pipes and write-protected files were refused. |
| Metrics match scikit-learn | Held | On 100,000 rows: AUC within 3e-7, average precision 7e-6, recall 3e-4; losses exact. |
| Metrics by group | Held | Counts, a group's loss and the missing group matched; 256 values passed, 257 were refused. |
| Merged histograms equal one evaluation | Held | Six metrics were exactly equal; another model's histogram was refused. |
| Export of the newest model | Partly checked | Run and state exports equaled the final model; a mid-run export was current. Model files convert only to ONNX. |
| ONNX matches prediction | Partly checked | Four models within 2e-6, also with one row or without numeric or categorical inputs. Fixed-row-count refusal untested. |
| A round equals data-parallel training | Broken | Known issue: on busy cores, late workers read up to 1% fewer batches. Paced loops matched PyTorch within 3e-7. |
| Factory modules | Partly checked | Training under faults, simulation, export and loading worked; sigmoid refused; import lazy. The worker command was untested with modules. |
| The handshake refuses another model | Held | Another layout and other initial values were both refused with the reason. |
| Failures and operator commands in your own loop | Held | Divergence was raised in the loop; status, audit and a member's removal succeeded. |
| A loop resumes after a restart | Held | After killing all workers, parameters matched plain PyTorch within 3e-7; a later start had the final model. |
| Batch iteration follows the job | Held | Accumulation and an iterable data set matched plain PyTorch across kills; one worker applied each row exactly 15 times. |
| Edits of parameter groups take effect | Broken | Known issue for edits by a restarted loop's own counter, not rerun. Round-based edits matched PyTorch across kills. |
| Clipping and mixed precision | Broken | Known issue: unscaling the wrapped optimizer unscales twice, not rerun. Documented use matched PyTorch within 6e-7 on one worker. |
| Saving and pausing in a loop | Held | Saving and copying changed nothing; two workers advanced 27 rounds while the leader was frozen. |
| Frozen, tied and unused parameters | Held | Frozen, unused and constant tensors stayed bit-identical; tied ones matched PyTorch under kills and a pause. |
| Buffers move by the mean change | Held | A buffer reached the computed 5.2 under faults; limited changes gave 4, 24, 124; integer buffers stayed local. |
| Sparse embeddings | Held | SparseAdam on three workers matched PyTorch within 3e-7 under faults; SGD matched on one. |
| Unsupported programs are refused | Held | All six cases raised an error. |
| Optimizer and scheduler state survive leader changes | Held | AdamW with a scheduler step every ten rounds matched PyTorch within 3e-7 across terms, kills and a pause. |
| Co-signers accept rates within a factor of 16 | Broken | A co-signer still at the constructor's rate refused twice that rate; the job finished. Random steps were correctly refused. |
| Training on CUDA | Not checked | No GPU was used. |
| A Python function for each command | Partly checked | All documented parameter names exist; 13 functions ran silently under an event loop. Membership functions were not called. |
| Exception types and JSON results | Partly checked | All three exception types were correct; four results equaled the commands' JSON. A failed audit was untested. |
| The worker function's result and signal handlers | Held | It returned None after SIGTERM, then the model's path; both handlers were restored. |
| The examples train | Held | All three trained, the 40-million-parameter one on two workers and fewer rows; the loop classified 99.6% correctly. |

## Operation and security

| Promise | Result | Evidence |
|---|---|---|
| Documented exit codes | Held | Codes 0 to 4 each appeared for their documented causes. |
| Bad input is refused with a remedy | Held | Six invalid job files each exited with 2, naming the cause and remedy. |
| `check` shows the quorum and single points of failure | Held | In a firewall layout, it named the quorum, the critical worker and both critical sites. |
| `check` tests a kit's connections | Partly checked | Diagnosed closed ports, a suspended worker, expired and foreign certificates. DNS and firewall failures were not tried. |
| `train` restarts workers, audits and writes the model | Held | A killed worker restarted, and models were equal. A permanent absence gave exit 3 and a model. |
| `train` adopts or resumes workers after kills | Held | Adopted all workers, resumed after every process was killed, and repeated the result. |
| A stop is graceful, and the same command resumes | Broken | All three ways of stopping resumed. A run cannot resume after provisioned files move to an added worker. |
| A second launcher or changed input is refused | Broken | Known issue: an added worker's replaced directory goes unnoticed. Other refusals and allowed changes held. |
| The round in `status` never falls | Broken | Known issue: another kit can show a lower round. None fell in 243 samples under faults. |
| `status` shows the whole job from any kit | Held | An outbound-only worker's kit showed the job. A suspended worker became unreachable and lost weight. |
| `status` gives the reason for a wait | Held | All six reasons appeared under their faults. |
| `status --watch` lists problems first, waits and exits | Held | Listed the suspended worker first, outlasted total outages, and exited after a stop and the end. |
| `audit` gives the right verdict | Partly checked | An absence was incomplete. Forged sums and two final models failed. No run listed `altered_sums`. |
| An online alarm needs enough reporters | Not checked | No false alarm was produced. |
| `audit` names a disk that lost commits | Held | Named exactly the three workers with lost, corrupt and restored state. |
| `speedup` reflects slowness and absence | Held | Four workers counted as 4.0, as 2.5 with one slow, and 3.0 with one dead. |
| A worker's exit codes | Broken | After divergence in round 1, small deployments wait for the exited leader. Other tested causes gave their codes. |
| Any start order, and a quorum trains after the timeout | Broken | Known issue: a bare quorum waits. Four of five trained, as did workers behind empty dialable ones. |
| Resumption after crashes, power loss or a full disk | Partly checked | Resumed after a failed write and SIGKILL of all workers. Power loss was not tried. |
| Recovery from lost, damaged or restored state | Broken | Known issue: several restored disks can lose rounds. Single lost, corrupt and restored directories recovered. |
| A membership change reaches all workers | Broken | Known issue: a cut-off quorum can finish without it. Delivery without a quorum and deferred delivery held. |
| Adding, removing and allowing members | Broken | `add` accepts some split shards that the new worker refuses, which stops the run. Removals and allowances held. |
| Certificates renew without a restart | Held | Five workers loaded renewals within two seconds, one after expiry. Invalid and foreign certificates were ignored. |
| `stop` reaches addressed workers and names others | Held | Named the outbound-only worker with exit 1, and failed from another process namespace. |
| Jobs of earlier releases resume | Broken | Known issue: an upgrade can repeat the whole job. Tested upgrades from 0.3.0 and 0.4.0 gave correct models. |
| Old state stays readable, and rollback works | Held | `report` and `export` changed no byte. Rollback to 0.3.0 worked, and other protocol versions were refused. |
| The report covers runs, kits and state directories | Held | All three sources gave reports. Slow and dead workers were listed as stragglers. |
| History and the event log are bounded | Partly checked | The log rotated and dropped a torn line. History was not measured at 1,000 workers. |
| Metrics export the listed gauges | Held | All 19 gauges were present, and the round was absent during recovery. |
| The alerts fire | Partly checked | Seven of eight fired in Prometheus on real workers. The audit alert was not triggered. |
| The systemd, Docker and Compose examples work | Not checked | No Docker engine was available, and the unit was only parsed. |
| The README's commands and offline installation work | Partly checked | The first command passed in a fresh clone. Wheels installed without compiler or index. Only Python 3.11 was tried. |
| Connections use mutual TLS | Partly checked | Missing, expired and foreign certificates were refused. The wrong worker at an address was not tried. |
| Rows never leave a worker | Partly checked | Marker values appeared in no kit, statistics or state file. Traffic was not inspected. |
| Errors and logs have no row values | Held | Marker values appeared in none of five error messages, nor in a run's logs. |
| Reports, histograms and summaries have no rows | Held | None contained marker values. Reports had no script or external reference. |
| Private keys have mode 0600 | Held | All keys had 0600, a wider mode was corrected, and other kit files followed the umask. |
| Manifests and amendments are signed | Held | An edited address and allowance were refused. No worker's kit held the authority key. |
| A revoked certificate is refused | Held | The revoked worker exited, and the others refused a copy of its kit. |
| A worker's kit stops only that worker | Held | One of five stopped, and four kept running. |
| A model file causes no import | Held | `predict`, `evaluate` and `export` imported nothing from a model file without `--factory`. |
| Malformed messages are dropped | Partly checked | Workers survived malformed and deeply nested greetings and queries. No malformed amendment was sent. |
| Versions, terms and final models need signatures | Held | One of 20 workers forged them. Its versions were refused, and the job ended with equal models. |
| Listeners are minimal and local | Held | Only expected loopback ports were open, and a silent metrics connection was closed. |
| Certificates and connections have limited lifetimes | Partly checked | Certificates last two years, and the authority ten. No connection carried 256 GiB. |
| Reading a table contacts no catalog | Held | A system-call trace of Delta and Iceberg reads showed no connection or catalog access. |

## Leads that nobody has followed

- With `GradScaler` and no `zero_grad`, one overflow made a loop repeat its round without an error.
- `check` accepts a copy of a shard as the holdout.
- `export RUN` to ONNX imports the run's factory without `--factory`.
- Adding an empty shard to a stopped run bypasses the refusal to remove the last rows.
- A Parquet file without columns replaces the rows of the file that it overwrites.
- `simulate_job` raises `TypeError` for a NumPy seed.

## Distant sites

At e508e03, a prototype of `benchmarks.faults.sites` passed 24 jobs. Two had six outbound-only sites, a neutral zone, 300 ms to one site,
1 Mbit/s to another, a tenth of the workers at a third of the speed, and kills: their true weights were within 0.01% with short rounds,
and within 0.9% with rounds of several seconds. No alert's condition held for over 12 s at the scraped worker.
