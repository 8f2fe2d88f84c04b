# Failures that users of similar systems report

Public issue threads of hivemind, torchft, Flower, NVFlare, Horovod and PyTorch describe the
situations below. Each has a test here. Paths are relative to `tests/`, and `test_` is omitted from
the function names.

| Situation | File | Tests |
|---|---|---|
| Most peers are behind NAT | `protocol/test_weights.py` | `weights_are_equal_with_a_site_that_accepts_no_connection`, `weights_are_equal_with_half_the_workers_outbound_only` |
| | `protocol/test_recovery.py` | `worker_with_a_damaged_disk_rejoins_after_one_reset`, where three of four workers accept no connection |
| | `protocol/test_membership.py` | `preflight_names_the_disconnected_sites` |
| Peers form two groups at the start | `protocol/test_operating_conditions.py` | `halves_that_start_apart_show_the_split_and_merge` |
| A dead or frozen peer hangs the rest | `protocol/test_partitions.py` | `one_stopped_worker_stalls_no_other_for_more_than_one_round` |
| | `runtime/test_launcher.py` | `a_worker_that_is_suspended_while_it_loads_holds_no_other` |
| Timeouts contradict each other | `runtime/test_job.py` | `a_bad_job_is_refused_before_anything_is_written` |
| An adaptive optimizer gives NaN | `protocol/test_operating_conditions.py` | `every_optimizer_stays_finite_on_shards_with_100_fold_weights` |
| | `protocol/test_divergence.py` | `unusable_round_is_discarded` |
| One peer's NaN reaches the model | `protocol/test_operating_conditions.py` | `non_finite_and_huge_values_leave_honest_state_finite_and_name_the_sender` |
| Compressing zeros gives NaN | `kernels/test_shares.py` | `extreme_tensors_round_trip`, `every_finite_tensor_round_trips` |
| | `protocol/test_large_models.py` | `coordinates_of_every_scale_converge_under_message_faults` |
| Memory grows for hours | `protocol/test_operating_conditions.py` | `core_state_levels_off_under_rerouting_with_one_peer_down` |
| | `protocol/test_recovery.py` | `log_size_does_not_grow_with_the_rounds` |
| File descriptors run out | `transport/test_endpoint.py` | `thousands_of_reconnections_fit_in_256_descriptors` |
| BatchNorm buffers, frozen or tied parameters break loading | `pytorch/test_commands.py` | `export_keeps_frozen_tied_and_buffer_tensors`, after a restart |
| A parameter has no gradient at some workers | `pytorch/test_solver.py` | `parameter_without_gradient_counts_as_zero_and_follows_the_correction` |
| The learning rate schedule starts again | `protocol/test_operating_conditions.py` | `restarted_slow_and_late_workers_follow_the_cluster_schedule` |
| | `pytorch/test_solver.py` | `hyperparameters_depend_only_on_the_round` |
| A restart loses the run | `protocol/test_recovery.py` | `power_loss_at_every_write_and_sync_keeps_the_promises`, `restart_with_an_intact_disk_causes_no_reset` |
| A restart loses the data position | `data/test_sampler.py` | `batches_after_a_restart_equal_those_of_an_unbroken_run` |
| | `data/test_growing_shard.py` | `batches_after_a_crash_equal_those_of_an_unbroken_run` |
| All sites must upgrade at once | `runtime/test_operations.py` | `workers_restart_one_at_a_time_without_a_reset` |
| | `compatibility/test_released_files.py` | `an_amended_run_resumes_without_a_reset`, `a_deployed_worker_resumes_from_its_kit` |
| | `transport/test_handshake.py` | `hello_mismatch_is_explained_on_both_sides` |
| A large model exceeds the message limit | `transport/test_endpoint.py` | `message_of_a_40_million_parameter_model_arrives_once_after_a_cut` |
| | `runtime/test_large_model.py` | `a_push_of_40_million_parameters_is_applied_once_after_a_cut` |
| Uneven shards hang the job | `runtime/test_real_input.py` | `uneven_shards_in_different_formats_give_the_stated_objective` |
| A documented command is wrong | `docs/test_guides.py` | `commands_of_the_page_succeed` |
| A node retries without saying why | `runtime/test_operations.py` | `check_names_the_cause_of_each_failed_connection`, `an_expired_certificate_is_explained_and_renewable` |
| | `transport/test_handshake.py` | `wrong_authority_is_refused_with_both_names` |

## What the tests do not show

- No test runs two releases at the same time. real-machines.md records such a run.
- The large-model test does not assert on memory. `benchmarks/large_model.py` measures it.
- The memory test counts references in one simulated core. `benchmarks/soak.py` measures processes.
- A blocked port and an unresolvable name are injected at the socket call, since tests use loopback.

## What writing them found

- `status` reported a blocked port as "No reply", because one timeout covered both the TCP
  connection and the query, and expired first. They are now separate.
- My first restart test assumed that a restart takes under 200 rounds. On a loaded machine it took
  more, and the workers reset their trackers, as designed. The test now sets `absence_rounds`.
