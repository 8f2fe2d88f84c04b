"""A feature whose positives are hundreds of rounds apart, in a model that starts at its optimum."""

import numpy as np
import pytest

from gradmesh.optimizers import Optimizer
from gradmesh.optimizers.schedule import compute_learning_rate
from gradmesh.protocol import Step
from gradmesh.training.defaults import resolve_gradient_floor
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.steps import create_config

ROUND_COUNT, ROUND_ROW_COUNT, POSITIVE_INTERVAL_ROUNDS = 8000, 1024, 800


def create_optimizer(name):
    config = create_config(rounds=ROUND_COUNT, optimizer=name)
    config = resolve_gradient_floor(config, [ROUND_COUNT * ROUND_ROW_COUNT], "workers")
    layout = ParameterLayout([TensorSpec("weight", (1,))])
    return config, Optimizer(layout, config, np.zeros(1, np.float32))


def train_feature(model, apply_step):
    """Return its final score. Each round has one row with it, whose standardized value is 10."""

    def compute_score():
        return 1 / (1 + (POSITIVE_INTERVAL_ROUNDS - 1) * np.exp(-10 * model))

    for position in range(ROUND_COUNT):
        label = position % POSITIVE_INTERVAL_ROUNDS == POSITIVE_INTERVAL_ROUNDS // 2
        apply_step(Step(10 * (compute_score() - label) / ROUND_ROW_COUNT, position, 0))
    return compute_score().item()


def test_a_feature_with_rare_positives_keeps_its_optimal_score():
    _, optimizer = create_optimizer("soap")
    score = train_feature(optimizer.get_parameters(), optimizer.apply_step)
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

    def apply_reference_step(step):
        parameter.grad = torch.from_numpy(step.gradient)
        reference.param_groups[0]["lr"] = compute_learning_rate(config, step.position)
        reference.step()

    expected_score = train_feature(parameter.numpy(), apply_reference_step)
    assert expected_score < 0.9 / POSITIVE_INTERVAL_ROUNDS
    score = train_feature(optimizer.get_parameters(), optimizer.apply_step)
    assert score == pytest.approx(expected_score, rel=1e-3)
