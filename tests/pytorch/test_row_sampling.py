"""The backward pass of a large module skips rows with small residuals."""

from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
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


def create_clipped_layer():
    layer = nn.Linear(256, 256)
    layer.weight.register_hook(lambda gradient: gradient.clamp(-1e-3, 1e-3))
    return layer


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


class KeyedNetwork(nn.Module):
    """`whole_row_count` counts the rows of all passes that reach the last layer."""

    def __init__(self, encoding, has_late_table):
        super().__init__()
        self.table, self.offsets = (nn.Embedding(encoding.bucket_count, size) for size in (4, 1))
        input_size = encoding.numeric_count + 4 * encoding.categorical_count
        self.first, self.last = nn.Linear(input_size, 300), nn.Linear(300, 1)
        self.middle = nn.Sequential(nn.ReLU(), nn.Linear(300, 300), nn.ReLU())
        self.has_late_table, self.whole_row_count = has_late_table, 0

    def forward(self, numeric, categorical):
        inputs = torch.cat([numeric, self.table(categorical).flatten(1)], 1)
        logits = 20 * self.last(self.middle(self.first(inputs))) - 5
        self.whole_row_count += len(logits)
        return logits + self.offsets(categorical[:, 0]) if self.has_late_table else logits


def create_keyed_learner(has_late_table=False, convert_module=lambda module: module, **settings):
    """A gradient of 8 minibatches has eight times the rows of the pilot."""
    encoding, modules = create_encoding(), []
    batches = [create_batch(encoding, 512, 0.03, seed) for seed in range(8)]

    def create_module():
        modules.append(KeyedNetwork(encoding, has_late_table))
        return convert_module(modules[-1])

    source = SimpleNamespace(read_batch=lambda index: batches[index % 8])
    trainer = TorchTrainer(ModelConfig(), create_module)
    return trainer.create_learner(source, 1.0, create_config(**settings)), modules[-1]


@pytest.mark.parametrize(("has_late_table", "max_pass_count"), [(False, 0.8), (True, 1.5)])
def test_estimated_residuals_leave_the_gradient_and_the_loss_unbiased(
    has_late_table, max_pass_count
):
    exact_learner, _ = create_keyed_learner(has_late_table, sampling_variance=0)
    exact = exact_learner.compute_gradient(GradientTask(0, 8, 0))
    learner, module = create_keyed_learner(has_late_table)
    gradients = [learner.compute_gradient(GradientTask(8 * index, 8, 0)) for index in range(36)]
    assert module.whole_row_count < max_pass_count * 36 * 8 * 512
    assert [gradient.loss for gradient in gradients] == pytest.approx([exact.loss] * 36, rel=0.01)
    errors = np.array([gradient.values for gradient in gradients]) - exact.values
    assert np.linalg.norm(errors.mean(0)) < 0.35 * np.linalg.norm(errors, axis=1).mean()
    repeated = learner.compute_gradient(GradientTask(0, 8, 0))
    np.testing.assert_array_equal(repeated.values, gradients[0].values)


def test_a_sampled_gradient_at_its_time_limit_is_that_of_its_minibatches():
    task = GradientTask(0, 8, 0, max_seconds=0.0)
    actual, expected = (
        create_keyed_learner(sampling_variance=variance)[0].compute_gradient(task)
        for variance in (1e-6, 0)
    )
    assert actual.next_step_index == expected.next_step_index == 1
    assert actual.loss == pytest.approx(expected.loss)
    assert np.linalg.norm(actual.values - expected.values) < 1e-2 * np.linalg.norm(expected.values)


def test_a_late_sampled_gradient_has_the_minibatches_of_one_whole_pass():
    learner, _ = create_keyed_learner()
    gradient = learner.compute_gradient(GradientTask(0, 32, 0, max_seconds=0.0))
    count = gradient.next_step_index
    assert 1 < count < 32
    expected = create_keyed_learner(sampling_variance=0)[0].compute_gradient(
        GradientTask(0, count, 0)
    )
    assert gradient.loss == pytest.approx(expected.loss, 0.1)


def test_no_pass_follows_that_in_which_the_time_limit_ends(monkeypatch):
    learner, row_counts = create_learner()
    clock = SimpleNamespace(monotonic=lambda: np.count_nonzero(row_counts))
    monkeypatch.setattr("gradmesh.training.time_limit.time", clock)
    gradient = learner.compute_gradient(GradientTask(0, 64, 0, max_seconds=2))
    assert np.count_nonzero(row_counts) == 2 and 200 < max(row_counts) <= 300
    assert 2 < gradient.next_step_index < 64


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize(
    "convert_module", [torch.jit.script, partial(torch.compile, backend="eager")]
)
def test_a_compiled_module_has_a_similar_sampled_gradient(convert_module):
    actual, expected = (
        create_keyed_learner(**options)[0].compute_gradient(GradientTask(0, 8, 0)).values
        for options in ({"convert_module": convert_module}, {"sampling_variance": 0})
    )
    assert 0 < np.linalg.norm(actual - expected) < 0.2 * np.linalg.norm(expected)


@pytest.mark.parametrize(
    "options",
    [
        {"create_layer": lambda: nn.Dropout(0.1)},
        {"create_layer": lambda: nn.BatchNorm1d(256)},
        {"create_layer": CenterRows},
        {"create_layer": create_clipped_layer},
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
