"""With the defence, a slow worker's gradient average does not delay its gradients."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.simulation.weight_test import QuadraticSource, create_topology
from tests.protocol.cluster import create_settings
from tests.protocol.test_rollback import get_model, run_job

WORKER_COUNT, ROUND_COUNT = 20, 50


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its average spans more rounds")
@pytest.mark.parametrize("local_steps", [2, 32])
def test_a_slow_worker_trains_its_private_parameter_like_the_others(monkeypatch, local_steps):
    compute_gradient = QuadraticSource.compute_gradient

    def compute_private_gradient(source, task):
        values = (WORKER_COUNT * task.model - 1) * source.center
        return dataclasses.replace(compute_gradient(source, task), values=values)

    monkeypatch.setattr(QuadraticSource, "compute_gradient", compute_private_gradient)
    simulator = run_job(
        [{"kind": "slow", "workers": [7], "speed": 0.33}],
        ROUND_COUNT,
        topology=create_topology([WORKER_COUNT]),
        settings=replace(create_settings(ROUND_COUNT, 64), local_steps=local_steps),
    )
    np.testing.assert_allclose(get_model(simulator), get_model(simulator)[0], rtol=0.02)
