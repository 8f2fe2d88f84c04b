"""A multilayer perceptron on numeric features and embeddings of categorical features."""

from itertools import pairwise

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.kernels.steps import apply_relu, backpropagate_relu, embed_inputs
from gradmesh.training.built_in import BuiltInTrainer, Tensors
from gradmesh.training.config import ModelConfig
from gradmesh.training.layout import TensorSpec
from gradmesh.training.objective import compute_log_loss, compute_prior_logit


class MlpTrainer(BuiltInTrainer):
    """A `Trainer` with one embedding table, ReLU hidden layers and a linear output."""

    table_names = ("embedding.weight",)

    def __init__(self, config: ModelConfig, encoding: FeatureEncoding) -> None:
        bucket_count = encoding.bucket_count if encoding.categorical_count else 0
        input_size = encoding.numeric_count + encoding.categorical_count * config.embedding_size
        tensors = [TensorSpec("embedding.weight", (bucket_count, config.embedding_size))]
        for index, shape in enumerate(pairwise((input_size, *config.hidden_sizes, 1))):
            tensors.append(TensorSpec(f"layers.{index}.weight", shape))
            tensors.append(TensorSpec(f"layers.{index}.bias", shape[1:], is_penalized=False))
        l2 = config.compute_l2(encoding.positive_rate, encoding.effective_row_count)
        super().__init__(tensors, l2)
        self._positive_rate = encoding.positive_rate

    def create_parameters(self, seed: int) -> FloatVector:
        generator = np.random.default_rng(seed)
        parameters = np.zeros(self.layout.parameter_count, dtype=np.float32)
        layers = _list_layers(self.layout.split_vector(parameters))
        # Embeddings start at zero, so that a key absent from the training data has no effect.
        # Without numeric features, only a non-zero bias then gives a hidden unit a gradient.
        for weight, bias in layers:
            weight[:] = generator.standard_normal(weight.shape) / np.sqrt(len(weight))
            bias[:] = 0.1 * generator.standard_normal(bias.shape)
        layers[-1][1][:] = compute_prior_logit(self._positive_rate)
        return parameters

    def _backpropagate(
        self, tensors: Tensors, batch: Batch, gradients: Tensors
    ) -> tuple[float, FloatVector]:
        layers, layer_gradients = _list_layers(tensors), _list_layers(gradients)
        inputs, logits = _compute_activations(tensors["embedding.weight"], layers, batch)
        loss, residuals = compute_log_loss(logits, batch.labels, batch.weights)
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
        return loss, delta

    def _compute_logits(self, tensors: Tensors, batch: Batch) -> FloatVector:
        return _compute_activations(tensors["embedding.weight"], _list_layers(tensors), batch)[1]


def _list_layers(tensors: Tensors) -> list[tuple[FloatVector, FloatVector]]:
    """Return each layer's weight and bias."""
    dense = [tensor for name, tensor in tensors.items() if name != "embedding.weight"]
    return list(zip(dense[::2], dense[1::2], strict=True))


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
