import numpy as np
import pytest

from gradmesh.optimizers import create_root_optimizer
from gradmesh.training.config import TrainingConfig
from gradmesh.training.defaults import resolve_tree_defaults
from gradmesh.training.layout import ParameterLayout, TensorSpec

SHAPES = [(), (0, 4), (5,), (1, 7), (130, 3), (4, 2, 3), (9000, 2)]
LAYOUT = ParameterLayout(TensorSpec(f"tensor{index}", shape) for index, shape in enumerate(SHAPES))


def create_config(**settings):
    return resolve_tree_defaults(TrainingConfig(**settings), settings)


@pytest.mark.parametrize("name", ["sgd", "momentum", "adam", "adamw", "soap"])
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_optimizer_minimizes_a_quadratic_on_any_layout(name, dtype):
    optimizer = create_root_optimizer(LAYOUT, create_config(optimizer=name, rounds=200))
    expected = np.random.default_rng(0).uniform(-0.5, 0.5, LAYOUT.parameter_count).astype(dtype)
    model = np.zeros_like(expected)
    for position in range(200):
        model.flags.writeable = False
        model = model - optimizer.compute_step(model, model - expected, position)
    assert model.dtype == dtype
    np.testing.assert_allclose(model, expected, atol=0.01)
