"""A multilayer perceptron on numeric features and embeddings of categorical features."""

from itertools import pairwise

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.training.config import ModelConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.objective import (
    L2Penalty,
    compute_log_loss,
    compute_prior_logit,
    compute_probabilities,
)


class MlpTrainer:
    """A `Trainer` with one embedding table, ReLU hidden layers and a linear output."""

    def __init__(self, config: ModelConfig, encoding: FeatureEncoding) -> None:
        bucket_count = encoding.bucket_count if encoding.categorical_count else 0
        input_size = encoding.numeric_count + encoding.categorical_count * config.embedding_size
        tensors = [TensorSpec("embedding.weight", (bucket_count, config.embedding_size))]
        for index, shape in enumerate(pairwise((input_size, *config.hidden_sizes, 1))):
            tensors.append(TensorSpec(f"layers.{index}.weight", shape))
            tensors.append(TensorSpec(f"layers.{index}.bias", shape[1:], is_penalized=False))
        self.layout = ParameterLayout(tensors)
        l2 = config.compute_l2(encoding.positive_rate, encoding.effective_row_count)
        self._penalty = L2Penalty(self.layout, l2)
        self._positive_rate = encoding.positive_rate

    def create_parameters(self, seed: int) -> FloatVector:
        generator = np.random.default_rng(seed)
        parameters = np.zeros(self.layout.parameter_count, dtype=np.float32)
        _, layers = self._split_layers(parameters)
        # Embeddings start at zero, so that a key absent from the training data has no effect.
        # Without numeric features, only a non-zero bias then gives a hidden unit a gradient.
        for weight, bias in layers:
            weight[:] = generator.standard_normal(weight.shape) / np.sqrt(len(weight))
            bias[:] = 0.1 * generator.standard_normal(bias.shape)
        layers[-1][1][:] = compute_prior_logit(self._positive_rate)
        return parameters

    def compute_gradient(self, parameters: FloatVector, batch: Batch) -> tuple[float, FloatVector]:
        embedding, layers = self._split_layers(parameters)
        *inputs, logits = _compute_activations(embedding, layers, batch)
        loss, residuals = compute_log_loss(logits[:, 0], batch.labels)
        penalty, gradient = self._penalty.compute_gradient(parameters)
        embedding_gradient, layer_gradients = self._split_layers(gradient)
        delta = residuals[:, None]
        for index in reversed(range(len(layers))):
            weight, _ = layers[index]
            weight_gradient, bias_gradient = layer_gradients[index]
            weight_gradient += inputs[index].T @ delta
            bias_gradient += delta.sum(axis=0)
            if index > 0:
                delta = np.dot(delta, weight.T)
                delta *= inputs[index] > 0
            else:
                delta = delta @ weight[batch.numeric.shape[1] :].T
        # ufunc.at has a fast path only for one-dimensional operands.
        width = embedding.shape[1]
        offsets = batch.categorical.reshape(-1, 1) * np.intp(width) + np.arange(width)
        np.add.at(embedding_gradient.ravel(), offsets.ravel(), delta.ravel())
        return loss + penalty, gradient

    def predict(self, parameters: FloatVector, batch: Batch) -> FloatVector:
        logits = _compute_activations(*self._split_layers(parameters), batch)[-1]
        return compute_probabilities(logits[:, 0])

    def _split_layers(
        self, vector: FloatVector
    ) -> tuple[FloatVector, list[tuple[FloatVector, FloatVector]]]:
        """Return views of the embedding table and of each layer's weight and bias."""
        embedding, *dense = self.layout.split_vector(vector).values()
        return embedding, list(zip(dense[::2], dense[1::2], strict=True))


def _compute_activations(
    embedding: FloatVector, layers: list[tuple[FloatVector, FloatVector]], batch: Batch
) -> list[FloatVector]:
    """Return the input of each layer, followed by the logits."""
    row_count, column_count = batch.categorical.shape
    embedded = embedding.take(batch.categorical, axis=0)
    embedded = embedded.reshape(row_count, column_count * embedding.shape[1])
    activations: list[FloatVector] = [np.concatenate([batch.numeric, embedded], axis=1)]
    for index, (weight, bias) in enumerate(layers):
        output = activations[-1] @ weight
        output += bias
        if index < len(layers) - 1:
            np.maximum(output, 0, out=output)
        activations.append(output)
    return activations
