import numpy as np
import pytest

from gradmesh.protocol import Membership, ProtocolSettings
from gradmesh.provisioning.topology import create_topology
from gradmesh.simulation.scenario import Timing, decode_amendment
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.model_defaults import apply_model_defaults
from gradmesh.training.schedule import get_peak_learning_rate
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
    check_weights(TrainingConfig(), *create_chain([2] * 6), latency_seconds=0.025)


@pytest.mark.parametrize(("site_count", "is_remote"), [(4, True), (6, False), (10, True)])
def test_a_chain_has_equal_weights_after_the_rounds_that_preflight_requires(site_count, is_remote):
    sites, members = create_chain([1] * site_count)
    membership = Membership(sites, members, decode_amendment)
    report = analyze_schedule(ProtocolSettings(rounds=1), membership, is_remote=is_remote)
    config = TrainingConfig(rounds=report.required_rounds)
    check_weights(config, sites, members, latency_seconds=0.025 if is_remote else 0.0003)


def create_chain(sizes):
    dials = {index: [index, min(index + 1, len(sizes) - 1)] for index in range(len(sizes))}
    return create_topology(sizes, dials)


def check_weights(config, sites, members, latency_seconds):
    problems = [QuadraticProblem(lambda _, row=row: row) for row in np.eye(len(members))]
    simulator = Simulator(
        Scenario(
            ProtocolSettings(rounds=config.rounds),
            sites,
            members,
            np.zeros(len(members), np.float32),
            lambda index: create_solver(problems[index], problems[index], config),
            timing=Timing(remote_latency_seconds=latency_seconds),
        )
    )
    simulator.run()
    models = simulator.get_final_models()
    np.testing.assert_allclose([models[m.index] for m in members], 1 / len(members), rtol=0.02)
