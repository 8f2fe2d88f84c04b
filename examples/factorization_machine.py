"""A custom model: logistic regression plus an interaction for each pair of categorical columns.

Put this directory on PYTHONPATH and select the model in a job file:

    [model]
    factory = "factorization_machine:FactorizationMachine"
    l2 = 1e-3
"""

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.training.config import ModelConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.objective import L2Penalty, compute_log_loss, compute_probabilities


class FactorizationMachine:
    """A `Trainer` in which two keys interact through the dot product of their factors."""

    def __init__(self, config: ModelConfig, encoding: FeatureEncoding) -> None:
        self.layout = ParameterLayout(
            [
                TensorSpec("numeric", (encoding.numeric_count,)),
                TensorSpec("keys", (encoding.bucket_count,)),
                TensorSpec("factors", (encoding.bucket_count, config.embedding_size)),
                TensorSpec("bias", (1,), is_penalized=False),
            ]
        )
        self._penalty = L2Penalty(self.layout, config.compute_l2(encoding.positive_rate))

    def create_parameters(self, seed: int) -> FloatVector:
        generator = np.random.default_rng(seed)
        return 0.01 * generator.standard_normal(self.layout.parameter_count, dtype=np.float32)

    def compute_gradient(self, parameters: FloatVector, batch: Batch) -> tuple[float, FloatVector]:
        logits, other_factors = self._compute_logits(parameters, batch)
        loss, residuals = compute_log_loss(logits, batch.labels, batch.weights)
        penalty, gradient = self._penalty.compute_gradient(parameters)
        tensors = self.layout.split_vector(gradient)
        tensors["numeric"] += residuals @ batch.numeric
        tensors["bias"] += residuals.sum()
        np.add.at(tensors["keys"], batch.categorical, residuals[:, None])
        np.add.at(tensors["factors"], batch.categorical, residuals[:, None, None] * other_factors)
        return loss + penalty, gradient

    def predict(self, parameters: FloatVector, batch: Batch) -> FloatVector:
        return compute_probabilities(self._compute_logits(parameters, batch)[0])

    def _compute_logits(
        self, parameters: FloatVector, batch: Batch
    ) -> tuple[FloatVector, FloatVector]:
        """Return the logits and, for each key of a row, the sum of the other keys' factors."""
        tensors = self.layout.split_vector(parameters)
        factors = tensors["factors"][batch.categorical]
        other_factors = factors.sum(axis=1, keepdims=True) - factors
        linear = batch.numeric @ tensors["numeric"] + tensors["keys"][batch.categorical].sum(axis=1)
        interactions = 0.5 * (factors * other_factors).sum(axis=(1, 2))
        return linear + interactions + tensors["bias"], other_factors
