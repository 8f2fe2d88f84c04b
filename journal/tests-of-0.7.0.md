# Independent tests of 0.7.0, and the checks that changed

## What the tests found

Three tests of 0.6.0 covered the core, the clients and the operator's tools, and found 16 new bugs. Six further ones each read a group of fixes and tried to break it on real processes.
They found 29 more, of which about two thirds were regressions that the fixes' own tests had passed. Each has an entry, or a section in the entry of the fix.

The regressions had two patterns:

- A rule inferred an intention from what it saw: a flag from an omitted write, an equal write from equal digests, a row's time from the first timestamp column, an activation from a sigmoid. Ordinary programs and data showed the same signs for other reasons.
- A fix did less at one point to avoid a stall, and something else had relied on the omitted work: all retained checkpoints before a vote, or the wait for an invalid file.

## Reproductions whose scenario no longer applies

| Reproduction | Why | Replacement |
|---|---|---|
| One diverged worker ends the others | Its faulty worker has a factory that computes other scores, and is now refused at its start | The same script with a file in a wrong unit, and one whose gradient alone is non-finite. Both pass |
| Checkpoints queue on a slow disk | At its default size, the checkpoints of a busy machine need less than the disk's rate, so its set-up fails | The same script with a slower disk, which passes |
| An S3 key with two slashes | It accepts a rejection of the key, but requires `status` to exit with 0 beside it | The same script without that requirement, which passes |
| An added worker validates on trained rows | It reports 4 of 3,185 rows. It logs every row that the factory scores, and the [probe](factory-probe.md) now scores synthetic rows whose first input it takes for the numbers 0 to 3 | The same script without the batches whose first input has fractions. An independent check ran it with and without identifiers: those were the first two batches, of 64 probe rows each, and none of the 3,178 and 3,277 real validation rows had been trained on. The claim holds |
| A deployment of 0.3.0 starts with a quorum | That start has the same files as one with two restored backups, which lost rounds | [It waits, or needs a waiver](backup-before-a-gossip-upgrade.md) |
| Waived workers return out of reach | It requires rounds that only unreachable workers have | [None is possible](waived-workers-that-return.md) |

## Checks that are less strict than in 0.6.0

| Check | Change | Reason |
|---|---|---|
| The length of repairs, in the fuzzer and six tests | Up to twice the rounds in a small job, instead of the longest absence | That bound contradicted "delayed, never dropped". The new limits are looser than necessary, so they would not show a wasteful repair |
| The fuzzer's named workers | Under churn that lasts to the end, those absent in the last 8 to 20 peak rates, instead of 4. In a job of up to 80 rounds that cannot restore, any returned debtor | The ledger now assumes a longer memory. The short job is an open bug. The first form of that excuse hid a planted bug, and was narrowed |
| The fuzzer's weights | The loss replaces equal weights after an addition that is so late that it is named | Adam's second moments differ |
| Churn | A returned worker may have a share below 0.98 if it is named. The goodput must be 0.9 on ten seeds, instead of 0.95 on three | The old test was not wrong. The large weight factors that paid those debts caused wrong results. It is an open bug |
| The audit of an unfinished job with an absence | `incomplete`, with exact sums, instead of `passed` | [One verdict](one-verdict.md) |
| An address change beside a stale worker | It compares the log's round and count of totals, instead of the position | A repair now lowers the position there |

### A review of these checks

It was made with the [second rules for churn](steady-churn.md), and not by the checks' author.

| Check | Verdict |
|---|---|
| The length of repairs | Too loose. The fuzzer now allows a small job twice the steps that lacked a member, and a recovery for each departure. Thirty kills may add twice those steps. The defended job of `test_repayment.py` needs 96 rounds for 54 such steps, so its bound of the job's length stays. The test of random absences keeps twice the rounds, which is the only bound with early stopping |
| The fuzzer's named workers | Kept. The names under churn are true for some memory. The excuse for short jobs covers an open bug, and was not widened for a further such seed, which is an expected failure |
| The fuzzer's weights | Kept. Its fault-free job started added workers up to 42 rounds late, which failed a right result. It now has the same first step, and in that case the same model |
| Churn | The goodput must be 0.95 again, on all ten seeds together. A named worker's share may stay below 0.98: in 20 jobs, 0 to 7 returned workers had too few steps left to repay |
| The audit of an unfinished job | Right. `passed` beside a missing worker would be a wrong report |
| An address change beside a stale worker | As strict. A lost round would lower the count of totals |

The test of the push-pull equations requires a step that lacks a worker. Its kill of 0.2 s no longer gave one, so it has a second, longer kill, with the same assertions.

`guarantees.md` now refers to the known issues for its exceptions. That removes a contradiction, and fixes none of them.

## A review of the tests that changed with the faster rounds

It was made by reading, and not by their authors. Those changes have had no independent test on real processes yet.

