# The fixes of release 0.5.0, and what each cost

This table describes the core of 0.5.0, in which only the roots ran the optimizer, and every absence caused a rollback.
Many of its costs were the reason for [one log of gradient sums](replicated-log.md), which removed those mechanisms.

Together, the fixes cost 1,000 small workers on one machine 38% of their rounds a second, and 100 workers 15%.

| Fix | Cost |
|---|---|
| A late, paused or restarted worker is no longer undertrained, and a removed one leaves the model: the job rolls back | A long absence is trained again, on the same rows or a growing shard's latest files, so `step_index` goes back. A membership change, or a fault with early stopping, can double the job's time. During an absence, every worker holds one more model, and the roots hold and hand over a second optimizer state |
| Earlier faults no longer keep an added worker or a shard's first rows out of the model, or a removed worker in it | Faults can spend the budget again after each membership change, and after an added or empty worker's start |
| A worker that has recovered from several absences gets its rollback at the last round, also with a spent budget | Steady faults can make a job repeat twice its rounds |
| A short absence at a validation no longer makes early stopping return a version that overfits that worker's shard | A dead worker's latest validation loss counts against later versions. One job thus stopped as early as without the fault, with 6% more loss than if it had trained on |
| A rollback to early stopping's best version keeps a built-in optimizer's momentum | That momentum is from a later step |
| With early stopping, overlapping absences no longer leave a returned worker overweighted | While the best version precedes the first absence, a rollback for the second goes back as far |
| A hung worker no longer stops the rounds after a rollback | A long pause in those rounds can cause another rollback |
| The wait for a hung worker in a job's last part has a timeout | A job can end without a worker that pauses there for over 20 minutes and a tenth of the job's time, and names it |
| The wait for a narrow link covers the optimizer's state and a restarted worker's snapshot | The others wait for those transfers, for up to 11 minutes in a round |
| A slow link carries one snapshot at a time, and no handover ends the wait for it | That term lasts longer |
| A worker that is added or late in the first rounds has its full share, also with momentum or as the largest shard | Every addition restarts from the initial model. In about the first third of a job, up to five times shorter absences cause a rollback, except with `sgd` |
| A worker that is removed in the first rounds leaves the model, and one whose empty shard gains rows has its full weight | Both restart the job from the initial model |
| With an optimizer, rate or schedule other than the default, a failover or a stop in a job's last 512 rounds no longer changes its result, and neither do lost messages in the last 128 | In those rounds, every worker receives and syncs the optimizer's state with each step: for `adam`, three times the bytes, or five with the defence. With PyTorch's Adam and 20 million parameters, a worker's peak disk use rose from 0.76 to 2.9 GB, and its memory from 2.5 to 3.75 GB, in one run. Except with `sgd`, the last 128 rounds wait for the slowest worker |
| Failovers and stops no longer reset a built-in optimizer, which underweighted rare keys and flags | Every 16th version, and a snapshot whose receiver lacks it, have its state: for a dense model 8 to 14 bytes a parameter, and twice that during an absence. At 40 million parameters, a worker's memory rose from 2.3 to 2.8 GiB |
| Your own PyTorch optimizer keeps its state after a failover or a stop in any round | Every worker receives and syncs that state in every round: for Adam 8 bytes a parameter, beside a step of 2 or 8. A restart with another optimizer class is refused |
| A worker that misses only the rollback to the initial model is not named as missing | All applied weights are 0 until the next step |
| With the defence, a stop or a restart no longer distorts the following gradients: a worker continues the average in its log | |
| With the defence, a leader that has lost its disk does not resume its term | |
| The workers' model files are equal byte for byte, so their checksums can be compared | |
| A worker whose shard has become empty exits, or is named | |
| An upgrade does not excuse a worker that lost its rows under 0.4.0, or whose rows under 0.3.0 were not in the manifest, as in a PyTorch loop | Keep `commits-*.log.gossip` for the upgrade. In a job of 0.3.0 or earlier, an empty worker that never starts is named, as is an empty loop that was killed in its first rounds. A job of 0.4.0 whose empty shard gained rows can train once more |
| `train` resumes a run from which an earlier release removed a worker | It may sign a waiver, after which that release cannot read the kits |
| With `weighting = "rows"`, the rows of a shard that was provisioned empty are no longer ignored | Its worker exits with 2: remove it, and add the shard again |
| Published rounds survive membership changes, lost disks and the loss of the leader | Followers write each step: at 40 million parameters, 43% more bytes and a 6% longer round. A start tolerates 1 absent of 5 or 6 members, 8 of 20 and 382 of 900 |
| A log's last record that is damaged after a power loss is reported, not dropped | A second sync for each commit |
| A restore undoes no revocation, and `members` confirms only what a worker has logged | Kits must be writable |
| The default optimizer no longer underweights rare positives, and its state always fits a handover | With a rare label and few workers, up to 64 minibatches a round |
| Early stopping needs significant evidence, weighs shards as the objective does, withholds the duplicates of a validation row, and trains on rows that equal it by chance | A job that does not clearly overfit runs all 2,000 rounds |
| Early stopping no longer overfits on partly oversampled positives, or on duplicates that only a combination of keys identifies | A worker's first start reads the validation sample twice |
| Early stopping no longer discards the training on new files and corrected labels: the validation rows follow the files | A directory of up to 1,048,576 rows is read at the first start and at each change, in about 5 s and 260 MB for a million rows. A larger one gets a new sample if a file is removed or changed, which can include trained rows |
| Early stopping validates on more positives if the job has few | Below 400 positives, up to 10% of the rows are withheld instead of 5% |
| A job of under 1,000 rounds learns rare flags better, because its default `local_steps` follows its length | A new job that would read under 16,000 rows of a label takes more minibatches in a round, up to 64 |
| `soap` gives a key's first positives their full weight | |
| Early stopping names a dead worker also if it returns to a version from before that worker's death | Such a job exits with 3 |
| With `weighting = "rows"`, a short absence of the largest shards no longer overweights the other workers | Shorter absences of over half of the weight cause a rollback |
| A worker that was left out returns soon after its hang ends or its uplink partly recovers | A slow worker's first gradient after its return is older. A worker whose transfer timed out sends one push at a time |
| A slow or paused worker's gradient is reused for 4 rounds instead of up to 64, and its validation loss counts | A job waits for a worker below about a third of the typical speed, and for every slow one at a validation. One that hangs in a validation pauses the job once, for 40 s by default |
| Large shards no longer miss positives or keys that lie together | A CSV shard, and a Parquet shard that is sorted or partitioned by a key or below 6 GiB encoded, is cached whole before its worker joins |
| A file stays in use until it has a valid replacement, which a blank file is not. A table is read exactly, or refused | To empty a file, delete it or leave its header. A directory with an outdated log of a second table format is refused until that log is moved out |
| An I/O error no longer passes for an absent table log, shard, file or amendment | A Hudi log is read twice. A new file that keeps giving one delays the removal of other files |
| A truncated log delays new files for at most 10 scans, and a log with an incomplete last line survives a rotation during the upgrade | Its earlier rows stay in use until it stops changing |
| Quantities such as `12.5 days` and `KES 1700` are no longer hashed as keys | A new job refuses them, and keys of the same form until they are listed in `categorical` |
| A CSV file that is overwritten by an incomplete header keeps its loaded rows | |
| Rows that are edited in place keep their validation role, and a rollback does not wait for a worker's scan of new files | |
| A running count in sorted rows, and a mostly unique key with a few recurring values, are no longer dropped. Nor are durations and further formats of timestamps and amounts | A new job refuses those formats, such a key, and such a count whose name is ambiguous: declare them |
| `encode_file` yields the rows that `predict` scores, and both keep a CSV row of nulls that ends a file before another | |
| A job whose shards were all empty continues when they gain rows | |
| camelCase identifiers, blank rows, stray quotes and links are read as their writers mean them | New jobs have encoding version 4 |
| An integer key with thousands separators, such as `5,411`, equals `5411` in a new job. Stored models score as before | A new job refuses both spellings in one file, and an undeclared key such as `5.411` |
| Keys such as `1.1` and `1.10` in one file no longer merge silently, and a row identifier that each site numbers itself is no feature | A new job refuses such keys, `USD12.50`, `12kg`, `31JAN2024`, and an undeclared key that occurs once in every shard |
| `members add` refuses a member's rows in another format | Not with kits that an earlier release provisioned |
| CSV errors name their cause, and the ONNX graph of a PyTorch module scores 0 rows | |
| `export` refuses an ONNX graph that would score only the first rows, as after `split`, or whose scores differ from the module's | The `onnx` extra installs ONNX Runtime, and an export scores 5,117 test rows twice |
| A sigmoid that a module applies only in evaluation mode or without autograd is refused, as is a final log-sigmoid or log-softmax | Two more forward passes of two rows in each process |
| A factory module beside the job file is no longer shadowed silently by another of the same name | That conflict is refused: rename or remove one of the two |
| The clip bounds a faulty worker in one-way, chain and neutral-zone layouts, and one with flipped labels | |
| `members allow` for a clipped worker restores its weight in all steps, not only in the later ones | The job trains once more |
| The fault `label_flip` works in a job with early stopping | |
| An aggregator that has failed a check stays under suspicion in later terms, and a sum of most workers cannot raise its own radius | Such sums wait for their check |
| Workers bypass a site's only dialable worker if it stalls the job, or fails checks in two terms | They then dial a higher ancestor for up to 20 terms, with one vector each between the sites |
| The offline audit names the workers in an altered sum of the latest step | One false log also names the other workers in its sum |
| Colluding roots cannot certify two final models | They can make the job wait until you revoke the leader. Each root verifies every vote of a term's first round |
| A child's padded messages do not stay in its parent's memory | |
| `check` tolerates only as many attackers as have 5% of the objective's weight | It can show fewer with empty shards or `data.weighting = "rows"` |
| A round waits for a healthy worker behind a distant or narrow link, and a link that carries data does not expire | A job runs at the pace of that link, and attackers can slow it more |
| A defended job trains although its co-signers cannot dial the leader | Other workers relay the leader's input to them |
| `status` names the workers that slow a job, in `term.slow_workers` | A connected worker with a slow or hung gradient is `training`, not `unreachable`. Alert on its weight |
| Slow DNS failures, stalled syncs and the descriptor limit stop no job. Workers exit despite a hung gradient, and after a divergence elsewhere | A hung worker pauses the job for three liveness timeouts |
| A loop's rates, groups and batches are right after restarts and repeats, handovers keep all optimizer state, and frozen parameters stay frozen with the defence | The batch order changes once. The constructor waits for a leader. Up to 14 kB of a loop's rates in each version |
| Batches with a gradient value above 32,767 are no longer skipped silently. With your own model, they count in full | One more pass over each gradient. A parent sums such pushes twice. Such a value in a built-in model, or one above 3.4e10, raises `DivergenceError` |
| A restarted or slow loop continues from the job's `param_groups`, also after a warm-up or an edit at each epoch's end | A loop that edits them computes up to four more gradients after a restart, two after its first skip or rollback, and one when it has skipped an edit. An edit at each epoch's end can take one more epoch after a restart. A rollback to rounds of 0.4.0 can need a restart |
| Large gradients no longer damage BatchNorm's statistics, or a small module's other gradients | Four times the traffic for a PyTorch module with floating-point buffers, or with at most 65,536 values |
| With Adam, a large module in your own loop no longer undertrains features of a small scale | A new job with `model.kind = "external"` has `tracking.share_bits = 64`: four times the bytes of gradients and steps. Existing kits keep 16 |
| No step after a rollback reuses a push from before it, or a later `params` list of a loop | The round waits for a new push. A loop that has edited that list needs a restart |
| An optimizer can read parameters' attributes and ids, a data set's own generator repeats no draws after a seek, and validation undoes the effects of `eval()` | |
| A step hook acts on the parameters of the step, also if it is global or registered late, and one that clears the gradients no longer cancels it | Each tensor operation of a hook passes two Python callbacks. A hook that sets a scheduled item is refused |
| After `zero_grad(set_to_none=False)`, momentum and weight decay continue for an unused parameter, as in PyTorch | A `MeshOptimizer` wraps `Module.zero_grad` and `Optimizer.zero_grad` for its process |
| A slow or paused leader applies the rates that the loop sets for the stepped round | A slow leader sets the pace of its term: at a tenth of the speed, 100 simulated rounds took 10.9 s instead of 4.7 s. Its pause stalls the others 2 s longer |
| In-place edits of a tensor or list in `param_groups` take effect, also after a restart | |
| An ONNX export prints no warnings and is tested on outliers. `logsigmoid` is exact, and an `EmbeddingBag` takes linear time | Export such a module again |
| A pause of the only possible leader loses no edit of its loop | The job waits for that pause |
| A restarted program that loads its own optimizer or scheduler checkpoint keeps the job's schedule | Each `state_dict` has the item `gradmesh_initial_values`. A restart with a higher `last_epoch` is refused |
| A loop finds the job's entries in `optimizer.state`, so a reset of each one is refused instead of ignored | Two copies of that state in each round in which the loop reads it |
| Attributes that an optimizer's `step` adds to parameters survive a handover, and added groups share the objects of `defaults` | A `step` that changes an attribute of the program's, and a hook that applies its own tensor of an earlier step, are refused |
| A defended job whose optimizer stores a measured time ends with an error instead of stalling, if enough workers can lead | |
| Workers with different schedulers no longer alternate between their rates | The handshake refuses them, so a new schedule needs a restart of all workers |
| A prefetch thread around `iterate_batches` repeated batches, and is refused | Prefetch inside the loader |
| A custom `Trainer` whose gradient has another size than its parameters is refused | One comparison for each minibatch |
| TorchScript factories, and wrappers that do not call `Optimizer.__init__`, train | |
| A restarted loop that assigns its initial rate before `iterate_batches` continues at the job's rate | |
| A reused push no longer makes a buffer overshoot | Buffers move more slowly while pushes are late |
| `check`, and a job's first step, refuse an optimizer state that is too large to hand over | `check` steps your optimizer once |
| `MeshOptimizer` has `applied_weights`, `missing_workers` and `clipped_workers` | |
| `status` is right in long rounds and partitions. The online audit has every worker's findings, and reports two final models | The audit asks every dialable worker |
| `status` and the metrics show recovering and exited workers correctly. `status` warns if it cannot record its rounds | Waiting workers exchange one more mask |
| SIGTERM or SIGINT during a worker's exit does not change its exit code | |
| A removal revives no expired waiver, and loses no rounds after a restored disk | A removal that needs a waiver also needs a remaining member that answers. A deployment of up to four waits for a worker that was removed while the others were stopped, until you start or waive it |
| A full disk gives a message instead of a traceback, and an unreadable `amendments.jsonl` ends no running worker | |
| An I/O error names its file, `export` names a corrupt log, and `members revoke` says if the final model includes that worker | |
| `members remove` does not leave a job waiting without rows | It refuses the last member with rows. To move that shard, revoke it and add it again |
| `train` does not resume on unrelated tables or an added worker's overwritten file | A table that has moved and lost all known files is refused: link its old path to the new one |
| `members add` refuses most of a member's files, or in a run a path inside its shard, and accepts `RUN/kits` and a link to a file without a suffix | With `weighting = "rows"` and a built-in model, it refuses over 3,277 times the mean provisioned row count, which could end the job |
| `export` names the earlier absences and removals of an unfinished job of 0.4.0 | It can name a slow worker too |
| With a read-only kit, the rounds of `status` do not fall | It writes to `$XDG_STATE_HOME/gradmesh` |
| `report` counts the rounds that an absent worker missed | |
| During repeated rounds, `export` writes the model from before the rollback instead of a less trained one, the best version if that had overfitted, and never the initial model. Model files have `position`, and `status` has `repeat_position` | Each worker writes one more checkpoint at a rollback, and keeps it |
| `members remove`, `members revoke`, `status` and `report` say that a change has turned the defence off | |
| A final model file names the members that were added or removed too late for it. `members` warns if the workers that confirm have no quorum | |
| `status` shows the stored round of a recovering worker instead of 0 | |
| `stop`, `audit` and `report` cover workers that were added after the kit was copied | One more query |
| `members` and `audit` report a removal after the job's end. An unwritable copy of a worker's kit delays no change | `audit` exits with 3 after such a removal or revocation |
| `train` restarts the running workers of an earlier release instead of adopting them | |
| `stop` waits for the exit, also with a kit whose amendments conflict, a damaged certificate is refused, and a run accepts moved shards | |
