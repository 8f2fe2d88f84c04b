"""The signed membership, and not a worker's report, says who has rows."""

import dataclasses

from gradmesh.protocol import Amendment
from gradmesh.simulation.faults import Partition
from gradmesh.simulation.weight_test import QuadraticSource
from tests.protocol.cluster import (
    TOPOLOGIES,
    assert_equal_weights,
    create_simulator,
    get_final_header,
    isolate_workers,
    run_simulator,
    run_to_position,
)
from tests.verification.test_planted_bugs import wrap_function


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


def test_a_worker_that_has_lost_its_rows_stays_named_after_a_rollback(monkeypatch):
    def compute_gradient(original, source, task):
        gradient, is_emptied = original(source, task), source.center[1] and task.step_index > 40
        return dataclasses.replace(gradient, values=None) if is_emptied else gradient

    wrap_function(monkeypatch, QuadraticSource, "compute_gradient", compute_gradient)
    amendments = [(0.6, Amendment(1, "remove", TOPOLOGIES["flat"][1][3]))]
    simulator = run_simulator("flat", 100, amendments=amendments)
    assert_equal_weights(simulator, missing=[1], excluded=[3])
    assert get_final_header(simulator).progress.repeated_rounds == 100
