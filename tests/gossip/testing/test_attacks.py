"""Each attack changes what honest workers compute if the defence is off."""

import typing

import numpy as np
import pytest

from gradmesh.gossip.steps import StepTask
from gradmesh.gossip.testing.attacks.directions import DirectionSelector
from gradmesh.gossip.testing.attacks.gradients import GradientOracle
from gradmesh.gossip.testing.quadratic import QuadraticSolver, create_topology, create_weight_test
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.kernels.vectors import summarize_vector
from gradmesh.protocol import GenerationConfig, InfluenceConfig, ProtocolSettings
from gradmesh.simulation import faults

WORKER_COUNT = 5
ATTACK_TYPES = [
    fault_type
    for fault_type in typing.get_args(faults.Fault)
    if issubclass(fault_type, faults.Attack)
    and fault_type not in (faults.FalseAccusation, faults.FalseResponse)
]


def compute_undefended_model(attack):
    settings = ProtocolSettings(
        rounds=60,
        generations=GenerationConfig(audit_rounds=10),
        influence=InfluenceConfig(enabled=False),
    )
    scenario = create_weight_test(
        settings,
        create_topology([WORKER_COUNT]),
        faults=faults.FaultPlan(faults=(attack,)),
        create_flipped_solver=lambda index: QuadraticSolver(-np.eye(WORKER_COUNT)[index], 0.05),
    )
    simulator = Simulator(scenario)
    while simulator.progress < 0.9:
        simulator.step()
    return simulator.workers[0].core.published.model


@pytest.mark.parametrize("attack_type", ATTACK_TYPES, ids=lambda attack_type: attack_type.__name__)
def test_attack_moves_an_undefended_model(attack_type):
    expected = compute_undefended_model(faults.GradientScale(workers=(3,), scale=1))
    model = compute_undefended_model(attack_type(workers=(3,), start=0.1, scale=3))
    assert np.abs(model - expected).max() > 1e-3


def test_null_space_direction_has_unit_norm_and_no_projection():
    size = 1000
    selector = DirectionSelector(0, GradientOracle([], None), seed=0, size=size)
    task = StepTask(np.zeros(size), np.zeros(size), 0, 0)
    summary = summarize_vector(
        selector.select_direction(faults.GradientBias(in_null_space=True), task)
    )
    assert summary.squared_norm == pytest.approx(1)
    assert np.abs(summary.projection).max() < 1e-12
