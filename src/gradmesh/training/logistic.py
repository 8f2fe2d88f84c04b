"""Logistic regression on numeric and hashed categorical features."""

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.training.built_in import BuiltInTrainer, Tensors
from gradmesh.training.config import ModelConfig
from gradmesh.training.layout import TensorSpec
from gradmesh.training.objective import compute_log_loss, compute_prior_logit


class LogisticTrainer(BuiltInTrainer):
    """A `Trainer` with one weight for each numeric feature and each hash bucket, and a bias."""

    table_names = ("categorical.weight",)

    def __init__(self, config: ModelConfig, encoding: FeatureEncoding) -> None:
        bucket_count = encoding.bucket_count if encoding.categorical_count else 0
        tensors = [
            TensorSpec("numeric.weight", (encoding.numeric_count,)),
            TensorSpec("categorical.weight", (bucket_count,)),
            TensorSpec("bias", (1,), is_penalized=False),
        ]
        super().__init__(tensors, config.compute_l2(encoding.positive_rate))
        self._positive_rate = encoding.positive_rate

    def create_parameters(self, seed: int) -> FloatVector:
        parameters = np.zeros(self.layout.parameter_count, dtype=np.float32)
        self.layout.split_vector(parameters)["bias"][:] = compute_prior_logit(self._positive_rate)
        return parameters

    def _backpropagate(
        self, tensors: Tensors, batch: Batch, gradients: Tensors
    ) -> tuple[float, FloatVector]:
        loss, residuals = compute_log_loss(
            self._compute_logits(tensors, batch), batch.labels, batch.weights
        )
        numeric, bias = gradients["numeric.weight"], gradients["bias"]
        numeric += residuals @ batch.numeric
        bias += residuals.sum()
        return loss, residuals.repeat(batch.categorical.shape[1])

    def _compute_logits(self, tensors: Tensors, batch: Batch) -> FloatVector:
        numeric, categorical, bias = tensors.values()
        categorical_sum = categorical.take(batch.categorical.T).sum(axis=0)
        logits: FloatVector = batch.numeric @ numeric + categorical_sum + bias
        return logits
