"""A worker that multiplies its gradient counts for `influence.limit` workers at most."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.job import load_job
from gradmesh.protocol import InfluenceConfig
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from tests.protocol.cluster import create_settings, run_simulator


@pytest.mark.parametrize("scale", [10, 2])
def test_a_worker_that_scales_its_gradient_beyond_the_limit_is_clipped_and_named(scale):
    fault = {"kind": "gradient_scale", "workers": [4], "scale": scale}
    simulator = run_simulator(create_topology([20]), 100, [fault])
    model = simulator.get_final_models()[0]
    true_weight = model[4] / np.median(model)
    limit = InfluenceConfig().limit
    assert true_weight == pytest.approx(min(scale, limit), rel=0.15)
    assert simulator.audit().clipped_workers == (4,) * (scale > limit)


def test_a_loop_whose_one_heavy_row_is_clipped_is_named(tmp_path, monkeypatch):
    """One of 200 pushes has 83% of the gradients of worker 4, and 5% of those of worker 5."""
    (tmp_path / "job.toml").write_text(
        'model.kind = "external"\ntraining.rounds = 200\nsites = [{ name = "a", workers = 20 }]'
    )
    has_own_loader = load_job(tmp_path / "job.toml").create_protocol_settings().has_own_loader
    compute_gradient = QuadraticLearner.compute_gradient

    def compute_weighted_gradient(learner, task):
        gradient = compute_gradient(learner, task)
        scale = {(4, 50): 1000, (5, 50): 10}.get((learner.center.argmax(), task.position), 1)
        return dataclasses.replace(gradient, values=scale * gradient.values)

    monkeypatch.setattr(QuadraticLearner, "compute_gradient", compute_weighted_gradient)
    settings = replace(create_settings(200), has_own_loader=has_own_loader)
    audit = run_simulator(create_topology([20]), settings=settings).audit()
    assert audit.clipped_workers == (4,)
    # The push could also have had a corrupt row, and then the others have all of the shard.
    assert audit.applied_weights[4] > 0.85
