"""Every state that a leader exports fits in a message."""

import dataclasses

import numpy as np
import pytest

from gradmesh.errors import InputError
from gradmesh.optimizers import create_root_optimizer
from gradmesh.optimizers.moments import StepSettings
from gradmesh.optimizers.soap import CompactSoap
from gradmesh.protocol.messages import compute_max_message_bytes, compute_max_state_bytes
from gradmesh.simulation.simulator import Simulator
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.test_root import create_config, create_zeros, draw_gradient, run_steps
from tests.protocol.cluster import create_simulator


@pytest.mark.parametrize(
    "shapes",
    [[(32768, 4)], [(200_000, 2)], [(3, 200_000), (200, 200)], [(128, 2)] * 1500, [(129, 26)] * 9],
    ids=["small", "tall", "wide", "many", "near_the_aspect_limit"],
)
def test_default_optimizer_hands_over_its_state_for_narrow_matrices(shapes):
    layout = ParameterLayout(TensorSpec(str(index), shape) for index, shape in enumerate(shapes))
    leader, successor = (create_root_optimizer(layout, create_config()) for _ in range(2))
    run_steps(leader, create_zeros(layout), [0], draw_gradient)
    state, size = leader.export_state(), layout.parameter_count
    # A defended job adds one float32 vector.
    assert len(state) + 4 * size < compute_max_state_bytes(size) < compute_max_message_bytes(size)
    successor.load_state(state)
    assert successor.matches_state(state)


@pytest.mark.parametrize("shape", [(128, 4), (4, 128)])
def test_one_sided_rotation_minimizes_a_quadratic(shape):
    expected = np.random.default_rng(0).standard_normal(shape, np.float32)
    rule, model = CompactSoap(shape, 0.0), np.zeros_like(expected)
    for count in range(1, 200):
        settings = StepSettings(count, count, 0.3 * (1 - count / 200), 0.0, 0.9, 1e-7, (0, 0))
        model -= rule.compute_step(model - expected, settings)
    assert sum(array.size for array in rule.arrays) < 3 * model.size
    np.testing.assert_allclose(model, expected, atol=0.01)


def test_state_above_the_limit_is_refused_with_its_size():
    scenario = create_simulator("flat", 200).scenario

    def create_learner(index):
        source, optimizer = scenario.create_learner(index)
        optimizer.export_state = lambda: bytes(2**27)
        return source, optimizer

    simulator = Simulator(dataclasses.replace(scenario, create_learner=create_learner))
    with pytest.raises(InputError, match=r"the optimizer's state has 1342\d+ bytes"):
        simulator.run_until_finished()
    assert not any(worker.get_position() for worker in simulator.workers.values())
