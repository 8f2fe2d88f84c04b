"""The signed membership, and not a worker's report, says who has rows."""

from tests.protocol.cluster import assert_equal_weights, get_final_header, run_simulator


def test_a_worker_that_reports_none_of_its_provisioned_rows_is_named():
    simulator = run_simulator("flat", 100, empty_workers=[1], has_rows={1: True})
    assert_equal_weights(simulator, missing=[1])
    assert simulator.audit().applied_weights[1] == 0


def test_an_absent_worker_that_was_provisioned_without_rows_is_not_named():
    faults = [{"kind": "kill", "workers": [1], "start": 0.0}]
    simulator = run_simulator("flat", 100, faults, empty_workers=[1], has_rows={1: False})
    assert_equal_weights(simulator, excluded=[1])


def test_a_late_worker_with_an_undescribed_empty_shard_causes_no_rollback():
    faults = [{"kind": "kill", "workers": [1], "start": 0.0, "end": 0.5}]
    simulator = run_simulator("flat", 300, faults, empty_workers=[1])
    assert_equal_weights(simulator, excluded=[1])
    assert get_final_header(simulator).progress.repeated_rounds == 0
