"""The backward pass of a large module skips rows with small residuals."""

from types import SimpleNamespace

import numpy as np
import pytest
from torch import nn

from gradmesh.protocol import GradientTask
from gradmesh.pytorch import TorchTrainer
from gradmesh.training.config import ModelConfig
from gradmesh.training.row_sampling import compute_keep_probabilities, draw_rows
from tests.optimizers.steps import create_config
from tests.training.problems import create_batch, create_encoding


class CenterRows(nn.Module):
    def forward(self, inputs):
        return inputs - inputs.mean(0)


class Network(nn.Module):
    def __init__(self, layer, width, row_counts):
        super().__init__()
        sizes = [(3, width), (width, width), (width, 1)]
        first, second, last = (nn.Linear(*pair) for pair in sizes)
        self.layers, self.row_counts = nn.Sequential(first, layer, second, last), row_counts

    def forward(self, numeric, categorical):
        logits = 3 * self.layers(numeric) - 4
        self.row_counts.append(len(logits) * logits.requires_grad)
        return logits


def create_learner(create_layer=nn.Tanh, width=256, positive_rate=0.03, **settings):
    """Each gradient has the same two minibatches, whose sizes differ."""
    row_counts, encoding = [], create_encoding()
    batches = [create_batch(encoding, size, positive_rate, size) for size in (300, 200)]
    trainer = TorchTrainer(ModelConfig(l2=0.01), lambda: Network(create_layer(), width, row_counts))
    source = SimpleNamespace(read_batch=lambda index: batches[index % 2])
    return trainer.create_learner(source, 1.0, create_config(**settings)), row_counts


def test_the_sampled_gradient_is_unbiased_and_the_loss_exact():
    exact = create_learner(sampling_variance=0)[0].compute_gradient(GradientTask(0, 2, 0))
    learner, row_counts = create_learner()
    gradients = [learner.compute_gradient(GradientTask(2 * index, 2, 0)) for index in range(100)]
    assert 0 < sum(row_counts) < 100 * 500 / 3
    assert gradients[0].loss == pytest.approx(exact.loss)
    errors = np.array([gradient.values for gradient in gradients]) - exact.values
    assert np.linalg.norm(errors.mean(0)) < 0.25 * np.linalg.norm(errors, axis=1).mean()
    repeated = learner.compute_gradient(GradientTask(0, 2, 0))
    np.testing.assert_array_equal(repeated.values, gradients[0].values)


@pytest.mark.parametrize(
    "options",
    [
        {"create_layer": lambda: nn.Dropout(0.1)},
        {"create_layer": lambda: nn.BatchNorm1d(256)},
        {"create_layer": CenterRows},
        {"width": 32},
        {"positive_rate": 0.3},
        {"optimizer": "adam"},
    ],
)
def test_other_jobs_have_the_exact_gradient(options):
    learners = (create_learner(**options, **more)[0] for more in ({}, {"sampling_variance": 0}))
    actual, expected = (learner.compute_gradient(GradientTask(0, 2, 0)) for learner in learners)
    np.testing.assert_array_equal(actual.values, expected.values)


@pytest.mark.parametrize("added_variance", [0.01, 0.1, 0.9])
def test_the_probabilities_have_the_added_variance(added_variance):
    generator = np.random.default_rng(0)
    residuals = generator.standard_normal(50) ** 3
    probabilities = compute_keep_probabilities(residuals, added_variance)
    variance = residuals**2 @ (1 / probabilities - 1)
    assert variance == pytest.approx(added_variance * residuals @ residuals)
    draws = np.concatenate([draw_rows(probabilities, generator) for _ in range(4000)])
    np.testing.assert_allclose(np.bincount(draws, minlength=50) / 4000, probabilities, atol=0.03)


@pytest.mark.parametrize("value", [0, np.nan, np.inf])
def test_degenerate_residuals_keep_every_row(value):
    assert (compute_keep_probabilities(np.array([0, value]), 0.1) == 1).all()
