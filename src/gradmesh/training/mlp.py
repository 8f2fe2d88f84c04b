"""A multilayer perceptron on numeric features and embeddings of categorical features."""

from itertools import pairwise

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.kernels.steps import add_to_table, apply_relu, backpropagate_relu, embed_inputs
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

    table_names = ("embedding.weight",)

    def __init__(self, config: ModelConfig, encoding: FeatureEncoding) -> None:
        bucket_count = encoding.bucket_count if encoding.categorical_count else 0
        input_size = encoding.numeric_count + encoding.categorical_count * config.embedding_size
        tensors = [TensorSpec("embedding.weight", (bucket_count, config.embedding_size))]
        for index, shape in enumerate(pairwise((input_size, *config.hidden_sizes, 1))):
            tensors.append(TensorSpec(f"layers.{index}.weight", shape))
            tensors.append(TensorSpec(f"layers.{index}.bias", shape[1:], is_penalized=False))
        self.layout = ParameterLayout(tensors)
        l2 = config.compute_l2(encoding.positive_rate, encoding.effective_row_count)
        self.penalty = L2Penalty(self.layout, l2)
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
        inputs, logits = _compute_activations(embedding, layers, batch)
        loss, residuals = compute_log_loss(logits, batch.labels)
        penalty, gradient = self.penalty.compute_gradient(parameters)
        embedding_gradient, layer_gradients = self._split_layers(gradient)
        layer_gradients[-1][1][0] += residuals.sum()
        delta = residuals[:, None]
        for index in reversed(range(len(layers))):
            weight, _ = layers[index]
            weight_gradient, _ = layer_gradients[index]
            weight_gradient += np.dot(inputs[index].T, delta)
            if index > 0:
                delta = np.dot(delta, weight.T)
                backpropagate_relu(delta, inputs[index], layer_gradients[index - 1][1])
            else:
                delta = np.dot(delta, weight[batch.numeric.shape[1] :].T)
        add_to_table(embedding_gradient, batch.categorical, delta)
        return loss + penalty, gradient

    def compute_loss(self, parameters: FloatVector, batch: Batch) -> float:
        _, logits = _compute_activations(*self._split_layers(parameters), batch)
        return compute_log_loss(logits, batch.labels)[0]

    def predict(self, parameters: FloatVector, batch: Batch) -> FloatVector:
        _, logits = _compute_activations(*self._split_layers(parameters), batch)
        return compute_probabilities(logits)

    def _split_layers(
        self, vector: FloatVector
    ) -> tuple[FloatVector, list[tuple[FloatVector, FloatVector]]]:
        """Return views of the embedding table and of each layer's weight and bias."""
        embedding, *dense = self.layout.split_vector(vector).values()
        return embedding, list(zip(dense[::2], dense[1::2], strict=True))


def _compute_activations(
    embedding: FloatVector, layers: list[tuple[FloatVector, FloatVector]], batch: Batch
) -> tuple[list[FloatVector], FloatVector]:
    """Return the input of each layer, and the logits."""
    inputs = [embed_inputs(batch.numeric, embedding, batch.categorical)]
    for weight, bias in layers[:-1]:
        inputs.append(np.dot(inputs[-1], weight))
        apply_relu(inputs[-1], bias)
    weight, bias = layers[-1]
    return inputs, np.dot(inputs[-1], weight[:, 0]) + bias
