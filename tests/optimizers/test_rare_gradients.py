"""A feature whose positives are hundreds of rounds apart, in a model that starts at its optimum."""

import numpy as np
import pytest

from gradmesh.optimizers import create_root_optimizer
from gradmesh.optimizers.schedule import compute_learning_rate
from gradmesh.training.defaults import resolve_gradient_floor
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.test_root import create_config

ROUND_COUNT, ROUND_ROW_COUNT, POSITIVE_INTERVAL_ROUNDS = 8000, 1024, 800


def create_optimizer(name):
    config = create_config(rounds=ROUND_COUNT, optimizer=name)
    config = resolve_gradient_floor(config, [ROUND_COUNT * ROUND_ROW_COUNT], "workers")
    return config, create_root_optimizer(ParameterLayout([TensorSpec("weight", (1,))]), config)


def train_feature(compute_step):
    """Return its final score. Each round has one row with it, whose standardized value is 10."""
    model = np.zeros(1, np.float32)

    def compute_score():
        return 1 / (1 + (POSITIVE_INTERVAL_ROUNDS - 1) * np.exp(-10 * model))

    for position in range(ROUND_COUNT):
        label = position % POSITIVE_INTERVAL_ROUNDS == POSITIVE_INTERVAL_ROUNDS // 2
        model -= compute_step(model, 10 * (compute_score() - label) / ROUND_ROW_COUNT, position)
    return compute_score().item()


def test_a_feature_with_rare_positives_keeps_its_optimal_score():
    score = train_feature(create_optimizer("soap")[1].compute_step)
    assert score == pytest.approx(1 / POSITIVE_INTERVAL_ROUNDS, rel=0.1)


@pytest.mark.parametrize(("name", "class_name"), [("adam", "Adam"), ("adamw", "AdamW")])
def test_adam_underweights_rare_positives_exactly_as_pytorch_does(name, class_name):
    torch = pytest.importorskip("torch")
    (config, optimizer), parameter = create_optimizer(name), torch.zeros(1)
    reference = getattr(torch.optim, class_name)(
        [parameter],
        betas=(config.momentum, config.beta2),
        eps=config.epsilon,
        weight_decay=config.weight_decay * (name == "adamw"),
    )

    def compute_reference_step(model, gradient, position):
        parameter.copy_(torch.from_numpy(model))
        parameter.grad = torch.from_numpy(gradient)
        reference.param_groups[0]["lr"] = compute_learning_rate(config, position)
        reference.step()
        return model - parameter.numpy()

    expected_score = train_feature(compute_reference_step)
    assert expected_score < 0.9 / POSITIVE_INTERVAL_ROUNDS
    assert train_feature(optimizer.compute_step) == pytest.approx(expected_score, rel=1e-3)
