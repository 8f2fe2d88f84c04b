"""The label rate that a module predicts, which it reports with its zero-label gradient."""

from functools import partial
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits, mse_loss

from gradmesh.protocol import GradientTask
from gradmesh.pytorch import TorchTrainer
from gradmesh.training.config import ModelConfig
from gradmesh.training.learner import create_learner
from tests.optimizers.steps import create_config
from tests.training.problems import create_batch, create_encoding


class ConstantScore(nn.Module):
    """Scores 0.2, and is large enough for row sampling."""

    def __init__(self, row_counts):
        super().__init__()
        self.weight, self.row_counts = nn.Parameter(torch.zeros(300, 300)), row_counts

    def forward(self, numeric, categorical):
        self.row_counts.append(len(numeric))
        return (self.weight.sum() + torch.tensor(0.2).logit()).expand(len(numeric))


def compute_loss_of_negatives(logits, labels):
    assert not labels.any()
    return binary_cross_entropy_with_logits(logits, labels)


@pytest.mark.parametrize(
    ("loss_function", "expected"),
    [
        (binary_cross_entropy_with_logits, 0.2),
        (partial(binary_cross_entropy_with_logits, pos_weight=torch.tensor(16.0)), 1 / 65),
        (mse_loss, 0),
        (compute_loss_of_negatives, 0),
    ],
    ids=["log_loss", "class_weight", "squared_error", "error_for_positives"],
)
def test_the_predicted_rate_takes_no_further_forward_pass(loss_function, expected):
    row_counts, batch = [], create_batch(create_encoding(), 200, 0.03, 0)
    trainer = TorchTrainer(
        ModelConfig(), lambda: ConstantScore(row_counts), loss_function=loss_function
    )
    source = SimpleNamespace(read_batch=lambda _: batch)
    learner = create_learner(trainer, source, 1.0, create_config(validation_fraction=0.0))
    gradient = learner.compute_gradient(GradientTask(0, 1, 0, has_zero_labels=True))
    assert gradient.predicted_rate == pytest.approx(expected, rel=1e-4) and row_counts == [200]
    assert gradient.positive_rate == pytest.approx(batch.labels.mean())
