"""The gradient floor does not stall parameters whose gradients are far smaller than one row's."""

import numpy as np
import pytest

from gradmesh.optimizers import Optimizer
from gradmesh.training.defaults import resolve_gradient_floor
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.steps import create_config, run_steps

BATCH_SIZE, ROUNDS = 2048, 2000


def train_tensor(initial_values, compute_gradient):
    config = resolve_gradient_floor(create_config(rounds=ROUNDS), [10**6] * 2, "workers")
    layout = ParameterLayout([TensorSpec("tensor", initial_values.shape)])
    optimizer = Optimizer(layout, config, initial_values.ravel())
    model = run_steps(optimizer, range(ROUNDS), compute_gradient)[-1]
    return model.reshape(initial_values.shape)


def draw_residuals(generator, logits, true_logits):
    labels = true_logits - 4 > generator.logistic(size=BATCH_SIZE)
    return (1 / (1 + np.exp(4 - logits)) - labels) / BATCH_SIZE


def test_weight_of_a_small_unstandardized_input_converges():
    generator = np.random.default_rng(0)

    def compute_gradient(model, position):
        inputs = generator.normal(0, 0.02, (BATCH_SIZE, 1))
        return draw_residuals(generator, inputs @ model, 25 * inputs[:, 0]) @ inputs

    assert train_tensor(np.zeros(1), compute_gradient)[0] == pytest.approx(25, rel=0.1)


def test_small_factors_learn_an_interaction():
    generator = np.random.default_rng(0)
    signs = generator.choice([-1, 1], 400)

    def compute_gradient(model, position):
        factors, (left, right) = (
            model.reshape(400, 4),
            generator.integers(400, size=(2, BATCH_SIZE)),
        )
        logits = (factors[left] * factors[right]).sum(axis=1)
        residuals = draw_residuals(generator, logits, signs[left] * signs[right])[:, None]
        gradient = 3e-5 * factors
        np.add.at(gradient, left, residuals * factors[right])
        np.add.at(gradient, right, residuals * factors[left])
        return gradient.ravel()

    factors = train_tensor(generator.normal(0, 0.01, (400, 4)), compute_gradient)
    assert (factors @ factors.T * np.outer(signs, signs)).mean() > 0.5
