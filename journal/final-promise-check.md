# Independent check of every promise before release 0.6.0

The check was written independently of the code, and used the manual and the command line. It ran on five overloaded cores, first on commits from da4a91d4 on.
After the last fix, every script ran again on **5e1d12eb**: 17 runs with 97 random faults, all of which passed. The table of promises is for that commit.
Most scenarios ran once or twice, so a pass is weak evidence against rare races.

## Method

Provisioned jobs of 3 to 24 workers in two or three sites ran as real processes, each in its own network namespace, with default timeouts.
In most jobs one site was outbound-only, dialed through Tinyproxy, and had its kits on a read-only mount. A client recorded `status --watch`, each worker's metrics and every command's output.

The faults were random, and some overlapped. They hit the leader, one worker, a site, a quarter or all: SIGKILL, SIGTERM, SIGSTOP, two-way and one-way partitions, a dead proxy,
and a reboot of all machines, as a lost `/dev/shm`. Disks were emptied, replaced by an old copy, truncated, or had a flipped bit in the log or in every checkpoint.
Meanwhile a second client ran `export`, `audit`, `set`, `checkpoints`, `restore`, and `members add`, `remove` and `revoke`.

| Reference | Shows |
|---|---|
| A model that records, under SGD, each step's rate and a nonce of each gradient. Each worker logs its nonces with their rows and times | Which gradient is in which step, with which weight, and when it was computed. With 0.15 to 2.7 million parameters, it also covers 8-bit sums and stripes |
| The built-in MLP with a sparse table, 2.1 million parameters, 21 workers, 250 rounds and otherwise default settings. Each shard has its own merchants | Each worker's held-out loss against the fault-free job, computed from the scores of `predict` |
| One PyTorch process with AdamW, a sparse table, a scheduler and an edited rate | Every parameter of a loop's result |
| scikit-learn, and Prometheus with the example rules, whose durations were shortened | A default continuous job's exports, and its alerts |

## Promises

| Promise | Result | Evidence |
|---|---|---|
| A logged push is applied exactly once | Held | Every gradient in a model was one that its worker had computed. No worker skipped a row. Below 20 workers, none repeated one in a pass. See finding 2 |
| Trackers sum to gradients within 1e-6 | Held | At most 8.3e-8 in any step with 16-bit sums. With 8-bit sums and repayments, rounding reached 0.6% of one step (0.95% in an earlier run), which the promise excludes. No audit found a wrong sum |
| A worker's round never falls | Held | No decrease in any worker's own round. No published round was computed again later |
| `status` never shows a lower round | **Failed**, then held | Finding 1. No decrease in 19 losses of the leader, nor in the other runs |
| A cut-off worker is delayed, not dropped | Held for fixed jobs | Counted weights of unnamed workers were within 2%. The MLP's worst worker had 0.9% more loss after 11 faults (0.4% and 1.3% earlier). See finding 3 |
| The others keep training | Held | Every job recovered from every fault |
| Finished workers have equal bytes | Held | In every job |
| Attackers add at most `0.2 C` to the mean loss, and `0.5 C` to one worker's | Held | At most `0.005 C` and `0.015 C`, for flipped labels times 10, stale gradients, an informed bias, forged sums with a false root, and swallowed sums with forged entries. Each job also lost messages and a disk. Only the attacker was named. Its own merchants' scores were ruined, which the bound excludes |
| A PyTorch loop has the result of one process | Held | Within 2.3e-6 in a continuous job with reboots and `finish`. Fixed jobs of 5 and 20 workers added rounds, so their parameters differed, and no worker's loss was over 0.4% higher. Two earlier jobs of 5 were within 2.2e-6 |
| `set` applies from its confirmation on | Held | Each rate is in the steps that were computed after it, also after restores |
| `restore` discards exactly the later training | Held | No later step survived, and no earlier one was lost |
| `members` changes apply, and are named | Held | No removed worker trained after the confirmation. Added workers had their weight from their first round |
| `export` writes a model of the job | Held | The gradients of each export are a prefix of the final model's. A default continuous job's exports were 0.03% above scikit-learn, also after a restore that undid flipped labels |
| `stop`, `finish` and an extension | Held | Addressed workers exited with 0, and the others were named. The rate decayed beside a fault. Extended jobs kept their steps, with one disk from a backup |
| Proxies and read-only kits | Held | With direct dials blocked, and through lost disks and changes of members |
| A job of 0.5.0 resumes | Held | It kept its steps and data positions, also with a kill of all workers at the first start |
| The alerts fire, and then clear | Held for 9 of 11 rules | Each named the right site. No job raised an audit alarm, and the one with Prometheus had no defence to limit a worker |

