"""Logistic regression on numeric and hashed categorical features."""

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.kernels.steps import add_to_table
from gradmesh.training.config import ModelConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.objective import (
    L2Penalty,
    compute_log_loss,
    compute_prior_logit,
    compute_probabilities,
)


class LogisticTrainer:
    """A `Trainer` with one weight for each numeric feature and each hash bucket, and a bias."""

    table_names = ("categorical.weight",)

    def __init__(self, config: ModelConfig, encoding: FeatureEncoding) -> None:
        bucket_count = encoding.bucket_count if encoding.categorical_count else 0
        self.layout = ParameterLayout(
            [
                TensorSpec("numeric.weight", (encoding.numeric_count,)),
                TensorSpec("categorical.weight", (bucket_count,)),
                TensorSpec("bias", (1,), is_penalized=False),
            ]
        )
        self.penalty = L2Penalty(self.layout, config.compute_l2(encoding.positive_rate))
        self._positive_rate = encoding.positive_rate

    def create_parameters(self, seed: int) -> FloatVector:
        parameters = np.zeros(self.layout.parameter_count, dtype=np.float32)
        self.layout.split_vector(parameters)["bias"][:] = compute_prior_logit(self._positive_rate)
        return parameters

    def compute_gradient(self, parameters: FloatVector, batch: Batch) -> tuple[float, FloatVector]:
        loss, residuals = compute_log_loss(self._compute_logits(parameters, batch), batch.labels)
        penalty, gradient = self.penalty.compute_gradient(parameters)
        numeric, categorical, bias = self.layout.split_vector(gradient).values()
        numeric += residuals @ batch.numeric
        column_count = batch.categorical.shape[1]
        add_to_table(categorical, batch.categorical, residuals.repeat(column_count))
        bias += residuals.sum()
        return loss + penalty, gradient

    def compute_loss(self, parameters: FloatVector, batch: Batch) -> float:
        return compute_log_loss(self._compute_logits(parameters, batch), batch.labels)[0]

    def predict(self, parameters: FloatVector, batch: Batch) -> FloatVector:
        return compute_probabilities(self._compute_logits(parameters, batch))

    def _compute_logits(self, parameters: FloatVector, batch: Batch) -> FloatVector:
        numeric, categorical, bias = self.layout.split_vector(parameters).values()
        categorical_sum = categorical.take(batch.categorical.T).sum(axis=0)
        logits: FloatVector = batch.numeric @ numeric + categorical_sum + bias
        return logits
