# The tests that the rewrite of the core removed

**Problem.** 417 test names of release 0.5.0 (5882aca) were gone at 5c054083, and nobody had checked that each promise still had a test as strict.
An independent review read each of those tests, and compared the assertions of every test that kept its name. The classes are model-labelled.

Of 417 test functions, 106 tested only a deleted mechanism, 233 have a replacement, and 41 had none and were ported.
37 checked a behavior that the design changes on purpose, as the manual states. A port that failed became a strict expected failure, at 088f6fce.

## Findings

| Port | Result at 088f6fce |
|---|---|
| An absence before an upgrade from 0.4.0 | The debt is repaid in full, although the model has forgotten a part of it. The others end at 0.87 of that worker's weight, unnamed. The replacement began with a zero model and converged, so it could not see this |
| A step hook with its own state | 0.5.0 refused it. Now a restart changes a weight by up to 0.12, unnoticed |
| The cursor rule of the history checker | It misses minibatches that are applied again to the next model |
| A validation of 8 s among 20 workers | That worker is named, and early stopping returns position 40 for 80 |
| A first gradient of 35 s after a late restart | That worker ends with a weight of 0, named |
| A nearly dead link among four or five workers | The others stop for as long as it lasts |
| Rounds of 60 ms | One delayed worker doubles the time. A slow leader makes 40 rounds take 13.8 s, for a limit of 5.9 s |
| Naming under churn, and after 30 short absences among six workers | Returned workers are named in 2 of 3 and in 2 of 5 seeds |

The step hooks, the cursor rule, the two co-signers, `process_chaos`, and the naming of a built-in model's workers were fixed afterwards. The other findings are known issues.

## Removed tests, by file

A name omits `test_`. The columns count deleted mechanisms, replacements, ports and changed behavior.

