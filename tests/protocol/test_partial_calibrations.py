"""Workers that are late for a calibration must not change the radius of the clip."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Vector
from gradmesh.protocol.reduce.blocks import decode_mean, encode_vector
from gradmesh.protocol.reduce.calibration import merge_calibrations, remove_sampling_error
from gradmesh.protocol.wire.medians import WorkerMedians
from gradmesh.protocol.wire.vectors import Calibration
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from tests.protocol.cluster import create_settings, create_simulator, find_leader, run_to_position
from tests.protocol.parents import CONTEXT, change_settings, create_context, list_inputs

WORKER_COUNT = 20


def test_late_workers_do_not_raise_the_weight_of_an_attacker(monkeypatch):
    compute_gradient = QuadraticLearner.compute_gradient

    def ignore_labels(source, task):
        """The zero-label gradients then cancel, so the sampling error dominates their mean."""
        return compute_gradient(source, dataclasses.replace(task, has_zero_labels=False))

    def run_and_get_weight(position):
        run_to_position(simulator, position)
        return simulator.workers[find_leader(simulator)].learner.get_parameters()[0] * WORKER_COUNT

    monkeypatch.setattr(QuadraticLearner, "compute_gradient", ignore_labels)
    sites, members = create_topology([WORKER_COUNT])
    simulator = create_simulator(
        (sites, [replace(member, gradient_scale=10.0) for member in members]),
        settings=replace(create_settings(200), positive_rate=0.5),
        faults=[{"kind": "gradient_scale", "workers": [0], "scale": 10, "start": 0.1}],
    )
    expected = run_and_get_weight(120)
    simulator._get_latency = lambda *indexes: 0.02 if {0, 4, 10, 15} & set(indexes) else 0.0005
    run_to_position(simulator, 130)
    del simulator._get_latency
    assert run_and_get_weight(159) == pytest.approx(expected, rel=0.005)


@pytest.mark.parametrize(
    ("late_count", "deviation", "change", "expected_change"),
    [(0, 5, 0.5, 0.5), (5, 0, 0.5, 0.5), (5, 5, 0.5, 0), (5, 5, 20, 20)],
    ids=["complete", "equal_workers", "sampling_error", "large_change"],
)
def test_a_calibration_follows_a_change_that_exceeds_its_sampling_error(
    late_count, deviation, change, expected_change
):
    """`deviation` is the distance of a typical worker's zero-label gradient from the mean."""
    previous, gradient = np.array([4.0, 0]), np.array([4.0, change])
    calibration = Calibration(WORKER_COUNT, encode_vector(previous, 16).share, 0, b"", None)
    context = create_context(
        CONTEXT.roster.membership, CONTEXT.settings, 2, calibration=calibration
    )
    medians = WorkerMedians((gradient @ gradient + deviation**2,), 1, 0, 0)
    partial = Calibration(
        WORKER_COUNT - late_count, encode_vector(gradient, 16).share, 0, b"", medians
    )

    result = remove_sampling_error(partial, WORKER_COUNT, context)

    np.testing.assert_allclose(
        decode_mean(Vector(result.share), 1, 2, float), [4, expected_change], atol=0.05
    )


@pytest.mark.parametrize("attached_count", [9, 10])
def test_a_calibration_needs_half_of_the_weight_but_no_particular_round(attached_count):
    due = change_settings(CONTEXT, positive_rate=0.1)
    later = create_context(CONTEXT.roster.membership, due.settings, calibration_position=0)
    pushes = list_inputs(range(attached_count), 0, context=due)
    pushes += list_inputs(range(attached_count, WORKER_COUNT), 0, context=later)
    assert bool(merge_calibrations(pushes, later)) == (attached_count == 10)
