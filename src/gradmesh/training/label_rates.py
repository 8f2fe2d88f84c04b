"""Measures a shard's present label rate, and the rate that the model predicts, for the clip."""

import math
from contextlib import suppress
from dataclasses import replace

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch, BatchSource
from gradmesh.protocol import Gradient
from gradmesh.training.built_in import BuiltInTrainer
from gradmesh.training.trainer import LossProvider, Trainer

# After a report, the earlier rows count only as far as the next one needs this many positives.
_RETAINED_POSITIVE_COUNT = 16
_LOSS_TOLERANCE = 0.05


class LabelCounter:
    """A `BatchSource` that counts the labels of the minibatches of another."""

    def __init__(self, batch_source: BatchSource, trainer: Trainer) -> None:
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
        predicted_rate = 0.0
        # A ranking loss needs both labels.
        with suppress(Exception):
            predicted_rate = compute_predicted_rate(self._trainer, parameters, self._batch)
        return replace(
            gradient,
            predicted_rate=predicted_rate,
            positive_rate=positive_weight / weight,
            counted_row_count=row_count,
        )


@np.errstate(all="ignore")
def compute_predicted_rate(trainer: Trainer, parameters: FloatVector, batch: Batch) -> float:
    """Return 0 unless the loss is the log loss, whose positive rows may have a class weight."""
    if not isinstance(trainer, LossProvider):
        return 0.0
    if isinstance(trainer, BuiltInTrainer):
        scores, class_weight = trainer.predict(parameters, batch), 1.0
    else:
        # A PyTorch module may write to its weights in any mode, as Embedding's max_norm does.
        scores = trainer.predict(model := parameters.copy(), batch).astype(float)
        weights = 1 if batch.weights is None else batch.weights
        negative_weight, class_weight = (
            trainer.compute_loss(model, replace(batch, labels=np.full_like(batch.labels, label)))
            / -np.mean(weights * np.log(probabilities))
            for label, probabilities in enumerate((1 - scores, scores))
        )
        if not abs(negative_weight - 1) < _LOSS_TOLERANCE:
            return 0.0
    score = np.average(scores, weights=batch.weights)
    rate = float(score / (score + class_weight * (1 - score)))
    return rate if math.isfinite(rate) and 0 <= rate <= 1 else 0.0