| Files of 0.5.0 | Deleted | Replaced | Ported | Changed | Now |
|---|---|---|---|---|---|
| client/reported_rounds | 4 |  |  |  | `status` keeps no record. `test_status_rounds.py` has the promise |
| compatibility/conversion | 4 | 2 | 1 |  | `a_conversion_survives_a_power_loss_at_any_write`, `test_verification.py`. Ported: `test_full_disk.py`. The evidence of rows is deleted |
| compatibility/prior_rates |  | 3 | 5 | 5 | `test_debts.py`. Ported: `test_earlier_absences.py`, **failing**. Changed: a removed worker stays in the model, and rows that came or went under 0.4.0 are unverified. One test, of an absence before the best version, has no port |
| compatibility/resumption |  | 1 |  |  | `a_quorum_resumes_without_the_models_of_a_quarantined_worker_and_a_forger` |
| data/growing_shard, known_issues | 1 | 2 |  |  | `invalid_files_at_the_first_start_are_rejected`, `iceberg_version_comes_from_the_catalog` |
| data/validation, validation_changes, validation_copies | 2 | 37 |  | 14 | `recurring_rows_are_trained_on_and_validated`, `all_copies_of_an_identified_row_have_one_role`, and the new `test_validation_changes.py`. Changed: duplicates without an identifier get a warning, a changed shard of an earlier release is not validated, and a shard of nine rows can withhold one |
| docs/systemd_unit, training/learner |  | 2 |  |  | Renamed |
| kernels/bands, matrices, native, steps | 4 | 3 |  |  | `test_folds.py`, `test_update_rules.py` |
| launcher/early_stopping, launcher | 2 |  |  |  | The copy from before a rollback is deleted. `restore` can return to a discarded checkpoint |
| optimizers/reproducibility, root, state_size | 9 | 3 |  |  | `a_loaded_state_gives_the_same_bits`. No state is handed over, and the last steps are not clipped |
| protocol/budget | 4 | 2 | 2 | 1 | `test_recurring_absences.py`. Ported: `test_long_waits.py`; `test_returned_workers.py`, **failing** as it did. Changed: an addition repeats nothing |
| protocol/changed_validation_rows, stopping, stopping_waits |  | 6 |  |  | `versions_are_compared_on_the_current_validation_rows`, and renamed tests |
| protocol/clip_calibration, clipped_sums, private_keys, scaled_gradients, worker_medians | 2 | 6 |  |  | Renamed; `an_altered_sum_fails_its_check`, `an_invalid_push_is_refused` |
| protocol/collusion, conflicting_proposals | 1 | 3 |  |  | `a_fork_ends_in_one_final_model` |
| protocol/cosigning | 2 | 3 | 2 |  | `a_leader_that_cheats_loses_its_term`, `test_lying_senders.py`. Ported: `test_differing_hardware.py` |
| protocol/defended_restarts, smoothing | 8 | 1 | 4 |  | `test_defended_restarts.py`. The workers' averages are deleted. Ported: `test_calibration_rounds.py` |
| protocol/degraded_uplinks |  | 3 | 3 |  | The same file, for 20 workers. Ported for five: `test_short_round_pace.py`, two **failing** |
| protocol/discarded_totals, rollback_momentum, savepoint_position | 1 | 5 |  |  | `test_restores.py` |
| protocol/empty_shards, heavy_worker_absence, late_allowance |  | 2 |  | 4 | Renamed. Changed: first rows, an addition and an allowance count from then on |
| protocol/exact_steps, held_sums, late_review, mutated_messages, term_limit | 10 |  |  |  | Pulled steps, the parent's checks, tallies and idle versions are deleted |
| protocol/forged_disks, forgeries, resources, retained_messages, vectors | 5 | 5 |  |  | Renamed; `altered_copies_change_no_honest_weight` |
| protocol/imports, repeated_imports |  | 6 |  | 4 | `test_resumed_logs.py`, `test_verification.py`, `the_higher_round_counts_if_the_old_log_changes_after_its_conversion`. Changed: an upgrade waits for every member once, and reports unverified weights |
| protocol/long_waits |  | 1 | 5 | 1 | `a_stalled_worker_delays_the_last_part_only_briefly`. Ported: `test_long_waits.py` and `test_short_round_pace.py`, two **failing**. Changed: the last part does not await a recurring pause |
| protocol/lying_children, spot_checks | 6 | 7 |  |  | `an_invalid_push_is_refused`, which verifies every signature; `test_checked_sums.py`, `test_lying_senders.py` |
| protocol/lying_routes |  | 3 | 1 |  | Renamed. Ported: `a_worker_that_delays_its_pushes_does_not_set_the_pace`, **failing** |
| protocol/overfitted_versions |  |  |  | 1 | An expected failure with two validation positives is now a limit in models.md |
| protocol/recovery, terms, tunnels | 1 | 9 |  |  | The same files; `test_bridged_sites.py`, `a_job_finishes_after_every_log_was_corrupted` |
| protocol/repeated_failovers, replicated_state | 3 | 6 |  |  | `test_repeated_failovers.py`, `test_restores.py` |
| protocol/reported_state, slow_workers, stale_totals | 2 | 5 |  |  | Renamed; `workers_with_different_final_models_agree_on_one` |
| protocol/rollback |  | 6 | 3 | 4 | `test_restores.py`. Ported: `test_repair_reports.py`, `test_calibration_rounds.py`. Changed: only a restore erases a worker, as `test_member_changes.py` checks |
| protocol/slow_links |  | 1 | 4 |  | `a_narrow_link_that_fails_briefly_during_the_wait_for_it_costs_no_weight`. Ported: a feigned transfer passes. The other three share the **failing** tests in `test_short_round_pace.py` |
| protocol/slow_snapshots | 1 | 5 |  |  | `test_slow_checkpoints.py`, `a_transfer_that_takes_many_link_timeouts_breaks_no_link` |
| protocol/stalls | 1 | 5 | 1 |  | Renamed. Ported: `a_pause_that_recurs_at_one_position_costs_no_weight` |
| protocol/weights |  | 1 |  | 2 | Changed: a late departure is named, and repeats nothing |
| pytorch/handover_state, parameter_attributes |  | 18 | 5 |  | `test_optimizer_state.py` and `test_programs.py`: what was refused now equals PyTorch. Ported: `test_hook_state.py`, three cases **failing** |
| pytorch/loop_edits, loop_optimizer | 18 | 17 | 5 |  | The 23 `ROUND_FUNCTIONS` of `test_loop_edits.py`, and `test_programs.py`. Ported: `test_hook_state.py`. The leader's emulation of the loop is deleted |
| pytorch/loop_rollback, module_errors, optimizer_state, schedule, unsigned_steps | 9 | 2 |  |  | Summaries, co-signed states and tabulated schedules are deleted. The program `attributes` stores a time |
| pytorch/own_checkpoints |  | 3 |  | 1 | The same file. Changed: a restart's `lr` has no effect, as after `load_state_dict` |
| pytorch/late_buffers, slow_leader, state_guard, unused_parameters | 3 | 14 |  |  | `test_simulated_jobs.py`, `job_continues_while_its_only_running_candidate_pauses`, and the programs `cleared_state` and `eval_after_loop` |
| pytorch/buffer_jobs, commands, loop_refusals, mutable_items, simulated_jobs, trainer, training_scripts |  | 10 |  |  | Renamed |
| storage/corruption, crash_recovery, directory, silent_damage | 1 | 12 |  |  | Renamed; `test_counter.py`, `memory_and_logs_level_off_under_rerouting_with_one_worker_down` |
| verification/fuzz, history, planted_bugs, push_durability |  | 10 |  |  | Renamed |
| worker/late_start, trained_marker | 2 | 3 |  |  | `a_worker_that_starts_near_the_end_has_the_fault_free_scores`, `lost_machines_do_not_start_the_job_again` |