Not checked: power loss with unsynced writes, CUDA, S3, containers, 40 million parameters, and the speedup from 100 to 900 workers.

## Findings

| No. | Finding | State |
|---|---|---|
| 1 | `status` with a kit showed round 58 and then 57 for outbound-only workers, after the leader was cut off and killed. It took their round from the newest log that answered | Fixed in ebb58997: the kit records the highest such round. With a read-only kit it is null |
| 2 | Among 20 workers, a late one computed the same rows at two consecutive models, and both totals were applied. The guarantees said that none is read twice | The manual is corrected. It counts like a repeated total |
| 3 | In a continuous job, a worker with a counted share of 0.53 was unnamed, as that page describes. The guarantees said otherwise | The manual is corrected |

## Earlier outside checks

These scripts were written against earlier releases, and are not in the repository. They ran once, at da4a91d4 or a554e865. A copy was changed to accept a null `round` and the log's new file names.

| Set | Passed | Others |
|---|---|---|
| 23 cases from other projects' bug reports | 21 | Two expect an old message and a proxy for loopback. Both pass when corrected |
| 105 reproductions | 98 | Two exceeded their time under the load, and passed at 30f4c43c. One allows 240 s for 1,000 rounds with a worker that is 300 ms away, for which each round waits. One needs 16 GB, and was ended. One expects `members deliver` to succeed without a quorum, and one follows an earlier release's steps for a downgrade. One compares a loop's position with its published round, which a repair separates; that cause was not confirmed |
| 30 fault scenarios | 23 | One shows finding 1, and then exceeded its time. Two expect training while most disks are empty and a holder is dead, where the job must wait; the larger of them also exceeded its time. One expects no name for a worker that returns after the end. Two exceeded a time under the load, and passed at 30f4c43c. One shows a documented limit: a very slow worker sets the pace of six |

## Tests that became weaker

These are from the changes of `tests/` between da4a91d4 and 5e1d12eb. [removed-tests.md](removed-tests.md) gives the reason for each.

| Test | Change |
|---|---|
| The bound on repairs, in the ledger's random test and the fuzzer | Looser for jobs of up to 84 rounds, and with an unreported empty shard |
| The two tests of a custom model under churn | A worker may be named for half as long an absence |
| `test_a_small_job_names_a_degraded_uplink_and_keeps_its_worker` | The link that must be kept takes 35 s for a vector, not 50 s |
| `test_a_push_of_usual_length_is_clipped_if_it_only_enlarges_the_model` | Such a push keeps about twice as much |
| The test of a hotspot's orthogonal radius | A hotspot no longer has to push its frauds to get it |
| The attack `omitted_share` | No longer an expected failure, but may add 8 rounds |

`test_a_regularized_private_parameter_recovers_from_a_late_absence` got other absences when its expected failure was removed. It also passes with the former ones.

## Wrong guesses

- Rows seemed to be read twice after restores. The nonces had 8 bits, and collided.
- A continuous PyTorch loop differed from one process by 0.01 in two of five runs. A worker had missed a step after a reboot, which a continuous job does not repeat, so its batches were shifted.
- An upgraded job had a sum error of 4e-5. All of it was in the steps of 0.5.0.
