# A review of the promises and checks that were weakened

**Problem.** Several promises and checks were loosened after a failing run, by the author of the failing change. An independent review compared each with its former form, and ran that form where it could.
The verdicts are model-labelled. Figures are from replays of the ledger and from the simulator, unless they name real processes. "Open" means that the old form is right and fails: it has a strict expected failure and a [known issue](../docs/known-issues.md).

For the fuzzer, the review evaluated each excuse separately on 72 results: 39 stored cases and 33 seeds from 9,900,000 on. Long cases and seeds with limited bandwidth were skipped, so few of them had churn.

## Before 0.6.0

| Change | Today | Verdict |
|---|---|---|
| 6fc51384: no row is read twice | Still absent | **Open**: `test_no_minibatch_is_applied_in_two_steps` |
| 6fc51384: only fixed jobs repay | Continuous ones do too | Restored by 5321b959. Its surplus of up to 9% is **open**, and had no test |
| 6e369962, 3808d5b6, and the fuzzer's 2a66502f: repairs add at most the longest absence | Twice the rounds, for all jobs | The old bound was wrong: [two late absences need the sum of both](returned-workers-were-named.md). Eight stored cases of 20 or more workers exceed it. **Weaker than needed** as a promise. The test of random absences now allows twice the incomplete steps, and has the old bound again for large, long jobs |
| 931325e0: an unreported empty shard counts as absent | The same | The old check was wrong: no worker can tell that shard from an absent one |
| 29a2ab9e, 5f939780, 2b07f31b: a private parameter may be over 2% off | Still a limit | **Open**: `test_an_unnamed_worker_has_its_weight_at_a_long_memory_without_a_restore` |
| 79fd2fe5: another workload for the late absence | The former one has a loss ratio of 1.000 | Restored, beside the later one |
| dc91d65a: an additive bound on attacks | The same | The old bound was wrong: an attacker's shard can equal an honest one, and on separable data it [adds 127%](../docs/guarantees.md#5-bounded-influence) but 0.05 `C` |
| fa526c0c, 9b135239: rare frauds exceed the bound | 0.044 `C` and 0.14 `C` in the manual's table | Restored by the [ceilings](ceilings-of-the-clip.md). Not measured again here |
| 7d65947c: within 2% or the noise between seeds | The same | Kept: another seed alone [exceeds 2%](../docs/performance.md#absences) in 1 of 20 jobs. Its test for rare keys allowed 3%, has 1.3%, and now allows 2% |
| 117e540b: a fraud wave is clipped | Still a limit | Kept: an attacker can have the same rows, and the worker is named |
| de73ebb7: the only provisioned worker starts again | It waits | Fixed by e07ea4f9, with the former test. The limit remains for an outbound-only worker, and for several that all lose their state |
| 04cb8c3f, 57cbaaa7: more returned workers may be named | Only at the limit, or under lasting churn | **Open**: `test_churn_names_only_workers_that_the_last_step_lacks` |
| ebb58997: no round with a read-only kit | The same | Null is no false round. That two kits differ is **open** |
| e2b46357: names at the bound on repairs | The bound is at least the job's length, instead of the longest absence | Stricter than in 0.6.0. None of the 72 results needed it |
| a97c656d, 4aaadac5: names in the last 40 steps or four peak rates | Up to 20 peak rates, if the churn lasts | **Open**, as above. None of the 72 needed it, but four peak rates fail in 7 of 10 replays of 300 rounds with churn |
| 8f6137df, 29a2ab9e, 5f939780, ba3c0d78, c228781f: progress or loss replaces equal weights | Also after a named addition | Kept: a job that does not converge has no optimum to compare with. Of the 72, only case 9100211 needed the loss, and none the progress. `late_start` checks what the control job copies |
| a97c656d: churn in 1,200 rounds, instead of 400 | 400 rounds give 30 workers a goodput of 0.90, where 0.95 was required | **Open**, and had no test: `test_a_job_of_400_rounds_keeps_its_goodput_under_churn` |
| 79fd2fe5: half of the absence may be named | 0.3% in the last quarter passes | Restored |
| 722cbeba, 72fd9f43: no stale totals in comparisons with PyTorch | The same | The old test was wrong, because plain PyTorch has none. `test_default_jobs.py` replays them |
| 722cbeba: no clip in that comparison | The default limit passed 9 of 9 runs on real processes, and 2.2 passed too | Restored |
| 1a2c157c, 0ad793b8: the limit on enlarging the model, and a hotspot rule | The same | The old tests fixed rules that [clipped honest shards](overfitted-shards-were-clipped.md). The present rules have tests as exact |
| d35cf1c2: the kept link takes 35 s, not 50 | With 50 s, 81 steps omit it | The old test was wrong: another one requires the job to continue without that link |
| 4fe74abb: an omitting aggregator may add 8 rounds | It adds 6 | The old test was wrong: it counted the promised repair as harm |
| a9e612c5, 8f20d683: a withholding child | The second also deleted the check of the term. Both pass | Restored: three rounds in 12 s, and no new term |
| 049d6f8d: the exact merge has no pools | The same | The old test was wrong: pools lose the order on purpose. `test_merged_pools_report_ranges_that_contain_the_exact_metrics` has the default |
| f04d5aea: a late worker has the fault-free scores, not the others' | On real processes, the old form fails by 2.1% with six workers | The old test was wrong: a worker that was never absent has the late one's score within 0.001% |
| The cursor rule, and the names in the test of real kills | Strict | Unchanged |

## In 0.7.0

| Commit | Against 0.6.0 | Verdict |
|---|---|---|
| 2a80a57d | **Weaker**: the bound on repairs, in the promise, the fuzzer and about ten tests. Built-in models now name returned workers under churn too | Restored: 9 rounds for a short job, 201 and 38 with a restore, shares within 0.1%. Three repairs that had no bound have one. The test of real kills still allows twice the rounds, which the ledger enforces anyway. Stored case 720627 adds 51 rounds for 12 incomplete steps |
| c5e7311a | **Weaker**: the fuzzer excuses debtors of a short job that cannot restore. Two tests had changed | **Open**: stored case 720124 needs that excuse. Both tests have their former values again |
| b9e053cf, ad7b8d7d | Stricter | Both narrow an excuse |
| ab9d61f8 | **Weaker**: six times the events on links of limited bandwidth | Accepted, without a run. It is a limit on the simulator's work, and `availability` and the limit on entries still apply |
| c9644521 | The same bound | It added measurements and known issues |
| 6f0cebcf | **Weaker** in words: the promises exclude the known issues, and only an absence skips no row | The exceptions existed in 0.6.0 too. Its quorum was already more than a majority from 20 workers on |
| c7fc8f70 | Stricter tests | Its exception to the bound on attacks was true for the rules of that time |
| 2d0bc19c | No check is weaker | One expected message has a further field |
| e07ea4f9 | Stricter checks | More starts wait for a waiver. Its limit states a case that 0.6.0 had too |

[The table of renamed tests](removed-tests.md#renamed-in-070) understated four changes, and is corrected. It lacks `threads_return_their_results_in_order`, which fca4eeaf deleted with its function.

## Since 7a451744

This covers the commits up to 03964604. Their other changed tests were as strict, or stricter.

| Commit | Change | Verdict |
|---|---|---|
| 51b2cd7d | Removed the known issue of a much lower rate | Too early: without a restore, the job still takes 3,000 rounds for 1,000, with an unnamed weight 2.8% off. **Open** again |
| 5321b959 | A continuous worker is named for longer, and one test's absence is halved | The cost of repayment. The lack that it tolerates fell from 20% to 2% |
| e7d86469 | An expected failure of repeated writes became a test of their refusal | No silent loss, but no fix. **Open** again |
| cb45e5d2 | Removed the known issue of edited files | Too early for partial edits. **Open** again |
| 3dba87b3 | A loop that ends with `close` no longer has its last write exported | **Weaker**, to keep the code after a loop out of the model. **Open** since 56ced653 |
| cfd24f81 | Updated weights are within 2% after three passes, instead of exact after one | The old rule was wrong beside a dormant shard, but its test was right: one pass leaves a weight 10% off. **Open**: `test_one_update_of_each_edited_shard_gives_all_the_weights_of_their_rows` |
| 0181a445 | An aggregator that leaves checks unanswered can forge sums again every 16,384 entries, unnamed | **Weaker** than in 0.6.0, whose permanent bars also accumulated on honest workers |
| c0c0eb2d | With overlap, a restore may discard complete steps, up to an aligned one | Accepted: the restore is now exact |
| e8d37859 | A narrow site's return has a computed timeout, instead of 30 s | The former expected failure still fails. The job now stops for that site. A narrower link is **open** since a597b569 |
| 3a9cadfb | Deleted the narrowing, with its expected failure and four known issues | The new test is as exact for the new rule. The attacks are single runs in [its entry](many-hotspots.md), and were not repeated here |
| 03964604 | The bound on attacks excludes an honest hotspot if the attackers hold a large part of all frauds | **Weaker** than in 0.6.0, whose bound had no such exception. It replaces the exception for long attacks |
| 7c39a45b | Replaced the expected failure of a restart with overlap | Accepted: the former test passes |
| d39c3ba2 | The fuzzer does not replay a worker that was removed during an extension | Accepted: its first result was checked before the extension. That `finish` abandons a repair's discarded steps contradicts promise 4, and is **open** |
| 4685cfda | `false_report_from_the_future_is_replaced_by_the_next_true_one` is gone | Replaced by `a_relay_cannot_forge_another_workers_report` |
| 766b870a, 51b2cd7d, 2a12f1f5 | The fuzzer's checks | The first is stricter. The others make its replay follow the new rule for repeated rates |

## The last changes of 0.7.0

A further review covered five changes that only their authors had seen. It ran each former check, and changed the product in a copy to see what each new one detects.

| Commit | Was the old check wrong? | Is the new one as strict? | Remedy |
|---|---|---|---|
| 4d0281e1: a network's shifted hotspot gets 0.85 of its deviation, instead of half | Yes: it fixed a rule that clipped an honest hotspot to 0.58 | **No.** No case reached the ceiling of 0.15 any more, so both files of tests passed with a ceiling of 0 or 0.165 | Two more cases, which fail with either value |
| 40c81c31: the fuzzer's replay counts a `finish` from the steps that a repair still repeats | Yes: it modelled the bug | Yes. It compares bits, and computes that position by itself | `test_finish_that_drops_the_steps_which_a_repair_repeats` plants the former rule, and the replay finds it |
| 17db0af9: `unseeded_hook` has a seed | No: its rare failure was a bug of the product | Together with the expected failure, which fails for that cause. The seed is no lucky one: 100 of 100 others are refused too | None |
| 4685cfda: signed reports replace the test of a report from the future | No | **No.** Nothing tested that a worker replaces its own false report, or that a report of a non-member is ignored | The test is back, on the gossip. With the highest round that decodes, the false report stays for ever: **open**, and a regression against 0.6.0 |
| 5321b959: a worker is named until 6 absences after it left, instead of 5 | No. Three workers now need 5.2 and 5.4, but 40 need 3.8 | **No** | 40 workers have the old bound, and three the manual's. Two workers exceed that with 7, and three in a longer absence: **open** |
| 5321b959: 200 more rounds after the data window | Yes: the moving average has the repayment for 194 rounds, and the weight is 0.31 at the window's end | Yes. It also requires the repayment to end in that very round | None |
| 5321b959: an absence of 20 rounds instead of 40, and a `finish` | In part. After 40, the name is true: the result has up to 8% too much of the worker, and 26% after the former `set` | **No.** That job used to end with nobody named | The absence of 40 is an expected failure: **open** |

5321b959 also dropped a check that the weight exceeds 0.5 once a worker has been back for as long as it was away. It is 0.20 and 0.32 there, because the repayment has just ended. That is the same cost.

fcd67dfb then [traded](continuous-surplus.md) an unnamed surplus of 9% for longer names and a partial repayment. Its bound on the surplus is stricter, at 2.5%. The share (0.984 instead of 0.999) and the time of a name (5.7 and 8.5 absences) are **weaker** again.
Both former values are **open**, each with an expected failure.

The wider allowance of 4d0281e1 had been attacked only by its author. On six new seeds of `shifted` (93 to 98, in the simulator), Newton's direction with the holdout cost the MLP's honest workers up to 0.167 `C`, and the worst one 0.185 `C`.
That is within the bound, but above the 0.12 that the manual had. Nobody was named, the predicted rate fell by up to 30%, and the loss on all rows rose by up to 170%.

### Tests that nobody had seen to fail

| Removed from a copy of the product | Test that then fails |
|---|---|
| The refusal of an export (0efcc6d5) | `test_a_revocation_survives_the_loss_of_all_logs_or_else_commands_fail`: the model is written |
| Its exception for a cut-off worker (a535c194) | It had no test. The new one in `tests/client/test_cut_off_exports.py` fails. My first version had no quorum at all, and so required an export that an independent test showed to be wrong |
| The comparison of manifests (a535c194) | `test_the_log_of_another_job_is_no_progress_of_a_run` |
| The verification of reports (4685cfda) | `test_a_relay_cannot_forge_another_workers_report` and `test_a_command_takes_a_row_count_only_with_the_signature_of_its_worker` |
| The comparison of a report's index with its signer's | The first of those |

### Open bugs that only the limits had

The review also compared every bug of 0.6.0 with the known issues. Fourteen that the manual had described as limits, or not at all, now have a line there and an expected failure.
Two were worse than their description. After a non-finite step, `set` and `restore` both succeed in a run, but `train` replays that step and ends again (real processes).
If a site's only route drops its workers' vectors, their applied weights stay 1.0, although the audit lists that aggregator.

Of three fuzzer seeds that had stayed open, 9100366 and 8200085 now pass, and 8300035 still reaches the limit of events. Its expected failure takes 12 minutes, so only `--runxfail` runs it.

## After b6f6906d

A third review covered the commits up to 52becb75, with b28bddda and db10350f. It read each diff and ran the checks that it changed. It did not alter the product, and repeated no attack.

| Commit | Was the old check wrong? | Is the new one as strict? | Remedy |
|---|---|---|---|
| db10350f: the fork has 60 workers, and a child no longer commits its parent | Yes: three attackers exceed `f` among 20 | Stricter on forks, with two kinds. **Not** on the witness's commit, which could be any index above 0 | It requires the exact index again |
| b28bddda: a real `break` replaces a `del` after the loop | No: that loop's last write was in the export. The `del` cannot be told from later code, whose writes entered the model | **No.** That write is now lost, with a warning | The former ending is back as `later_release`: **open**, like `close` |
| b28bddda: a worker accepts another's result | No | Stricter: it checks the module and the warnings | None |
| f9295037: the allowance follows longer gradients only as the loss falls | In part: growth at a constant loss let an attack cost `0.35 C` | Stricter across the zero-label gradient: 1.29 instead of 4. **Weaker** along it, where a higher loss allowed 1.25 and now 4, and only a lower bound was left | A test requires exactly that gradient's growth. The old value fixed a rule, not a promise: [without it](attack-preceded-the-loss.md#options), two attacks cost 5.9% and 4.2% of `C`, instead of 3.1% and 3.0% |
| f9295037: 0.9 of a deviation, instead of 0.8, or 0.68 for a network | Yes: honest hotspots were named | As exact, but for a **wider** allowance. The ceiling on all attackers rose by 3% | None. It probably worsened the attack on a shifted MLP, which is **open**. That expected failure has only logistic regression |
| a01e1d6b: the ceiling includes `excess_labels` | No | Stricter | None |
| 5eb72e3a: the stripes are recorded until `first_index + 5` | Yes: after db10350f, its last round was incomplete | Yes. The rounds and both bounds are the same | None |
| 109f8941: `end_outage` has a parameter | No | Yes: the defaults give the former 3 s and 4 s | None |
| f138c172: a damaged record gives an event | Yes: it required silence | Stricter | None |
| 6be0c831: a report with the highest round | No: it was an expected failure | Stricter, with one more case | None |
| b45f68d6: `finish` after a repair and a restore | No | It **dropped** a failing case | 9ada47b2 brought it back: **open** |
| fcd67dfb: the stored continuous run exits with 3 | Yes: worker 3 lacks 50 of 224 steps | Yes: it requires that name | None |
| fcd67dfb: shares within 1.6% and 2%, and longer names | No | **No**, as the review above says | Both former values are still expected failures |
| 4f2eb299: two stored cases are expected failures | They are new | Not applicable | Both have a known issue |

These are all the tests that were removed or renamed since 17db0af9. The names lack `test_`.

| Former name | Present name | Verdict |
|---|---|---|
| `one_update_of_each_edited_shard_gives_all_the_weights_of_their_rows` | `each_update_gives_a_shard_its_share_of_the_present_rows` | The expected failure passes |
| `the_others_train_on_if_a_workers_first_two_gradients_hang` | `a_workers_hung_first_gradient_does_not_lengthen_the_wait_for_a_later_one` | The expected failure passes, with a shorter wait and a second case |
| `longer_gradients_lengthen_the_allowance_only_while_the_loss_is_low` | `longer_gradients_lengthen_the_allowance_only_as_the_loss_falls`, and `the_allowance_along_the_zero_label_gradient_grows_only_with_that_gradient` | See f9295037 |
| `hotspots_that_together_have_most_positives_keep_most_of_their_allowances` | `hotspots_that_together_have_most_positives_keep_their_allowances` | As exact: 1 instead of 0.85 |
| `a_cut_off_worker_that_lacks_a_change_blocks_no_export` | `a_cut_off_worker_that_lacks_a_change_blocks_no_export_from_a_quorum`, and `an_export_from_a_minority_is_refused_only_if_that_lacks_a_change` | The old test was wrong: it required an export from a minority that lacked a change |
| `an_appended_file_is_accepted_after_an_update_if_it_begins_with_the_signed_rows` | `a_file_may_grow_between_an_update_and_the_next_start` | 5f5c787a undid that fix, which had accepted withdrawn rows: **open** |

The review also compared the README and the guarantees with the known issues. The README contradicted none. Promise 4 gave an unnamed worker 3% more loss under churn, where up to 14% was measured, and it omitted `tracking.overlap`.
Each of the four expected failures that were removed since 17db0af9 took its known issue with it, or narrowed it.