| Item | Verdict | Remedy |
|---|---|---|
| A round trip of 1 s | The test passed only because it ends after 40 steps | An expected failure has 70. The known issue names 0.6 s again, because its real case was not rerun |
| The two attacks above the bound | Their fix can be undone in a job with many hotspots | The guarantees and the known issues say so. That case has no test |
| The deviation at every memory | It allowed 2.2% and 22% | 2% and 20%, which pass |
| A lower rate after an absence | It had turned repairs off | With the default, the job takes three times its rounds, and is 2.8% off. An expected failure |
| A parent that omits a worker, without the defence | That job now waits for the worker, as a small job does. It used to name it, because its pushes stayed unacknowledged | The test expects a stall as the harm, [as it first did](removed-tests.md). A second review agreed |
| One extension for later absences | Its absences were halved, because the former ones now cost 115 rounds instead of 60 | It has its former absences and its bound again if no restore is possible. Otherwise exactly one restore, of the last absence, may be added |
| A hostile leader of a large model | It may omit workers for longer, and no test has large vectors | [Fixed](leader-omitted-a-site-for-longer.md) |
| The fuzzer's control job | It copies an added worker's first step, and so excuses any late start | The rule `late_start`, with a planted bug |
| The fuzzer's extended jobs | Their first result's shares are not checked | The audit, the replay and the shares are checked before the extension too, with a planted bug |

## The second series of tests

Three independent tests covered the core, the clients and the operator's tools after the work on speed, and found 17 bugs. Three more then read the fixes, and found 11, of which nine were regressions of those fixes. The entries name each one's finder.

One more came from 1,000 samples of `status` in a healthy job of 40 real workers with uneven gradient times. None had an unreachable worker, and a killed one showed after 1.4 to 2.2 s. But 2% to 14% of the samples were `incomplete`, because [a slow worker missed steps](varying-worker-missed-steps.md).

Its leads:

- Jobs with `tracking.overlap` that differ without a fault, and a firewall that forgets its connections, are in [leads of stalls](leads-of-stalls.md).
- An honest own loop with rare frauds does name workers. That is a known issue.
- A loop's further iterations at each checkpoint came from [a restarted worker's ledger](restarted-worker-wrote-other-checkpoints.md), and not from probes.
- `outbound-rounds.json` has [a checksum](damaged-outbound-rounds.md) now. The table of processes has none.
- Nobody has followed one run in which row weights, sampling and lookahead together had 1.7% more loss.

## The third series of tests

| Test | Finds | Fixed | Fixed in part, or only reported now | Open |
|---|---|---|---|---|
| The core | 3 | 2 | | A site whose link becomes narrow is dropped |
| The clients | 7 | 4 | A write after a read of `is_finished`; shards without frauds | An extension omits a loop's other writes |
| The operator's tools | 7 | 5 | A debt from 0.5.0 beside a removal | A file that grows after its update, whose fix I undid |
| The fixes of consensus and commands | 3 | 2 | `status` is still one round high below 60 members | |
| The fixes of weights | 5 | 5 | | |
| The fixes of the clip and of loops | 2 | | A last write to a buffer | An informed attack exceeds the bound |
| The last fixes | 3 | | | A worker that 0.6.0 added lacks 4%; flipped labels exceed the bound; `status` is a few rounds high after an early failure of a leader |

Of the last four tests' thirteen finds, five came from the fixes that they had been given. So the rate of new bugs has not fallen, and I expect more, above all where an upgrade meets a change of members or settings.

[Two further tests](promises-of-0.7.0.md) then checked the promises.

The README's demo ran in a fresh clone. The main job ran from a wheel and from a git URL, at 3d78b555, and ended 1.4% and 0.85% above central training, with only the attacker named.

Leads that nobody has followed:

- SIGTERM may be lost while a worker opens its shard again after an update, and a growing S3 shard may be refused then.
- A restore point from before an upgrade may cross files that were replaced under 0.6.0.
- The model file lacks the failed change of a `revoke` that races a run's end. `set training.rounds` there once succeeded while `train` exited with 1.
- A file that is replaced with equal size and modification time is noticed only at a restart.
- Functions of the Python API print warnings about quality.
- With the leader killed every 30 s, a job made 5 rounds in 75 s after a site had caught up.
- One returned site took 195 s to catch up, and one start of 60 workers had no round in 200 s, both on overloaded cores.
- A worker whose usual gradient takes 2 s or more may never ask the job to wait for it.

## The last three alerts

Prometheus 2.34 scraped 26 real workers of three continuous jobs on loopback, once. The other eight alerts had fired in an earlier test.

| Alert | Cause | Result |
|---|---|---|
| `GradmeshAuditAlarm` | One of three workers ran changed code, which doubled a vector in its sums | It fired within 30 s of the start, for that job alone |
| `GradmeshWorkerLimited` | One of 20 shards had ten times the others' values | It fired after its 10 minutes, for that site alone, and so did `GradmeshWorkerUnderweighted` |
| `GradmeshLossRising` | One site got a file with inverted labels | It was pending after 30 s, and fired 10 minutes later. The other site's became pending too, as the shared model got worse |

The last rule ran with a baseline from 12 minutes earlier, instead of an hour. The unchanged rule loaded, but the run was shorter than its offset.

## Not run

No GPU was available, so the CUDA tests have still not run on this core. The Compose example was checked as a file only.
