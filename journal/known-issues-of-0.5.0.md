# What became of the known issues of release 0.5.0

**Problem.** The list went from 58 issues to 14 with the rewrite of the core, and nobody had traced each one. An independent review matched each with a test or a passage of the manual.
The numbers are those of the README at 5882aca, in order. A name omits `test_`. *Open* means a line in docs/known-issues.md, with a strict expected failure.

| No. | Issue | Outcome |
|---|---|---|
| 1 | A loop's own counter | Fixed by `loop_state`, or refused: `undeclared_counter_is_refused_after_a_fault`. Open if the edit is no longer reached |
| 2 | A number in a step hook | Fixed for the program `counting_hook`. A hook's other state is refused: `test_hook_state.py` |
| 3 | A restart with another `lr` | Limit: pytorch.md, Restart |
| 4, 7, 8, 55, 56, 57, 58 | No final state; views; `grad` after `step`; `load_state_dict`; a stored epoch; a stored time; attributes and masks | Fixed: `program_gives_pytorchs_result` for `eval_after_loop`, `view_hook`, `zeroed_data`, `reloaded_state`, `stored_epoch`, `attributes` and `mask_hook` |
| 5 | A checkpoint of 0.4.0 | Fixed: `checkpoint_of_an_earlier_release_does_not_shift_the_schedule` |
| 6 | Double unscaling | Fixed: `wrapped_optimizer_is_unscaled_once` |
| 9 | A very slow worker's rows | Fixed: `a_slow_worker_keeps_its_loss_with_a_constant_rate`, `a_worker_that_reads_very_few_rows_is_named` |
| 10 | Rare flags in 64 rounds | Fixed: `a_short_job_scores_rare_flags_near_their_positive_rate` |
| 11 | Failovers and rare keys | Fixed: `restarts_keep_the_scores_of_rare_keys_and_flags` |
| 12 | Momentum after a rollback | Fixed: `a_restore_past_a_best_version_keeps_the_momentum`, `restore_includes_the_optimizer` |
| 13 | An absence at the first overfitted validation | Fixed: `an_absence_at_the_first_overfitted_validation_keeps_the_best_version` |
| 14 | About 100 positives | Limit: models.md, Early stopping |
| 15, 16 | Informed attackers; an attacker's own keys | Limit: guarantees.md, 5. The bound is now additive, and excludes the attackers' rows |
| 17, 19, 20 | 8-bit noise; a lost average; a slow worker's average | Fixed: `test_defended_restarts.py`, `test_slow_averages.py`, and the stored cases 1007001 and 1100888 |
| 18 | A loop has no statistics | Fixed: `attacker_is_clipped_and_a_hotspot_is_not` |
| 21 | A spent budget | Fixed: `a_worker_that_has_stopped_failing_gets_its_repair`, `test_returned_workers.py`. Open for a custom model under churn |
| 22 | A colluding leader | Fixed: `a_leader_and_an_aggregator_cannot_drop_a_site_unnamed`, `a_fork_ends_in_one_final_model` |
| 23 | A site's only dialable worker | Fixed: `the_only_dialable_worker_of_a_site_cannot_forge_under_each_new_leader`. Limit if the site can dial no other: guarantees.md, 5 |
| 24 | An honest shard with unusual frauds | Limit: guarantees.md, Limits |
| 25 | Large gradients and the clip | Fixed: `the_calibration_has_a_large_zero_label_gradient` |
| 26 | Shards that overlap in part | Open |
| 27, 54 | A replaced directory; a split shard | Fixed: `test_shard_ids.py`, `an_added_table_may_not_be_replaced_by_another` |
| 28 | A failed Iceberg commit | Fixed: `iceberg_version_comes_from_the_catalog` |
| 29 | Duplicates without a continuous column | Limit, with a warning: models.md, Validation rows |
| 30, 31, 32 | Trained rows that are validated; recurring rows | Fixed: `test_validation_changes.py`, `shard_that_changed_before_the_upgrade_is_not_validated`, `recurring_rows_are_trained_on_and_validated` |
| 33 | Absences that an old release did not record | Limit, which the result reports: deployment.md, Unverified weights |
| 34, 35 | Restored disks; a lost directory that looks new | Fixed: `two_restored_disks_of_five_complete_no_quorum`, `lost_machines_do_not_start_the_job_again`. Open for a job's only provisioned worker |
| 36, 37 | A change that a stale worker or a minority confirms | Fixed: `a_stale_worker_confirms_no_change_of_a_restored_kit`, `a_change_is_pending_until_a_quorum_has_logged_it` |
| 38 | Waived workers that train | Open |
| 39, 40 | Lower rounds in `status` | Fixed: `a_stale_worker_does_not_lower_the_rounds_of_the_others` |
| 41 | A forged model of 0.3.0 | Fixed with the defence: `a_defended_worker_accepts_only_a_gossip_version_like_its_own` |
| 42 | An upgrade that trains the whole job again | Fixed: `a_repair_is_as_long_as_the_debt_needs`. That repair can overweight the worker, which is open |
| 43 | A bare quorum waits | Fixed for a restart and an addition: `a_bare_quorum_starts_and_restarts_without_the_absent_worker`. Limit after a reboot: deployment.md, First starts and restarts |
| 44 | A divergence in the first round | Fixed: `the_others_exit_or_finish_after_a_divergence_in_the_first_round` |
| 45 | A paused leader | Fixed: `job_continues_while_its_only_running_candidate_pauses` |
| 46 | Blocked dials | The job finishes: `test_bridged_sites.py`. A stall in each term is open |
| 47, 51, 52, 53 | Narrow links, slow workers and feigned delays | Fixed from 20 workers on, for rounds of 0.4 s or more: `test_round_pace.py`, `test_degraded_uplinks.py`. Otherwise open |
| 48, 49, 50 | A hang in the last part; the term limit; a crash loop | Fixed: `a_stalled_worker_delays_the_last_part_only_briefly`, `a_transfer_that_takes_many_link_timeouts_breaks_no_link`, `the_others_train_during_a_crash_loop_and_the_result_has_equal_weights` |

