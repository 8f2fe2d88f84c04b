# Journal

The journal has each problem, the options that were tried with their figures, and the wrong guesses. An entry describes the code of its time.
The [manual](../README.md#documentation) describes the present, and the [known issues](../docs/known-issues.md) have the open bugs.

The core had three designs: gossip up to release 0.3.0, trees whose roots ran the optimizer in 0.4.0 and 0.5.0, and now one log of gradient sums.
Begin with [that decision](replicated-log.md).

| Section | Content |
|---|---|
| [Decisions](#decisions) | Why the present design is as it is |
| [Checks and measurements](#checks-and-measurements) | Independent tests, benchmarks and reviews |
| [Superseded designs](#superseded-designs) | Mechanisms that are deleted, each with its successor |
| [Bug reports](#bug-reports) | One fault each: who found it, its cause and its fix. Many concern a superseded design |

## Decisions

### The log and its recovery

- [One log of gradient sums](replicated-log.md)
- [Push-pull over spanning trees](spanning-trees.md)
- [The term rule](terms.md)
- [The store, and what a start may trust](store-and-starts.md)
- [What proves a first start](first-start.md)
- [When to write a large checkpoint](checkpoint-interval.md)
- [The start timeout gave a vote to an empty or restored disk](vote-after-disk-loss.md)
- [Resuming three log formats on the replicated log](start-checkpoints.md)
- [Changing a deployed job without provisioning it again](renewal.md)
- [A restart replayed the log with the installed rules](ledger-versions.md)

### Absences and late workers

- [Absences: debts, restores and extensions](absence-rules.md)
- [Returned workers were named when the repairs reached their bound](absence-wait.md)
- [One deadline for a round](round-deadline.md)
- [One rule for forgetting, and one function for repairs and names](one-rule-for-forgetting.md)
- [Steady churn, and models of any memory](steady-churn.md)

### The defence

- [The clip](clipping.md)
- [The clip on raw gradients](parent-averages.md)
- [The clip on rows in use](folds-of-rows.md)
- [A clip for each key, and fraud waves](clip-for-each-key.md)
- [Checked sums](checked-sums.md)
- [Sums are checked by the workers in them](checks-from-below.md)
- [Co-signing: what stops a leader that cheats](co-signing.md)
- [Routes and leaders that lie](lying-routes.md)
- [The clip's floor on data that the model fits well](clip-floor-on-well-fitted-data.md)
- [A worker far beyond its limit still counts for three](workers-far-beyond-the-limit.md)
- [Attackers and failures that cost time](attackers-that-cost-time.md)
- [The clip's allowances had no ceiling](ceilings-of-the-clip.md)
- [Two informed attacks on an MLP exceeded the bound](narrowed-allowances.md)
- [Hotspots: a limit that depends on neither the loss nor the time](many-hotspots.md)
- [Attackers that hold 46% of the frauds](withheld-frauds.md)

### Speed and scale

- [The path of a large round](large-rounds.md)
- [Vectors with only the rows in use](rows-in-use.md)
- [Large messages on long, lossy links](long-links.md)
- [What a round of a small defended job costs](small-job-cost.md)
- [The transport](transport.md)
- [The worker process and the launcher](worker-process.md)
- [The memory and the start of 1,000 workers](worker-memory.md)
- [Many workers on few cores](overload.md)
- [The CPU time of a local step](local-steps.md)
- [Striped pulls, and the first runs with 150 and 900 workers](striped-pulls.md)
- [The first rounds and the end of a short job](first-rounds.md)
- [What grows with 900 workers](many-workers.md)
- [The leader requests the sums](requested-sums.md)
- [The computations of a large round](large-computations.md)
- [Co-signers verified only after the round had closed](forwarded-inputs.md)
- [What a site's return and a handover cost the other workers](returning-sites.md)
- [One site behind a narrow link](narrow-site.md)
- [`status` and `audit` with 900 workers](queries-of-many-workers.md)
- [The start of 1,000 processes, and the other commands](starts-and-commands.md)
- [The default bits of small built-in models](bits-of-small-models.md)
- [A head that has become slow ends its term](slow-head-ends-its-term.md)

### Training

- [The optimizer at the root](root-optimizer.md)
- [The default optimizer on the reference task](row-optimizer.md)
- [The backward pass skips rows with small residuals](row-sampling.md)
- [Rare risk flags had the wrong sign](rare-positives.md)
- [Early stopping and the default penalty](early-stopping.md)
- [Early stopping selected on a handful of positives](early-stopping-evidence.md)
- [A row's validation role follows from its identity](validation-roles.md)
- [A warm start inherits the encoding](warm-start.md)
- [The first rounds and the end of a short job](first-rounds.md)
- [Waiting workers read more rows for the sparse tables](lookahead.md)
- [The default penalty underfitted, overfitted, and gave constant models](default-penalty.md)
- [Weights were used with other code than they were trained with](factory-probe.md)

### PyTorch

- [The program's own optimizer on every worker](replicated-optimizer.md)
- [Counters that a restart resets](undeclared-counters.md)
- [Shard statistics for a program's own loop](statistics-of-own-loops.md)
- [The time of a round in a program's own loop](own-loop-speed.md)

### Data

- [One feature encoding from per-site statistics](feature-encoding.md)
- [Equal values, identifiers and bucket counts](key-encoding.md)
- [Shuffling shards that do not fit in memory](shuffling.md)
- [Shards that grow, and prefetching](growing-shards.md)
- [The rows read are the table's rows](table-rows.md)
- [Committed rows, and files that are not trained on](committed-rows.md)
- [A worker recognizes its shard](shard-identity.md)
- [What statistics and histogram files reveal](private-summaries.md)
- [Time windows, and new files without a scan of the old ones](time-windows.md)
- [A shard of 2 TB](very-large-shards.md)
- [Row weights, and shards in S3](row-weights-and-s3.md)

### Operation and verification

- [Seeing a job without a central service](observability.md)
- [The history checker](history-checker.md)
- [Checking the replicated log without the core's code](checking-the-log.md)
- [Fuzzing the replicated log](fuzzing-the-log.md)
- [A campaign of 2,414 seeds, and ablations of the overlay](second-fuzz-campaign.md)
- [Continuous jobs: the average, the penalty, absences and the export](continuous-jobs.md)
- [Settings change by amendment](changed-settings.md)
- [Quality while a job runs](live-quality.md)
- [What can be deleted outside the core](source-size.md)
- [`status`, `audit` and an export had three verdicts](one-verdict.md)
- [`members add` judged a shard by what had been signed at provisioning](present-shards.md)

## Checks and measurements

- [Independent tests of 0.7.0, and the checks that changed](tests-of-0.7.0.md)
- [The promises, checked from outside](promise-check.md)
- [Checking the tree engine's promises on real processes](tree-fault-check.md)
- [Verifying the tree engine](tree-verification.md)
- [Each promise, as three independent tests found it at 44ccea2](promise-results.md)
- [Independent check of the replicated log's promises](log-promise-check.md)
- [Second independent check of the replicated log](second-promise-check.md)
- [Five black-box fault scenarios fail their own limits](black-box-failures.md)
- [Attack results](attack-results.md)
- [Attacks on the trees](tree-attacks.md)
- [Figures that predated the defence](outdated-attack-figures.md)
- [Time to a target loss, beside the peers](peer-comparison.md)
- [The reference task, and the peers' settings](peer-tuning.md)
- [Runs on real machines](real-machines.md)
- [The roofline of a round](roofline.md)
- [The effective node count](effective-node-count.md)
- [The code against the contracts of what it relies on](library-contracts.md)
- [Failures that users of similar systems report](user-reports.md)
- [The product as a new user meets it](new-user.md)
- [The order of a shard's rows does not change the model](row-order-check.md)
- [Short jobs and `sgd` end unconverged](unconverged-jobs.md)
- [The tests that the rewrite of the core removed](removed-tests.md)
- [Independent check of continuous jobs, steering and time windows](third-promise-check.md)
- [Independent check of every promise before release 0.6.0](final-promise-check.md)
- [The accuracy of the new core, and a figure that was luck](accuracy-of-0.6.0.md)
- [The fixes of release 0.5.0, and what each cost](fixes-of-0.5.0.md)
- [What became of the known issues of release 0.5.0](known-issues-of-0.5.0.md)
- [Rounds on firewalled sites](firewalled-sites.md)
- [Where the time goes](where-the-time-goes.md)
- [Where a round of 1,000 small workers spends its time](round-of-many-workers.md)
- [Where the system breaks](limits.md)
- [The loss of the faster rounds](loss-of-the-faster-rounds.md)
- [A review of the promises and checks that were weakened](review-of-weakened-checks.md)
- [The fuzzer and the kill campaign on the rules of 0.7.0](third-fuzz-campaign.md)
- [Leads of stalls and of differing models](leads-of-stalls.md)
- [Uneven jobs on the rules of 0.7.0](uneven-jobs-of-0.7.0.md)
- [Each promise of 0.7.0, as two independent tests found it](promises-of-0.7.0.md)

## Superseded designs

| Entry | Successor |
|---|---|
| [The protocol core: clock, delivery, generations and the end of a job](protocol-core.md) | [spanning-trees](spanning-trees.md) |
| [Link counters](link-counters.md) | [spanning-trees](spanning-trees.md) |
| [Routing](routing.md) | [spanning-trees](spanning-trees.md) |
| [A control plane that tolerates lying members](authenticated-gossip.md) | [terms](terms.md) |
| [What the audit can prove, and against whom](audit-evidence.md) | [checked-sums](checked-sums.md) |
| [Outflow that the audit terms do not show](hidden-outflow.md) | [checked-sums](checked-sums.md) |
| [Bounded influence](bounded-influence.md) | [clipping](clipping.md) |
| [Attackers that are most of a group](attacker-majority-in-a-group.md) | [clipping](clipping.md) |
| [The units of the tracker, and the null space](tracker-units.md) | [clipping](clipping.md) |
| [False models](false-models.md) | [co-signing](co-signing.md) |
| [Attackers that hold several roles at once](colluding-roles.md) | [checks-from-below](checks-from-below.md) |
| [Damaged disks that coincide with a second fault](damaged-disks.md) | [store-and-starts](store-and-starts.md) |
| [Faults near the end of a job](late-faults.md) | [absence-rules](absence-rules.md) |
| [Warming up after a reset](reset-warmup.md) | [spanning-trees](spanning-trees.md) |
| [Workers that stall around a reset](stalled-workers.md) | [round-deadline](round-deadline.md) |
| [Applied weights, and the end of a job](applied-weights.md) | [absence-rules](absence-rules.md) |
| [The large-model path](large-model-path.md) | [large-rounds](large-rounds.md) |
| [Compressing pulls](pull-compression.md) | [large-rounds](large-rounds.md) |
| [Sparse tables](sparse-tables.md) | [rows-in-use](rows-in-use.md) |
| [The fixed cost of a round](round-cost.md) | [small-job-cost](small-job-cost.md) |
| [Jobs of few, long rounds](long-rounds.md) | [root-optimizer](root-optimizer.md) |
| [Optimizer and regularizer defaults](optimizer-defaults.md) | [root-optimizer](root-optimizer.md) |
| [The PyTorch adapter](pytorch-adapter.md) | [replicated-optimizer](replicated-optimizer.md) |
| [PyTorch on spanning trees](pytorch-on-trees.md) | [replicated-optimizer](replicated-optimizer.md) |
| [Resuming gossip jobs on trees](migration.md) | [start-checkpoints](start-checkpoints.md) |
| [The commit log](commit-log.md) | [store-and-starts](store-and-starts.md) |
| [Which model a run exports, and which jobs may start](export.md) | [replicated-log](replicated-log.md) |

## Bug reports

### Bugs: absences, repairs and restores

- [A short absence of the largest shard overweighted the other workers](absent-heavy-worker.md)
- [A rollback spent the budget before an added worker started](budget-spent-before-an-added-worker-started.md)
- [A spent budget left added workers out](budget-spent-before-an-addition.md)
- [A spent budget left out a shard that gained its first rows](budget-spent-before-first-rows.md)
- [A step after a rollback applied a gradient of the discarded model](discarded-totals.md)
- [An early addition left the earlier members overweighted](early-addition-of-a-large-shard.md)
- [A worker that was removed early stayed in the model](early-removal-stayed-in-model.md)
- [A worker with an emptied shard left the objective unnamed](emptied-shard-left-objective.md)
- [A worker whose empty shard gained rows was undertrained](empty-worker-that-gained-rows.md)
- [`export` replaced a trained model with an untrained one](export-after-a-rollback.md)
- [The round of an exported model fell](exported-round-fell.md)
- [A dead heavy worker hid another worker's deficit](heavy-absence-hid-a-deficit.md)
- [One hung worker stopped a job after any rollback](hung-worker-stopped-a-repeat.md)
- [A late allowance left its worker undertrained, and unnamed](late-allowance.md)
- [A rollback kept the first rounds of an absence](late-savepoint.md)
- [Momentum enlarged a missed first step](momentum-enlarges-missed-steps.md)
- [A rollback to the best version lost about 10 steps](momentum-lost-at-the-best-version.md)
- [Repeats caused repeats, until reachable workers were named](repeats-caused-repeats.md)
- [A short job repeated rounds for a worker that it had discarded](repeats-for-a-discarded-worker.md)
- [Repeats that start during an absence spend the limit, and a returned worker is named](repeats-that-start-during-an-absence.md)
- [A revoked worker stayed in the final model](revoked-worker-stayed-in-model.md)
- [A rollback did not restore the optimizer's state](rollback-kept-optimizer-state.md)
- [A rollback lost the rows of the discarded rounds](rollback-lost-rows.md)
- [A rollback restored a growing shard's old files](rollback-restored-old-files.md)
- [A rollback waited for a worker's scan](rollback-waited-for-a-scan.md)
- [A briefly empty shard caused endless rollbacks](rollbacks-over-an-empty-shard.md)
- [Under row weighting, the first rows of an empty shard were ignored](rows-with-a-weight-of-zero.md)
- [Overlapping absences left a worker 9.5% off](saved-state-lacked-a-worker.md)
- [A simulation gave up on a job that was repeating rounds](simulation-gave-up-after-rollback.md)
- [A paused worker's stale total counts as present](stale-totals-count-as-present.md)
- [A returned worker was undertrained, and reported at full weight](undertrained-returned-worker.md)
- [A few absences left a recovered worker out of the model](unused-repair-rounds.md)
- [A worker was named for missing a round without a gradient step](weights-after-the-initial-model.md)
- [Three accounts were measured against the job's whole life](accounts-covered-the-wrong-steps.md)
- [A continuous job's export lacked a third of a restarted worker](export-lacked-a-restarted-worker.md)
- [A built-in model forgot a late absence, and the job reported success](late-absence-was-forgotten.md)
- [A repair discarded the training before a `set`](repair-crossed-a-change-of-settings.md)
- [A repair discarded the training on a replaced file](repair-discarded-replaced-rows.md)
- [A repayment left the model oscillating or overfitted](repayment-disturbed-the-model.md)
- [Workers that had returned in time ended named](returned-workers-were-named.md)
- [Two changes of the schedule were applied at the wrong step](skip-preceded-its-step.md)
- [A step is not exactly the sum of the latest gradients](sums-are-not-exact.md)
- [A clipped debtor made the job repeat rounds without end](clipped-debtors-repeated-the-job.md)
- [The balance left a hotspot with too much weight](balance-left-a-surplus.md)
- [A continuous job dropped an absence](continuous-repayment.md)
- [A lower rate after an absence tripled the job](restore-across-a-lower-rate.md)
- [A restore with overlap was not exact](restore-with-overlap.md)
- [A late worker's repayment oscillated, and a part of it was not recorded](late-repayment-oscillated.md)
- [A continuous job hid the surplus of a repayment](continuous-surplus.md)
- [A debt was repaid at another weight than it was missed at](debt-kept-the-former-weight.md)

### Bugs: commands and reports

- [`report` showed full participation for a dead worker](absent-worker-participation.md)
- [`stop KITS` took a closed connection for an exit](closed-poll-taken-for-an-exit.md)
- [Pages contradicted each other](contradictory-pages.md)
- [Setting the default rounds on a resume was ignored](default-rounds-on-resume.md)
- [A full disk at the start counted as bad input](exit-code-of-a-full-disk.md)
- [A read error at the start counted as bad input](exit-code-of-a-read-error.md)
- [`export` took a corrupt log for an untrained worker](export-hid-corrupt-logs.md)
- [The online audit omitted most findings](findings-of-all-workers.md)
- [`train` reported a worker on a full disk as killed](full-disk-reported-as-a-kill.md)
- [A gradient of another size trained without an error](gradient-of-another-size.md)
- [A state directory's report hid an outage](history-during-a-wait.md)
- [I/O errors named no file](io-errors-without-a-file.md)
- [`stop` reported success while the launcher ran](launcher-that-does-not-stop.md)
- [Commands saw only the minority of a partition](minority-view.md)
- [The model files of one job had different checksums](model-files-differed.md)
- [`simulate_job` failed on a NumPy seed](numpy-seed.md)
- [A waiting worker misreported who was reachable](reachable-workers.md)
- [`status` showed round 0 for a recovering worker](recovering-worker-at-round-0.md)
- [`status` showed a recovering worker as training](recovering-worker-shown-as-training.md)
- [Another module shadowed the job's factory](shadowed-factory-module.md)
- [`stop KITS` returned while the workers still ran](stop-before-exit.md)
- [`stop KITS` returned before the workers had exited](stop-returned-before-the-exit.md)
- [A kit with a conflicting amendment stopped no worker](stop-with-a-conflicting-kit.md)
- [Commands ended with a traceback on a full disk](tracebacks-on-a-full-disk.md)
- [`status` silently dropped its guard against falling rounds](unrecorded-status-rounds.md)
- [The manual omitted two limits](unstated-limits-of-clocks-and-rates.md)
- [A checkpoint was deleted between two stripes](checkpoint-deleted-during-a-download.md)
- [Commands ignored a distant quorum](distant-workers-were-ignored.md)
- [`status` showed healthy workers as unreachable, and dead ones as training](false-unreachable-workers.md)
- [The estimate of a merged ranking metric was a third of the true value](merged-estimate.md)
- [A second `finish` halved the job](repeated-finish.md)
- [Readers that ignored `set`](settings-from-the-manifest.md)
- [Small faults of the operator's tools](small-faults-of-the-tools.md)
- [Commands confirmed changes that had no effect](unconfirmed-changes.md)
- [`members update` left a running worker on its old rows](update-kept-the-old-rows.md)
- [Commands failed on a read-only run, and an older kit reported a false failure](commands-on-copies.md)
- [One worker's damaged copy of the manifest blocked every command of a run](damaged-manifest-copy.md)
- [`export` passed while the audit failed](export-ignored-a-pending-change.md)
- [One worker could forge every worker's quality report](forged-reports.md)
- [`set` confirmed a rate that no step used](unused-rate-was-confirmed.md)
- [A flipped bit in a kit's record of rounds stayed for ever](damaged-outbound-rounds.md)

### Bugs: data

- [A CSV file that received appends lost its rows](appended-files.md)
- [A large shard trained without its positives](clustered-positives.md)
- [Compacting a large Parquet directory ended the worker](compaction-of-large-shards.md)
- [A copied shard lost a file without a final line break](copied-file-without-line-break.md)
- [A damaged file history prevented every restart](damaged-file-history.md)
- [An export that failed before its first byte dropped the file's rows](emptied-file-lost-its-rows.md)
- [`encode_file` dropped a CSV row of nulls](encode-file-dropped-null-rows.md)
- [A slow overwrite that failed dropped a file's loaded rows](failed-overwrite-lost-rows.md)
- [Features were dropped as row numbers or row identifiers](features-dropped-as-indexes.md)
- [Spark's LZ4 files were called corrupt](hadoop-lz4-error.md)
- [Identifiers were used as features or as quantities](identifiers-as-features.md)
- [An export that failed within its header dropped the file's rows](incomplete-header-lost-rows.md)
- [Seven valid tables gave other rows than their current version](incomplete-table-reads.md)
- [An I/O error made a worker train on a table's removed rows](io-errors-taken-for-absence.md)
- [`5,411` was another key than `5411`](keys-with-thousands-separators.md)
- [Links doubled rows, and a temporary file became a worker](linked-and-temporary-files.md)
- [Different keys had one bucket](merged-keys.md)
- [Small inputs were misread with exit code 0](misread-values.md)
- [A run refused moved shards, and needed those of removed workers](moved-shards.md)
- [A restarted worker read another batch for a step](new-file-changed-a-repeated-step.md)
- [Tables were read at another version than their current one](outdated-table-logs.md)
- [`12.5 days` and `KES 1700` became keys](quantities-taken-for-keys.md)
- [A worker could not start after its emptied shard had gained rows](refilled-shard.md)
- [A restart trained on a rejected file](rejected-file-at-restart.md)
- [A renamed log lost its accepted rows](renamed-log-lost-its-rows.md)
- [`train` resumed a run on other shards](resumed-run-with-other-shards.md)
- [A large shard that is sorted by a feature gave a worse model](shards-sorted-by-key.md)
- [One read error froze a table at its old version](transient-read-errors.md)
- [New files waited after a log was copied out and truncated](truncated-log-delayed-files.md)
- [CSV errors named the wrong cause](unclear-csv-errors.md)
- [Timestamps, durations and amounts in some formats were taken for keys](unrecognized-timestamp-formats.md)
- [Each change of files added to the history and to the memory](changes-accumulated.md)
- [A CSV data row became the header](csv-data-row-became-header.md)
- [Faults of data identity that stay open](inferred-identity-limits.md)
- [One file blocked all later ones, or a start](one-file-blocked-the-shard.md)
- [Four faults in the fixes of the data](regressions-of-the-data-fixes.md)
- [A restart applied a part of a rejected table version](restart-applied-rejected-version.md)
- [S3 requests ignored the proxy](s3-ignored-the-proxy.md)
- [S3 listings differed from local ones](s3-listing-differed.md)
- [Scans ended or failed for ever, while `status` was healthy](scans-ended-unreported.md)
- [Three small faults of the data](small-faults-of-the-data.md)
- [After a lower batch size, a small shard trained on its first rows](smaller-batch-first-rows.md)
- [A row of the next hours moved the window](stray-time-moved-the-window.md)
- [Versions in different files had one key](versions-in-different-files.md)
- [A wrong volume at a shard's previous path started with a warning](wrong-volume-was-accepted.md)
- [A shard with some rows of another was accepted](partial-copies-of-shards.md)
- [A changed batch size skipped rows](changed-batch-skipped-rows.md)
- [A flipped bit in a shard's record went unnoticed](damaged-shard-records.md)
- [`train` resumed on edited files of a log or of a large directory](resumed-on-replaced-rows.md)
- [A summary's row digests confirmed guessed rows despite `hash_key`](row-sketch-ignored-the-hash-key.md)
- [One table's invalid file blocked the other tables of its shard](one-table-blocked-the-others.md)
- [A blocked fingerprint was not reported](blocked-fingerprint.md)

### Bugs: membership and recovery

- [An added worker could have another's rows](added-duplicate-shards.md)
- [`members add` accepted a part of a member's shard](added-part-of-a-shard.md)
- [An addition beside a dead worker makes the job wait](addition-beside-a-dead-worker.md)
- [`members add` accepted shards that then ended the run](additions-that-ended-a-run.md)
- [The recovery that reuses an address was refused in both orders](address-of-the-only-relay.md)
- [A finished deployment accepted a new member](change-after-the-end.md)
- [A final model silently lacked a confirmed change of members](change-confirmed-without-a-quorum.md)
- [A change during a run's start was never applied](change-during-start.md)
- [A stale worker confirmed a conflicting amendment](conflict-between-workers.md)
- [The fuzzer compared a model with that of other members](control-with-later-amendments.md)
- [A damaged certificate was loaded, or ended the worker](damaged-certificates.md)
- [A damaged last record was dropped as a torn tail](damaged-last-record.md)
- [Quorums before and after an amendment did not overlap](disjoint-quorums.md)
- [A run accepted its holdout as a shard](holdout-as-added-shard.md)
- [An invalid action damaged the kit](invalid-removal-action.md)
- [A late worker missed the finished one that was restarted for it](late-worker-discovery.md)
- [A job of five waited for a dead worker after a lost disk](lost-disk-beside-a-restart.md)
- [A lost log looked like a new worker](lost-log-or-new-worker.md)
- [A new job waited because of an earlier job's `has-trained`](marker-of-another-job.md)
- [`check` with a worker's kit tested the provisioned members](members-of-a-worker-kit.md)
- [A lost disk reverted a worker to the provisioned membership](membership-after-disk-loss.md)
- [Only the leader had synced the model of a published round](model-of-a-published-round.md)
- [`stop` and `audit` ignored a worker that their kit did not list](outdated-operator-kit.md)
- [A removal lost published rounds after one restored disk](removal-after-a-restored-disk.md)
- [Removing the last worker with rows stalled the job](removal-of-all-rows.md)
- [A removal revived an expired waiver](removal-revived-a-waiver.md)
- [An upgraded run waited forever for a removed worker](removal-without-a-waiver.md)
- [Members waited for removed workers that trained on](removed-workers-without-amendments.md)
- [Outbound-only workers never learned that their relay was replaced](replaced-relay.md)
- [A connected quorum waits for a removed worker](restart-beside-a-removed-worker.md)
- [A restarted finished worker did not wait for a late one](restarted-finished-worker.md)
- [A restored aggregator published the round of its backup](restored-aggregator-round.md)
- [A restored operator's kit confirmed a change that no worker had logged](restored-operator-kit.md)
- [A leader resumed its term after it had lost its disk](resumed-term-after-disk-loss.md)
- [Co-signers accused a leader whose disk was restored](resumed-term-before-its-first-version.md)
- [A used waiver applied again](reused-waiver.md)
- [A restore undid a confirmed revocation](revocation-after-restore.md)
- [A revocation after the job's end did not say that the model includes the worker](revocation-after-the-end.md)
- [Revoking one of 20 members turned the defence off silently](revocation-ended-the-defence.md)
- [Revoking the only relay crashed the workers behind it](revoked-relay.md)
- [The history checker rejected a second sum with other clips](second-sum-after-a-lost-log.md)
- [Two zeroed headers and a backup could lose a log silently](silent-log-damage.md)
- [A worker with a corrupt log pushed a round before its first sync](unsynced-round-after-corruption.md)
- [One unwritable copy of a worker's kit blocked every amendment](unwritable-kit-copy.md)
- [A backup of a finished job published its old last round](backup-of-a-finished-job.md)
- [Checkpoints queued without a bound on a slow disk](checkpoints-queued-on-a-slow-disk.md)
- [The Compose example lost the commit counter](compose-lost-the-commit-counter.md)
- [A diverged log ignored a checkpoint of an earlier term](diverged-log-ignored-a-checkpoint.md)
- [Extending a finished job hung](extensions-that-hung.md)
- [One damaged copy of a checkpoint stopped the job](one-damaged-checkpoint.md)
- [One diverged worker ended the healthy ones](one-diverged-worker-ended-the-job.md)
- [Replacing the members lost retained checkpoints](replaced-members-lost-checkpoints.md)
- [Each restart added a segment](restarts-lengthened-the-log.md)
- [A restore without an intact copy stopped a healthy job](restore-without-an-intact-copy.md)
- [A checkpoint that all workers had skipped ended compaction](skipped-checkpoint-ended-compaction.md)
- [Three starts that lost published rounds](starts-that-looked-new-or-intact.md)
- [Waived workers that return out of reach cannot be stopped](waived-workers-that-return.md)
- [Two writes that did not recover from a full disk](writes-after-a-full-disk.md)
- [An elected leader could not lead](elected-leader-could-not-lead.md)
- [`members update` kept a worker's row weight](update-kept-the-weight.md)
- [An added worker's weight compared the rows of two windows](row-counts-of-two-windows.md)
- [Updates of several shards left wrong weights](updates-of-several-shards.md)
- [A forked term lost a published round](forked-terms.md)
- [A restarted worker wrote other checkpoints for the rest of its job](restarted-worker-wrote-other-checkpoints.md)

### Bugs: optimizers

- [`adam` and `adamw` underweight rare positives, as PyTorch's do](adam-and-rare-positives.md)
- [Lost messages delayed the convergence of a short job](convergence-under-message-loss.md)
- [A failover changed the result of a short job](failover-lost-optimizer-state.md)
- [Each failover lowered the weights of risky keys](failovers-underweighted-rare-keys.md)
- [Job keys without effect were accepted](ineffective-keys.md)
- [A short job inverted rare flags](rare-flags-in-short-jobs.md)
- [The gradient floor stalled parameters with small gradients](stalled-small-gradients.md)
- [The moving average broke `spectral_norm` and masks](average-of-buffers.md)
- [`l2` skipped a module's one-dimensional weights](vector-weights-lacked-l2.md)

### Bugs: PyTorch and ONNX

- [Loading a second model changes the first](modules-shared-stored-weights.md)
- [A restarted loop missed an edit under `lr == value`](compared-rates.md)
- [The rate followed each leader's own schedule](differing-schedulers.md)
- [GradScaler unscaled the gradients twice](double-unscaling.md)
- [A rollback did not undo an edit of a group's parameters](edited-parameter-lists.md)
- [A removed or stopped program exited with 1](exit-code-of-a-removed-program.md)
- [A finished job has no optimizer state](final-optimizer-state.md)
- [A loop with a fixed number of epochs left its job silently](fixed-epoch-count.md)
- [The error for a float16 graph named no remedy](float16-batch-norm-export.md)
- [`GradScaler` ended a job whose optimizer had only some parameters](gradients-without-optimizer.md)
- [Changes to the original optimizer were ignored](ignored-optimizer-changes.md)
- [In-place edits of `param_groups` were lost](in-place-group-edits.md)
- [The handshake accepted different initial values](initial-value-fingerprint.md)
- [Large finite gradients were skipped](large-gradients-were-skipped.md)
- [A slow worker's buffer change compounded](late-buffer-changes.md)
- [A list of batches raised AttributeError](list-of-batches.md)
- [`iterate_batches` repeated, skipped and doubled rows](loader-randomness.md)
- [A long schedule delayed a start, and a leader's first step](long-schedules.md)
- [A rate that the loop sets hid a wrong weight](loop-rate-hid-wrong-weight.md)
- [A program was not told that its model lacks a worker](missing-workers-in-programs.md)
- [Pruning stopped a layer's training, and a merging `eval()` misled early stopping](modules-that-change-themselves.md)
- [A restart ignored a new initial rate](new-rate-after-edits.md)
- [The constructor returned an old model after a restart](old-model-after-restart.md)
- [An ONNX graph scored only its first 127 rows](onnx-bounded-rows.md)
- [An ONNX graph gave wrong scores on outliers](onnx-outliers.md)
- [An ONNX graph failed on 0 rows](onnx-without-rows.md)
- [A handover dropped part of the optimizer's state](optimizer-attributes.md)
- [Leaders exited at the handover of a large optimizer state](oversized-optimizer-state.md)
- [A program's own checkpoint shifted its schedule](own-checkpoints.md)
- [A paused leader resigned although no successor was running](paused-leader-without-a-successor.md)
- [Co-signers refused an optimizer with a per-worker attribute](per-worker-optimizer-attributes.md)
- [A loader's subprocesses kept the worker's port](port-held-by-loader.md)
- [A prefetch thread repeated batches](prefetch-thread.md)
- [Leaders used wrong learning rates](rates-of-loop-edits.md)
- [Restarted loops were refused although their rate followed the round](refused-loop-edits.md)
- [A reset of each state entry had no effect](reset-of-state-entries.md)
- [A restarted loop with round-derived epochs was refused](round-derived-epochs.md)
- [Large gradients rounded away their neighbors](rounded-buffers.md)
- [A TorchScript factory failed with a traceback](scripted-factory.md)
- [A scripted module crashed, and a bfloat16 graph did not load](scripted-modules.md)
- [Several steps for one batch slowed a job without limit](several-steps-per-batch.md)
- [Copies of group items broke custom optimizers](shared-group-items.md)
- [A sigmoid in evaluation mode was not refused](sigmoid-in-evaluation-mode.md)
- [A slow leader missed a loop's edits](slow-leader-missed-edits.md)
- [A small `running_var` was lost in rounding](small-running-variance.md)
- [A module that ends in `squeeze()` could not score one row](squeezed-logits.md)
- [Step hooks that read the module were refused](step-hooks.md)
- [A step used values that other leaders lacked](tensors-outside-the-optimizer.md)
- [Lookahead failed with a traceback](uninitialized-wrapper.md)
- [ONNX Runtime dialled its vendor](onnx-runtime-telemetry.md)
- [Adam undertrained small features in a large module](unscaled-features-with-adam.md)
- [An optimizer that stored a time stalled its job](unsigned-steps.md)
- [`train` succeeded with an untrained or foreign PyTorch model](untrained-factory-models.md)
- [Frozen parameters moved with the defence](unused-parameters-with-the-defence.md)
- [`set_to_none=False` had no effect on unused parameters](zeroed-gradients.md)
- [A buffer that all workers wrote equally got another value](equal-buffer-writes.md)
- [A module with one table for each column crashed `check`](example-rows-outside-their-columns.md)
- [`export` failed for a module that writes in `forward`](export-of-a-module-with-writes.md)
- [A gradient hook crashed once its table was large](hooks-of-large-tables.md)
- [A model lacked its trained integer buffers](integer-buffers-were-not-saved.md)
- [A write behind a flag was lost when its round repeated](lost-one-time-writes.md)
- [Leads of two independent tests of PyTorch modules](pytorch-leads.md)
- [Rate cuts of discarded rounds were applied again](rate-cuts-of-discarded-rounds.md)
- [`step(closure)` ended in a TypeError](step-with-a-closure.md)
- [A warm start that had failed its test was accepted](untested-warm-start-fallback.md)
- [A warm start never learned a new column behind a normalization](warm-start-through-a-normalization.md)
- [With `loop_state`, edits of unequal epochs were lost](edits-of-unequal-epochs.md)
- [An export lacked a loop's last write](last-write-of-a-loop.md)
- [A worker with three threads multiplied on two](idle-mkl-thread.md)
- [A calibration took three times as long as a gradient](slow-calibrations.md)
- [A gradient that the program clips ended the job](clipped-spike-ended-the-job.md)
- [One interrupted worker removed the last write from every model](interrupted-last-write.md)
- [A large buffer lost most of a large change](large-buffers-lost-changes.md)
- [A running job's export lacked the write after each step](running-export-lacked-writes.md)
- [A restore lost the milestones of gradual pruning](several-writes-behind-flags.md)
- [A test of diverging replicas failed now and then](unseeded-hook-test.md)
- [A loop wrote more often than the job had steps](writes-after-the-last-round.md)
- [A restore of round 0 ran a loop's code after `step` once too often](restore-of-round-0.md)

### Bugs: slow workers, links and stalls

- [A slow worker stayed out for its whole backoff after one hang](backoff-of-a-slow-worker.md)
- [A link that carried a vector counted as broken](busy-links-expired.md)
- [A crash loop behind a narrow link renewed the wait for its snapshot](crash-loop-renewed-a-wait.md)
- [A crash loop limits a job's progress to that worker's uptime](crash-loop-stopped-progress.md)
- [A degraded uplink stalled the other workers repeatedly](degraded-uplinks.md)
- [A neutral zone closed connections in use](descriptor-limit.md)
- [Healthy workers behind slow links were left out](distant-workers-omitted.md)
- [A divergence in the first round leaves the other workers waiting](divergence-in-the-first-round.md)
- [After a divergence, the remaining workers waited for ever](divergence-left-workers-waiting.md)
- [A handover ended the wait for a restarted worker](handover-ended-a-wait.md)
- [A worker with a hung gradient never exited](hung-gradient-prevents-exit.md)
- [A hung worker stopped a job's last part for the job's whole time](hung-worker-in-the-last-part.md)
- [Slow workers made a defended job repeat its end](idle-versions-deposed-leaders.md)
- [A slow DNS failure ended every worker that dialed the name](slow-host-lookups.md)
- [Snapshots starved a worker behind a slow link](snapshots-starved-slow-links.md)
- [A stalled sync blocked a worker's subtree and its event loop](stalled-syncs.md)
- [Idle versions resent the optimizer's state](state-in-idle-versions.md)
- [A postponed handover exceeds a defended term's limit](term-limit-ended-a-wait.md)
- [The timeout for a hung worker grew during its own wait](timeout-grew-with-its-own-wait.md)
- [The pushes of other workers extended the wait for a hung one](transfers-hid-a-hung-worker.md)
- [`status` did not name the worker that slowed a job](unnamed-slow-workers.md)
- [The limit on a wait excluded a healthy worker behind a narrow link](wait-limit-ignored-transfers.md)
- [Waits for other workers ended healthy terms](waits-charged-to-the-leader.md)
- [A returned worker never caught up on a link that carried its rounds](catch-up-on-a-narrow-link.md)
- [A round trip of 0.6 s costs a worker most of its steps](distant-worker-misses-steps.md)
- [The first rounds on narrow links took three times as long](slow-first-rounds.md)
- [The history's syncs blocked the event loop](history-blocked-the-loop.md)
- [A fast write of the history moved back to the loop](history-written-on-the-loop-again.md)
- [A restarted worker kept the memory of its catch-up](idle-blocks.md)
- [A worker that fell behind asked for slow rounds too late](late-request-for-slow-rounds.md)
- [A slow worker's optional work delayed every round](late-worker-computations.md)
- [A lost state at a change of parents withheld entries](lost-state-withheld-entries.md)
- [A job that seemed to publish no round for 220 s](stall-under-load.md)
- [A late worker's rows counted in several steps](late-workers-repeated-rows.md)
- [A site never returned on a link with spare capacity](missed-batches.md)
- [A returned site needed two minutes to catch up](return-of-a-site.md)
- [A worker of varying speed missed steps of a healthy job](varying-worker-missed-steps.md)
- [A worker with slow steps set the pace of rounds that lacked it](waits-for-a-worker-with-slow-steps.md)
- [A second hung gradient was awaited eight times as long](second-hung-gradient.md)
- [Duplicate entries kept a returned site out of the steps](duplicates-on-a-narrow-link.md)

### Bugs: the defence

- [An attacker controls the scores of keys that only its shard has](attackers-private-keys.md)
- [A defended job with early stopping reset its model](calibration-reset-the-model.md)
- [`label_flip` crashed in a job with early stopping](flipped-labels-with-early-stopping.md)
- [An aggregator that forged its sums in every term](forged-sums-in-every-term.md)
- [Growth measured against an outdated model](growth-against-an-outdated-model.md)
- [A late co-signer refused a valid version after an amendment](late-cosigner-lacked-reports.md)
- [A late total advances the data position in a calibration round](late-total-in-a-calibration.md)
- [Late workers in a calibration lengthened every radius](late-workers-lengthened-the-clip.md)
- [A rollback that had two digests](medians-after-a-rollback.md)
- [An oscillating model clipped honest sites](oscillation-clipped-honest-sites.md)
- [An honest shard with its own frauds was clipped once the model fitted well](own-frauds-on-well-fitted-data.md)
- [Messages that one member could keep in a peer's memory](pinned-messages.md)
- [A connected quorum stalled because its co-signers could not dial the leader](relayed-co-signers.md)
- [With the defence, a restart changed the model](restart-lost-the-gradient-average.md)
- [With 8-bit pushes, a restart changes the end of an oscillating job](rounding-noise-of-eight-bits.md)
- [With the defence, a slow worker's gradients are delayed](slow-worker-in-an-oscillating-job.md)
- [`check` counted attackers that the objective cannot tolerate](tolerated-attackers-by-weight.md)
- [Unbounded influence beside the sums of sites](unbounded-influence-beside-sums.md)
- [Other users could read the hash key](hash-key-was-readable.md)
- [Honest workers with private keys were clipped in a job of 900](private-keys-of-many-workers.md)
- [Python 3.11 and 3.12 computed different clip factors](python-version-changed-clip-factors.md)
- [An aggregator with invalid sums stalled the job](rejected-sums-stalled-the-job.md)
- [The statistics ignored row weights](unweighted-statistics.md)
- [Frequent keys of two shards shared a bucket](colliding-keys.md)
- [The clip removed the heaviest frauds](heavy-rows.md)
- [Each crash during a check barred two honest workers for the rest of the job](checks-never-expired.md)
- [Honest workers were clipped in a job's first rounds](early-clips.md)
- [A tampered leader of a large model omitted a site for longer](leader-omitted-a-site-for-longer.md)
- [Ordinary shards were clipped if most others had no fraud](shards-without-positives.md)
- [An attack lengthened its own limit before the loss showed it](attack-preceded-the-loss.md)

### Bugs: upgrades

- [`members add` refused keys that the job had accepted](added-shard-with-old-keys.md)
- [A launcher adopted workers of another release](adopted-workers-of-another-release.md)
- [A run with a removed worker could not return to an earlier release](downgrade-after-a-removal.md)
- [`export` of a 0.4.0 state named no absent or removed worker](export-before-an-upgrade.md)
- [A late worker could miss the final model after an upgrade](final-import-source.md)
- [`members add` refused shards for a job of 0.4.0 with merged keys](merged-keys-refused-a-member.md)
- [An upgrade erased a missing worker from a finished result](missing-worker-after-upgrade.md)
- [An export from release 0.3.0 claimed a rollback](position-of-an-old-export.md)
- [An upgraded job waited for a quorum of its provisioned members](quorum-after-upgrade.md)
- [A second upgrade discarded the training since the rollback](second-upgrade.md)
- [A migrated job accepts unsigned models after a disk loss](unsigned-imports.md)
- [An upgrade forgot absences and removals, or repeated the whole job](upgrade-forgot-absences.md)
- [An upgrade forgot that a worker had rows](upgrade-forgot-rows.md)
- [After an upgrade, the validation rows never followed the files](upgrade-froze-validation-rows.md)
- [An upgrade replaced the validation rows of a large directory](upgrade-replaced-validation-rows.md)
- [The version named another release](version-named-another-release.md)
- [A finished import showed weights that nobody had measured](weights-after-upgrade.md)
- [A backup from before the upgrade of a gossip job counted as intact](backup-before-a-gossip-upgrade.md)
- [New fields changed the bytes of signed calibrations](new-fields-changed-signed-calibrations.md)
- [An upgraded job's own scheduler got 500 times its rate](upgraded-scheduler-rate.md)
- [A finished job of 0.3.0 waited after its extension](extension-of-running-gossip-workers.md)
- [The upgrade erased a continuous job's debts](upgrade-erased-continuous-debts.md)
- [A debt from 0.5.0 was too small](imported-debts-were-too-small.md)
- [An upgraded continuous job passed with wrong weights](estimated-continuous-debts.md)
- [`finish` dropped the steps of a repair that an earlier release had begun](finish-during-an-upgraded-repair.md)

### Bugs: validation and early stopping

- [Early stopping preferred a version without the fraud hotspot](best-version-lacked-hotspot.md)
- [A disk loss froze the best version](changed-validation-rows.md)
- [Early stopping overfitted duplicated rows](duplicated-validation-rows.md)
- [A briefly empty shard ended early stopping after an upgrade](empty-shard-dropped-inherited-validation-rows.md)
- [Early stopping chose badly with five or fewer validation positives](few-validation-positives.md)
- [A new file made a large shard validate on trained rows](large-shard-validated-trained-rows.md)
- [`export` wrote an overfitted model for a whole repeat](overfitted-export-after-a-rollback.md)
- [Small logistic jobs kept an overfitted last version](overfitted-linear-models.md)
- [A model that early stopping restored had the last position](position-of-a-restored-model.md)
- [An MLP on recurring key pairs was almost untrained](recurring-key-pairs.md)
- [Key pairs that recurred in new files were never trained on](recurring-rows-in-new-files.md)
- [A half of only keys misidentified rows](row-halves-of-keys.md)
- [An edit of all continuous columns replaced the validation rows](rows-edited-in-place.md)
- [Early stopping hid a dead worker](selection-hid-dead-worker.md)
- [Each new file paused the whole job](selection-paused-the-job.md)
- [A slow worker had no say in early stopping](slow-worker-validation.md)
- [Early stopping discarded the training on new files](stale-validation-rows.md)
- [A compaction released all validation rows](validation-after-compaction.md)
- [Validation withheld every copy of a row, and missed rewritten rows](validation-copies.md)
- [Early stopping ignored the heavy shards of a defended job](validation-weights.md)
- [A validation without one worker discarded the best version](validation-without-an-overfitted-worker.md)
- [An aggregator omitted workers in the last steps](omitted-in-the-last-steps.md)
- [An attacker on a fraud hotspot exceeded the bound](hotspot-allowance.md)
- [Honest shards that the model overfits were clipped](overfitted-shards-were-clipped.md)
- [What each part of the clip gains](clip-ablation.md)
- [A shard that was added again validated on trained rows](added-worker-validated-on-trained-rows.md)
- [A corrected label put trained rows into validation](corrected-label-renumbered-rows.md)
- [Early stopping ignored the shards that had the frauds](early-stopping-ignored-hotspots.md)
- [Early stopping's mean ignored a module's writes](early-stopping-mean-lacked-writes.md)
- [Edited rows were validated on after training](edited-rows-were-validated.md)
- [A validation did not wait for a distant site](validation-omitted-a-distant-site.md)
- [Three changes made a worker validate on trained rows without a report](unreported-validation-of-trained-rows.md)