## Changed tests

| Change | Verdict |
|---|---|
| The validation of 8 s, the nearly dead link, the pace below 0.4 s, absences before an upgrade, naming under churn | Weaker. The strict forms are back, as above |
| Central training with unequal weights | Removed with the parameter `objective_weights`, which only this case passed. The case with equal weights still compares with scikit-learn |
| Two killed co-signers | As strict, but an expected failure without a known issue. It has one now |
| Naming in `process_chaos` | Weaker: it asks the ledger for the excuse. A strict run on real processes would be flaky, so `test_returned_workers.py` has the same schedule on the ledger |
| A leader that omits workers; the audited weight after a departure at 99% | Weakened, although the strict forms pass. Both are restored |
| The simulated operator's waivers | Accepted. The fuzzer waives only when its own reachability model says that no quorum can train. The tests of recovery give each kill an end, so nothing is waived for them |
| The cursor rule | Weaker than its description. `test_doubled_rows.py` plants the bug that it misses |
| The kernel tests | Accepted. They still compare bits with NumPy, for more widths and bit counts |
| The loss rate of `lost_pushes` | Accepted. It is equal at 900 workers, and higher below |
| The fixture of `test_history.py` | Accepted. It only runs one more second, in which the workers report their completion |
| Halves that start apart | Accepted. The half with the lowest index is a quorum of new workers, and names the others |
| A heavy worker's absence | Weaker, as a stated limit: after an extension, a private parameter was 16% below that of a worker that was never absent, but not below its fault-free value |

## Changed with the limits for late workers

round-deadline.md has the rules.

| Test | Change | Why |
|---|---|---|
| `test_a_small_job_names_a_degraded_uplink_and_keeps_its_worker` | 35 s a vector, from 50 s | It contradicted `test_a_degraded_uplink_stalls_the_other_workers_at_most_once`, in which a job must continue without a link of 50 s |
| `test_a_validation_that_exceeds_every_wait_counts_or_is_named` | 30 s with 20 workers, from 8 s | 8 s no longer exceeds the wait. Another test checks that such a loss is compared |
| `test_an_attack_harms_an_undefended_job`, `omitted_share` | The harm is a named worker, instead of a stall | A worker whose pushes are never acknowledged now lags. Since 0.7.0 the job waits again, and the test [expects the stall](tests-of-0.7.0.md) |

## Wrong guesses

- The first planted bug was meant to double every minibatch. It doubled only the first, because the ledger advances a cursor by the count.
- A port of the clip on the last steps failed by a factor of 6. That clip had caused the low scores of rare flags, and was deleted for that.

## The defence

| Test | Why |
|---|---|
| The expected failure `omitted_share` of `test_an_attack_does_not_harm_a_defended_job` | It counted a repair's added rounds as harm. `test_the_workers_that_an_aggregator_omits_get_a_repair` has the same job and three shorter ones, allows up to 8 added rounds, and keeps every other check |
| `test_a_hotspot_must_push_its_frauds_to_get_its_orthogonal_radius` | Its rule [is deleted](hotspot-allowance.md). `test_a_hotspot_has_a_longer_orthogonal_radius_in_the_first_rounds` tests the one that replaces it |
| `test_a_push_of_usual_length_is_clipped_if_it_only_enlarges_the_model` | Expects a factor of 0.3 to 0.4, not 0.1 to 0.2, because [that limit is wider](overfitted-shards-were-clipped.md) |

Two checks went with the refusals that they tested: that an own PyTorch loop cannot be continuous, and cannot be finished. `test_continuous_loops.py` tests both features.
Three cases that exempted loopback from `https_proxy` were replaced by three in which only `no_proxy` does.

## Changed with the wait for absent workers

[absence-wait.md](absence-wait.md) has the reasons.

| Test | Change |
|---|---|
| `test_random_absences_lose_no_training_and_add_bounded_rounds`, and the fuzzer's `repair_length` | Weaker for jobs of up to 84 rounds. Their bound is the steps that lacked any worker, not the longest absence |
| `test_a_custom_model_keeps_its_shares_and_its_goodput_under_churn`, and the test of steady churn | Weaker. A worker may be named if it missed 0.15% of the rate in the last quarter, not 0.3%, because an absence now counts twice as much |
| `test_a_regularized_private_parameter_recovers_from_a_late_absence` | No longer an expected failure. Its earlier absences now overlap, so that the job still has churn |

