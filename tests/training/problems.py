"""Small encodings and batches for the tests of the training package."""

import numpy as np

from gradmesh.data.batch import Batch
from gradmesh.data.encoding import CategoricalFeature, FeatureEncoding, NumericFeature
from gradmesh.training.layout import ParameterLayout, TensorSpec

KEY_COUNT = 6


def create_encoding(numeric_count=3, categorical_count=2, key_count=KEY_COUNT):
    return FeatureEncoding(
        label="label",
        positive_rate=0.2,
        numeric_features=tuple(NumericFeature(name=f"x{i}") for i in range(numeric_count)),
        categorical_features=tuple(
            CategoricalFeature(name=f"key{i}", bucket_count=key_count)
            for i in range(categorical_count)
        ),
    )


def create_batch(encoding, row_count, positive_rate=0.3, seed=0):
    generator = np.random.default_rng(seed)
    keys = generator.integers(KEY_COUNT, size=(row_count, encoding.categorical_count))
    return Batch(
        generator.standard_normal((row_count, encoding.numeric_count), dtype=np.float32),
        (keys + KEY_COUNT * np.arange(encoding.categorical_count)).astype(np.int32),
        (generator.random(row_count) < positive_rate).astype(np.float32),
    )


class FullBatchSource:
    def __init__(self, batch):
        self.batch = batch

    def read_batch(self, step_index):
        return self.batch


class QuadraticProblem:
    """A trainer and batch source with the loss |x - target|^2 / 2; the target varies by step."""

    def __init__(self, get_target, row_count=1):
        weight = TensorSpec("weight", (len(get_target(0)) - 1,))
        self.layout = ParameterLayout([weight, TensorSpec("bias", (1,), is_penalized=False)])
        self.get_target = get_target
        self.row_count = row_count

    def read_batch(self, step_index):
        numeric = np.tile(self.get_target(step_index), (self.row_count, 1))
        return Batch(numeric, np.zeros((self.row_count, 0), np.int32), np.ones(self.row_count))

    def compute_gradient(self, parameters, batch):
        gradient = (parameters - batch.numeric[0]).astype(parameters.dtype)
        return 0.5 * float(gradient @ gradient), gradient
