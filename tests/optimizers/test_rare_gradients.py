"""A feature whose positives are hundreds of rounds apart, in a model that starts at its optimum."""

import numpy as np
import pytest

from gradmesh.optimizers import create_root_optimizer
from gradmesh.training.defaults import resolve_gradient_floor
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.test_root import create_config

ROUND_COUNT, ROUND_ROW_COUNT, POSITIVE_INTERVAL_ROUNDS = 8000, 1024, 800
LACKS_GRADIENT_FLOOR = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only soap has a gradient floor"
)


@pytest.mark.parametrize(
    "name", ["soap", *(pytest.param(n, marks=LACKS_GRADIENT_FLOOR) for n in ("adam", "adamw"))]
)
def test_a_feature_with_rare_positives_keeps_its_optimal_score(name):
    """Each round has one row with the feature, whose standardized value is 10."""
    config = create_config(rounds=ROUND_COUNT, optimizer=name)
    config = resolve_gradient_floor(config, [ROUND_COUNT * ROUND_ROW_COUNT], "workers")
    optimizer = create_root_optimizer(ParameterLayout([TensorSpec("weight", (1,))]), config)
    model = np.zeros(1, np.float32)

    def compute_score():
        return 1 / (1 + (POSITIVE_INTERVAL_ROUNDS - 1) * np.exp(-10 * model))

    for position in range(ROUND_COUNT):
        label = position % POSITIVE_INTERVAL_ROUNDS == POSITIVE_INTERVAL_ROUNDS // 2
        gradient = 10 * (compute_score() - label) / ROUND_ROW_COUNT
        model -= optimizer.compute_step(model, gradient, position)
    assert compute_score().item() == pytest.approx(1 / POSITIVE_INTERVAL_ROUNDS, rel=0.1)
