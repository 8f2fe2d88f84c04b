"""Small encodings and batches for the tests of the training package."""

import numpy as np

from gradmesh.data.batch import Batch
from gradmesh.data.encoding import CategoricalFeature, FeatureEncoding, NumericFeature

KEY_COUNT = 6


def create_encoding(numeric_count=3, categorical_count=2):
    return FeatureEncoding(
        label="label",
        positive_rate=0.2,
        numeric_features=tuple(NumericFeature(name=f"x{i}") for i in range(numeric_count)),
        categorical_features=tuple(
            CategoricalFeature(name=f"key{i}", bucket_count=KEY_COUNT)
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
