"""A worker that multiplies its gradient gains no weight, or the audit names it."""

import numpy as np
import pytest

from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import run_simulator

WITHIN_CLIP_RADIUS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the clip names only gradients beyond its radius"
)


@pytest.mark.parametrize("scale", [10, pytest.param(2, marks=WITHIN_CLIP_RADIUS)])
def test_a_worker_that_gains_weight_by_scaling_its_gradient_is_named(scale):
    fault = {"kind": "gradient_scale", "workers": [4], "scale": scale}
    simulator = run_simulator(create_topology([20]), 100, [fault])
    model = simulator.get_final_models()[0]
    true_weight = model[4] / np.median(model)
    assert 4 in simulator.audit().clipped_workers or true_weight == pytest.approx(1, abs=0.02)