## Caveats in that release's manual

| Caveat | Outcome |
|---|---|
| Lost clamps and integer buffers, unnoticed schedules, decay of unused parameters, refused edits and hooks | Fixed: `test_programs.py`, `worker_with_another_schedule_is_refused`, `unused_parameter_has_no_weight_decay` |
| Roles change with a lost state directory | Fixed: `same_rows_are_selected_without_a_valid_state` |
| A defended job of 30 rounds is 21% off, for 6% | Fixed: `test_defended_restarts.py` finds the undefended model within 1e-5 after 32 rounds |
| Altered sums, lowered honest weights, a shifted predicted rate | Limit: guarantees.md, 5 |
| An ended clip is forgotten | Fixed: `a_worker_that_was_allowed_late_is_named_with_its_true_weight` |
| Lasting blocked links | Fixed: `both_sides_of_a_bridged_partition_train_through_the_bridge` |
| A gradient above 32,767 | Limit for built-in models: guarantees.md, Limits |
| 16-bit noise, limited buffer changes, rounds of one batch | Limit: pytorch.md. A fixed iteration count is refused: `fixed_iteration_count_is_refused_if_a_round_repeats` |
| Key digests, one-row means and histograms leak | Fixed: `test_statistics_privacy.py`, `no_bin_or_group_of_a_histogram_file_has_few_rows`. Limit for gradients: README |
| Short jobs, `sgd` and Adam; hash collisions; local BatchNorm | Limits of central training too: models.md, data.md, pytorch.md |
| Lost disks of a quorum; a paused CSV writer; state that old releases lack; backdoors | Limits: guarantees.md, data.md, deployment.md |

## Bugs that were found after that release

| Bug | Outcome |
|---|---|
| Writes outside `step` are discarded | Fixed, or refused: the programs `clamp_after_step` and `step_in_backward` |
| A wrapped loader, SIGTERM, and the memory of a closed optimizer | Fixed: `test_batch_order.py`, `test_program_lifecycle.py` |
| A rollback erases an absent worker, or training on expired files | Fixed: `a_restore_needs_all_who_have_trained_since_with_their_files`, `an_addition_and_a_removal_repeat_nothing` |
| Recurring replacements and overlapping outages repeat the job | Fixed: `an_addition_after_a_removal_repeats_nothing`, `overlapping_absences_share_one_restore` |
| `train` prints a lower round | Fixed: `a_stopped_run_restores_its_exact_state_and_reports_no_lower_round` |
| A goodput of 0.37 under churn | Fixed: `a_custom_model_keeps_its_shares_and_its_goodput_under_churn`, `a_short_job_keeps_its_goodput_under_churn` |
| A fraud wave at one honest worker is clipped | Limit: guarantees.md, Limits. `members allow` no longer repeats the job |
| Uncommitted files; unreported rejections; old tensors in a factory | Fixed: `test_committed_rows.py`, `test_rejected_files.py`, `test_warm_start.py` |
| Blocked output, the path's MTU, ASCII locales, the systemd unit, the TCP timeout, encrypted Parquet | Fixed: `test_streams.py`, `test_kit_check.py`, `test_systemd_unit.py`, `test_endpoint.py`, `test_committed_rows.py` |
| The `site` label silences an alert | Fixed: `alert_cases.yml`, which needs `promtool` |
| Nine overwritten tests | Restored as `test_absent_worker_loss.py` |
| Six reproductions that did not pass | second-promise-check.md has their runs. The one with 200 workers did not finish on four cores |
| The fuzzer's seed 9340352 | Fixed: a stored case |
