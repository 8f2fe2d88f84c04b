import numpy as np
import pytest

from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.testing.quadratic import create_topology
from gradmesh.testing.scenario import Scenario, Timing
from gradmesh.testing.simulator import Simulator
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.model_defaults import apply_model_defaults
from gradmesh.training.schedule import get_peak_learning_rate
from gradmesh.training.solver import create_solver
from tests.training.problems import QuadraticProblem, create_encoding


@pytest.mark.parametrize(
    ("kind", "learning_rate", "expected"),
    [("logistic", None, 0.1), ("mlp", None, 0.05), ("logistic", 0.3, 0.3)],
)
def test_default_learning_rate_depends_on_the_model(kind, learning_rate, expected):
    trainer = create_trainer(ModelConfig(kind=kind), create_encoding())
    config = apply_model_defaults(TrainingConfig(learning_rate=learning_rate), trainer)
    assert get_peak_learning_rate(config) == expected


def test_default_optimizer_passes_the_weight_test_on_a_chain_of_sites_with_delay():
    config, site_count = TrainingConfig(), 6
    dials = {index: [index, min(index + 1, site_count - 1)] for index in range(site_count)}
    sites, members = create_topology([2] * site_count, dials)
    problems = [QuadraticProblem(lambda _, row=row: row) for row in np.eye(len(members))]
    simulator = Simulator(
        Scenario(
            ProtocolSettings(rounds=config.rounds),
            sites,
            members,
            np.zeros(len(members), np.float32),
            lambda index: create_solver(problems[index], problems[index], config),
            timing=Timing(remote_latency_seconds=0.025),
        )
    )
    simulator.run()
    models = simulator.get_final_models()
    np.testing.assert_allclose([models[m.index] for m in members], 1 / len(members), rtol=0.02)
