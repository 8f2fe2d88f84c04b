"""Workers that are late for a calibration round must not change the radius of the clip."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.kernels.shares import FIXED_POINT_SCALE
from gradmesh.protocol.defense.calibration import compute_calibration, encode_calibration
from gradmesh.protocol.defense.medians import WorkerMedians
from gradmesh.protocol.exchange.totals import Total
from gradmesh.protocol.exchange.versions import Calibration, create_initial_version
from gradmesh.simulation.weight_test import QuadraticSource, create_topology
from tests.protocol.cluster import create_settings, create_simulator, find_leader, run_to_position

WORKER_COUNT = 20


def test_late_workers_do_not_raise_the_weight_of_an_attacker(monkeypatch):
    compute_gradient = QuadraticSource.compute_gradient

    def ignore_labels(source, task):
        """The zero-label gradients then cancel, so the sampling error dominates their mean."""
        return compute_gradient(source, dataclasses.replace(task, has_zero_labels=False))

    def run_and_get_weight(position):
        run_to_position(simulator, position)
        version = simulator.workers[find_leader(simulator)].core.relay.version
        return version.state.model[0] * WORKER_COUNT

    monkeypatch.setattr(QuadraticSource, "compute_gradient", ignore_labels)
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
    [(0, 5, 0.5, 0.5), (5, 0, 0.5, 0.5), (5, 5, 0.5, 0), (5, 5, 20, 20), (11, 0, 0.5, None)],
    ids=["complete", "equal_workers", "sampling_error", "large_change", "minority"],
)
def test_a_calibration_follows_a_change_that_exceeds_its_sampling_error(
    late_count, deviation, change, expected_change
):
    """`deviation` is the distance of a typical worker's zero-label gradient from the mean."""
    model, previous, gradient = np.zeros(2), np.array([4.0, 0]), np.array([4.0, change])
    calibration = Calibration(encode_calibration(previous, model, []), b"")
    version = dataclasses.replace(create_initial_version(model), calibration=calibration)
    totals = [
        Total(0, 0, 0, 1.0, 0, 0.0, is_calibration=index >= late_count)
        for index in range(WORKER_COUNT)
    ]
    energy = (gradient @ gradient + deviation**2) * FIXED_POINT_SCALE**2
    mean, medians = gradient * (1 - late_count / WORKER_COUNT), WorkerMedians((energy,), 1, 0, 0)

    result = compute_calibration(mean, totals, medians, version, create_settings(200))

    if expected_change is None:
        assert result is None
    else:
        np.testing.assert_allclose(result, [4, expected_change], atol=0.05)
