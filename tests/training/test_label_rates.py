"""The label rates that a learner reports with its zero-label gradient."""

from types import SimpleNamespace

import numpy as np
import pytest

from gradmesh.data.batch import Batch
from gradmesh.protocol import Gradient
from gradmesh.training.label_rates import LabelCounter, compute_predicted_rate


def create_batch(positive_count, positive_weight=None):
    labels = (np.arange(1000) < positive_count).astype(np.float32)
    weights = None if positive_weight is None else np.where(labels, positive_weight, 1.0)
    return Batch(np.zeros((1000, 1)), np.zeros((1000, 0)), labels, weights=weights)


def create_trainer(score, compute_losses):
    return SimpleNamespace(
        predict=lambda _, batch: np.full(len(batch.labels), score),
        compute_loss=lambda _, batch: compute_losses(batch.labels, score).mean(),
    )


@pytest.mark.parametrize(
    ("compute_losses", "expected"),
    [
        (lambda y, q: -y * np.log(q) - (1 - y) * np.log1p(-q), 0.2),
        (lambda y, q: -16 * y * np.log(q) - (1 - y) * np.log1p(-q), 1 / 65),
        (lambda y, q: -(0.9 * y + 0.05) * np.log(q) - (0.95 - 0.9 * y) * np.log1p(-q), 0),
        (lambda y, q: (y - q) ** 2, 0),
    ],
    ids=["log_loss", "class_weight", "smoothed_labels", "squared_error"],
)
def test_the_predicted_rate_is_that_at_which_the_score_is_optimal(compute_losses, expected):
    trainer = create_trainer(0.2, compute_losses)
    assert compute_predicted_rate(trainer, np.zeros(1), create_batch(3)) == pytest.approx(expected)


def test_the_label_rate_is_weighted_and_forgets_earlier_rows():
    batches = [create_batch(500, 0.01)] * 5 + [create_batch(100, 9.0)] * 5
    counter = LabelCounter(SimpleNamespace(read_batch=batches.__getitem__), None)
    rates = []
    for indexes in (range(5), range(5, 10)):
        for index in indexes:
            counter.read_batch(index)
        rates.append(counter.add_rates(Gradient(None, 0.0, 0), np.zeros(1)).positive_rate)
    assert rates == pytest.approx([1 / 101, 0.5], rel=0.01)
