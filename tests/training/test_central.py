import numpy as np
from sklearn.linear_model import LogisticRegression

from gradmesh.training.central import train_centrally
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_trainer
from tests.training.problems import FullBatchSource, create_batch, create_encoding


def test_central_training_reaches_the_optimum_of_scikit_learn():
    encoding, l2 = create_encoding(), 0.01
    shards = [(50, 0.1), (50, 0.6), (50, 0.3), (400, 0.0), (0, 0.0)]
    batches = [create_batch(encoding, *shard, seed) for seed, shard in enumerate(shards)]
    trainer = create_trainer(ModelConfig(l2=l2), encoding)
    sources = [FullBatchSource(batch) for batch in batches]
    parameters = train_centrally(trainer, sources, TrainingConfig(rounds=1))

    one_hot = np.eye(encoding.bucket_count)
    features = [np.hstack([b.numeric, one_hot[b.categorical].sum(axis=1)]) for b in batches]
    row_counts = [row_count for row_count, _ in shards]
    weights = 1 / np.repeat(row_counts, row_counts)
    expected = LogisticRegression(C=1 / l2, tol=1e-10, max_iter=1000).fit(
        np.vstack(features), np.concatenate([b.labels for b in batches]), weights / weights.sum()
    )
    np.testing.assert_allclose(
        parameters, np.append(expected.coef_, expected.intercept_), atol=1e-3
    )
