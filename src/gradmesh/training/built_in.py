"""What the built-in models share: one table of keys, which is sparse if it is large."""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from copy import copy
from typing import Self

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.kernels.steps import add_to_table
from gradmesh.optimizers.tables import MIN_SPARSE_ROW_COUNT
from gradmesh.optimizers.vector_layout import select_dense_layout
from gradmesh.protocol import TableRows
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.objective import L2Penalty, compute_log_loss, compute_probabilities

Tensors = Mapping[str, FloatVector]


class BuiltInTrainer(ABC):
    """The part of a `Trainer` that follows from a forward and a backward pass."""

    table_names: tuple[str]

    def __init__(self, tensors: Sequence[TensorSpec], l2: float) -> None:
        [self._table] = (tensor for tensor in tensors if tensor.name in self.table_names)
        is_sparse = self._table.shape[0] >= MIN_SPARSE_ROW_COUNT
        self.layout = ParameterLayout(tensors, self.table_names if is_sparse else ())
        self.penalty = L2Penalty(self.layout, l2)

    def scale_penalty(self, factor: float) -> Self:
        """Return a trainer whose penalty is `factor` times this one's."""
        if factor == 1:
            return self
        trainer = copy(self)
        trainer.penalty = L2Penalty(self.layout, factor * self.penalty.l2)
        return trainer

    def compute_gradient(self, parameters: FloatVector, batch: Batch) -> tuple[float, FloatVector]:
        penalty, gradient = self.penalty.compute_gradient(parameters)
        tensors, gradients = map(self.layout.split_vector, (parameters, gradient))
        loss, deltas = self._backpropagate(tensors, batch, gradients)
        add_to_table(gradients[self._table.name], batch.categorical, deltas)
        return loss + penalty, gradient

    def compute_sparse_gradient(
        self, parameters: FloatVector, batches: Iterable[Batch]
    ) -> tuple[float, FloatVector, TableRows]:
        """Return the mean over `batches`, without the table's penalty."""
        tensors, layout = self.layout.split_vector(parameters), select_dense_layout(self.layout)
        dense = np.concatenate([tensors[tensor.name] for tensor in layout.tensors], axis=None)
        penalty, penalty_gradient = L2Penalty(layout, self.penalty.l2).compute_gradient(dense)
        gradients = layout.split_vector(gradient := np.zeros_like(dense))
        results = ((b.categorical, *self._backpropagate(tensors, b, gradients)) for b in batches)
        categoricals, losses, deltas = zip(*results, strict=True)
        keys = np.concatenate(categoricals, axis=None)
        indexes, positions = np.unique(keys, return_inverse=True)
        rows = np.zeros((len(indexes), tensors[self._table.name][0].size), parameters.dtype)
        add_to_table(rows, positions.astype(np.int32), np.concatenate(deltas, axis=None))
        gradient /= len(losses)
        gradient += penalty_gradient
        rows /= len(losses)
        loss = sum(losses) / len(losses) + penalty
        return loss, gradient, TableRows(indexes.astype(np.int64), rows)

    def compute_loss(self, parameters: FloatVector, batch: Batch) -> float:
        logits = self._compute_logits(self.layout.split_vector(parameters), batch)
        return compute_log_loss(logits, batch.labels, batch.weights)[0]

    def predict(self, parameters: FloatVector, batch: Batch) -> FloatVector:
        tensors = self.layout.split_vector(parameters)
        return compute_probabilities(self._compute_logits(tensors, batch))

    @abstractmethod
    def _compute_logits(self, tensors: Tensors, batch: Batch) -> FloatVector: ...

    @abstractmethod
    def _backpropagate(
        self, tensors: Tensors, batch: Batch, gradients: Tensors
    ) -> tuple[float, FloatVector]:
        """Add to `gradients`, except the table's. Return the loss, and each key's gradient."""
