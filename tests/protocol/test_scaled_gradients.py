"""A worker that multiplies its gradient counts for `influence.limit` workers at most."""

import numpy as np
import pytest

from gradmesh.protocol import InfluenceConfig
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import run_simulator


@pytest.mark.parametrize("scale", [10, 2])
def test_a_worker_that_scales_its_gradient_beyond_the_limit_is_clipped_and_named(scale):
    fault = {"kind": "gradient_scale", "workers": [4], "scale": scale}
    simulator = run_simulator(create_topology([20]), 100, [fault])
    model = simulator.get_final_models()[0]
    true_weight = model[4] / np.median(model)
    limit = InfluenceConfig().limit
    assert true_weight == pytest.approx(min(scale, limit), rel=0.15)
    assert simulator.audit().clipped_workers == (4,) * (scale > limit)