The fuzzer's `repair_length` now counts a worker that has never reported its empty shard as absent from every step, as the protocol must. That allows longer repairs in those jobs.
[second-fuzz-campaign.md](second-fuzz-campaign.md) has the seed.

## Renamed in 0.7.0

Each of these was changed in place, in 2a80a57d, 94b37307, 15c4b346 or 7fad37cb. This comparison of the two forms was made later, from the diffs, and corrected by a [review](review-of-weakened-checks.md). The names lack `test_`.

| Former name | Present name | Verdict |
|---|---|---|
| `later_steps_repay_a_debt_with_a_small_surplus` | `later_steps_repay_a_debt_at_once` | Another rule: a factor of 2 for 60 steps, instead of 1.5 for 450. The shares' tolerance was raised to 0.3% without need, and is 0.1% again |
| `under_churn_only_an_unknown_model_needs_steps_after_a_late_return` | `after_churn_a_worker_needs_steps_after_a_late_return` | Its case for built-in models asserted the [bug](late-absence-was-forgotten.md). The other got expired rows and lost its upper bound. Its former case is back, with its bound of 38 rounds. Without a restore it takes 232, and may take 250 |
| `a_custom_model_keeps_its_shares_and_its_goodput_under_churn` | `a_job_keeps_its_shares_and_its_goodput_under_churn` | **Weaker.** A named worker's share may be below 0.98. That is the open bug of returned workers under churn. It also excused absences in the last 40% of the job, instead of 25%, which is undone, and in the last four peak rates, which 5 of 20 jobs need |
| `under_churn_a_custom_model_repairs_a_late_outage_of_a_site` | `under_churn_a_job_repairs_a_late_outage_of_a_site` | Stricter. The churn lasts to the end |
| `earlier_churn_does_not_prevent_the_restore_of_a_custom_models_late_absence` | `earlier_churn_does_not_prevent_the_restore_of_a_late_absence` | It requires one restore and exactly 1,000 steps, but no longer exactly 90 added rounds. It takes 147, and may take 180 |
| `a_large_job_without_rounds_for_a_second_repair_repays_and_names_nobody` | `a_large_job_repairs_a_second_long_absence` | The same shares. The added rounds may be the sum of both absences, because the bound of the longest one is lifted |
| `an_extension_does_not_spend_the_rounds_of_a_worker_that_is_still_absent` | `an_extension_leaves_rounds_for_a_worker_that_is_still_absent` | **Weaker** on the cost. It now also requires that nobody ends named. But the first repair takes 46 rounds, where 10 were allowed, and a51fa48d deleted the bound of 100 on all. They take 187, and may take 199 |
| `the_steps_wait_only_once_for_a_worker_that_does_not_return` | `no_step_waits_for_a_worker_that_does_not_return` | Stricter |
| `a_restore_of_a_later_position_than_the_new_end_finishes_there` | `a_restore_of_a_later_position_than_the_new_end_finishes_after_a_decay` | Another rule, as exact |
| `a_continuous_worker_has_its_weight_after_as_many_steps_as_it_missed` | `a_continuous_worker_is_named_for_longer_than_it_was_absent` | The old rule reported a [weight that the export lacked](export-lacked-a-restarted-worker.md). Its absence of 50 steps became 500. `test_deviations.py` has short ones |
| `the_weight_in_an_unknown_model_is_that_in_its_average_until_the_result` | `the_weight_in_a_continuous_model_is_that_in_its_average_until_the_result` | A lower reported weight, for all models, and as exact. Since 5321b959 its absence has 20 steps, because one of 40 ends named |
| `default_penalty_grows_with_the_epochs` | `default_penalty_grows_with_the_epochs_of_a_network` | The same values for a network, and [new ones](default-penalty.md) for a logistic model |
| `restart_refuses_a_truncated_replacement` | `restart_uses_no_row_of_a_truncated_replacement` | [One bad file no longer blocks a start](one-file-blocked-the-shard.md). It requires the exact rows and the rejection, in three further scans |
| `restart_refuses_to_lose_a_log_to_an_invalid_compressed_file` | `restart_names_a_log_that_is_lost_to_an_invalid_compressed_file` | The same |
| `new_file_waits_for_a_slow_export_of_the_same_rows` | `slow_export_of_the_same_rows_loses_none_and_delays_no_file_for_long` | The same reason. It still requires all earlier rows in every scan |
