"""The signed membership, and not a worker's report, says who has rows."""

from gradmesh.simulation.faults import Partition
from tests.protocol.cluster import (
    assert_equal_weights,
    create_simulator,
    get_final_header,
    isolate_workers,
    run_simulator,
    run_to_position,
)


def test_a_worker_that_reports_none_of_its_provisioned_rows_is_named():
    simulator = run_simulator("flat", 100, empty_workers=[1], has_rows={1: True})
    assert_equal_weights(simulator, missing=[1])
    assert simulator.audit().applied_weights[1] == 0


def test_an_absent_worker_that_was_provisioned_without_rows_is_not_named():
    simulator = create_simulator("flat", 100, empty_workers=[1], has_rows={1: False})
    simulator.inject_fault(Partition(workers=(1,)))
    simulator.run_until_finished()
    assert_equal_weights(simulator, excluded=[1])


def test_a_late_worker_with_an_undescribed_empty_shard_causes_no_rollback():
    simulator = create_simulator("flat", 300, empty_workers=[1])
    isolate_workers(simulator, [1])
    run_to_position(simulator, 150)
    isolate_workers(simulator, [])
    simulator.run_until_finished()
    assert_equal_weights(simulator, excluded=[1])
    assert get_final_header(simulator).progress.repeated_rounds == 0
