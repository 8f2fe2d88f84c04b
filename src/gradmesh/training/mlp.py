"""A multilayer perceptron on numeric features and embeddings of categorical features."""

from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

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
        offsets = _compute_offsets(embedding, batch)
        *inputs, logits = _compute_activations(embedding, layers, batch, offsets)
        loss, residuals = compute_log_loss(logits[0], batch.labels)
        penalty, gradient = self._penalty.compute_gradient(parameters)
        embedding_gradient, layer_gradients = self._split_layers(gradient)
        delta, ones = residuals[None], np.ones_like(residuals)
        for index in reversed(range(len(layers))):
            weight, _ = layers[index]
            weight_gradient, bias_gradient = layer_gradients[index]
            weight_gradient += inputs[index] @ delta.T
            bias_gradient += delta @ ones
            if index > 0:
                delta = np.dot(weight, delta)
                delta *= inputs[index] > 0
            else:
                delta = weight[batch.numeric.shape[1] :] @ delta
        # ufunc.at has a fast path only for one-dimensional operands.
        np.add.at(embedding_gradient.ravel(), offsets.ravel(), delta.ravel())
        return loss + penalty, gradient

    def predict(self, parameters: FloatVector, batch: Batch) -> FloatVector:
        embedding, layers = self._split_layers(parameters)
        offsets = _compute_offsets(embedding, batch)
        return compute_probabilities(_compute_activations(embedding, layers, batch, offsets)[-1][0])

    def _split_layers(
        self, vector: FloatVector
    ) -> tuple[FloatVector, list[tuple[FloatVector, FloatVector]]]:
        """Return views of the embedding table and of each layer's weight and bias."""
        embedding, *dense = self.layout.split_vector(vector).values()
        return embedding, list(zip(dense[::2], dense[1::2], strict=True))


def _compute_offsets(embedding: FloatVector, batch: Batch) -> NDArray[np.intp]:
    """Return the index into the flat table of each embedded input of each row."""
    (row_count, column_count), width = batch.categorical.shape, embedding.shape[1]
    starts = batch.categorical.T.astype(np.intp, order="C") * width
    offsets: NDArray[np.intp] = starts[:, None] + np.arange(width)[:, None]
    return offsets.reshape(column_count * width, row_count)


def _compute_activations(
    embedding: FloatVector,
    layers: list[tuple[FloatVector, FloatVector]],
    batch: Batch,
    offsets: NDArray[np.intp],
) -> list[FloatVector]:
    """Return the input of each layer, followed by the logits.

    The rows of the batch are the last axis, because NumPy is slow on a short last axis.
    """
    activations: list[FloatVector] = [np.concatenate([batch.numeric.T, embedding.take(offsets)])]
    zeros = np.zeros(len(batch.numeric), embedding.dtype)
    for index, (weight, bias) in enumerate(layers):
        output = weight.T @ activations[-1]
        output += bias[:, None]
        if index < len(layers) - 1:
            # A scalar operand would not be vectorized.
            np.maximum(output, zeros, out=output)
        activations.append(output)
    return activations
