"""Measures a shard's present label rate, and the rate that the model predicts, for the clip."""

import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.buffers import copy_array
from gradmesh.data.batch import Batch, BatchSource
from gradmesh.protocol import Gradient
from gradmesh.training.built_in import BuiltInTrainer
from gradmesh.training.trainer import LossProvider, Trainer

# After a report, the earlier rows count only as far as the next one needs this many positives.
_RETAINED_POSITIVE_COUNT = 16
_LOSS_TOLERANCE = 0.05


class LabelCounter:
    """A `BatchSource` that counts the labels of the minibatches of another.

    Without `trainer`, a gradient keeps its own predicted rate.
    """

    def __init__(self, batch_source: BatchSource, trainer: Trainer | None) -> None:
        self._batch_source, self._trainer = batch_source, trainer
        self._batch: Batch | None = None
        # The rows, their weights, and the weights and squared weights of the positive ones.
        self._sums = np.zeros(4)

    def read_batch(self, step_index: int) -> Batch:
        self._batch = batch = self._batch_source.read_batch(step_index)
        if batch.weights is None:
            row_count, positive_count = len(batch.labels), int(np.count_nonzero(batch.labels))
            self._sums += row_count, row_count, positive_count, positive_count
        else:
            weights = batch.weights.astype(float)
            positives = weights[batch.labels > 0]
            self._sums += len(weights), weights.sum(), positives.sum(), positives @ positives
        return batch

    def add_rates(self, gradient: Gradient, parameters: FloatVector) -> Gradient:
        """The predicted rate is that of the latest minibatch."""
        row_count, weight, positive_weight, squared_weight = self._sums.tolist()
        if not (self._batch and len(self._batch.labels) and weight):
            return gradient
        if positive_weight**2 > _RETAINED_POSITIVE_COUNT * squared_weight:
            self._sums *= _RETAINED_POSITIVE_COUNT * squared_weight / positive_weight**2
        predicted_rate = gradient.predicted_rate
        if self._trainer is not None:
            # A ranking loss needs both labels.
            with suppress(Exception), np.errstate(all="ignore"):
                predicted_rate = compute_predicted_rate(self._trainer, parameters, self._batch)
        return replace(
            gradient,
            predicted_rate=predicted_rate,
            positive_rate=positive_weight / weight,
            counted_row_count=row_count,
        )


def compute_predicted_rate(trainer: Trainer, parameters: FloatVector, batch: Batch) -> float:
    if not isinstance(trainer, LossProvider):
        return 0.0
    if isinstance(trainer, BuiltInTrainer):
        return calibrate_scores(trainer.predict(parameters, batch), batch)
    # A custom model may write to its weights.
    scores = trainer.predict(model := copy_array(parameters), batch)
    return calibrate_scores(scores, batch, partial(trainer.compute_loss, model))


@np.errstate(all="ignore")
def calibrate_scores(
    scores: FloatVector, batch: Batch, compute_loss: Callable[[Batch], float] | None = None
) -> float:
    """Return the label rate for which the `scores` of `batch` are optimal.

    It is 0 unless `compute_loss` is the log loss, whose positive rows may have a class weight.
    """
    scores, class_weight = scores.astype(float), 1.0
    if compute_loss:
        weights = 1 if batch.weights is None else batch.weights
        negative_weight, class_weight = (
            compute_loss(replace(batch, labels=np.full_like(batch.labels, label)))
            / -np.mean(weights * np.log(probabilities))
            for label, probabilities in enumerate((1 - scores, scores))
        )
        if not abs(negative_weight - 1) < _LOSS_TOLERANCE:
            return 0.0
    score = np.average(scores, weights=batch.weights)
    rate = float(score / (score + class_weight * (1 - score)))
    return rate if math.isfinite(rate) and 0 <= rate <= 1 else 0.0
