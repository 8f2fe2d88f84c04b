"""Logistic regression in which only shard `i` has feature `i`. It uses no code of gradmesh."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

HOLDOUT_ROW_COUNT = 20_000
NEWTON_STEP_COUNT = 20


def compute_scores(features, model):
    return 1 / (1 + np.exp(-features @ model))


@dataclass
class Problem:
    """The last column of the features is 1, and the last parameter of a model is its bias."""

    seed: int
    shard_count: int
    shared_feature_count: int
    row_count: int
    l2: float

    def create_rows(self, index, is_holdout=False):
        generator = np.random.default_rng([self.seed, index, is_holdout])
        row_count = HOLDOUT_ROW_COUNT if is_holdout else self.row_count
        # A column that is 0 in all provisioned shards would not show an added worker's weight.
        private = np.full((row_count, self.shard_count), 1e-9) * generator.normal(
            size=(row_count, 1)
        )
        private[:, index] = generator.choice([-1, 1], row_count)
        shared = generator.normal(size=(row_count, self.shared_feature_count))
        logits = 2 * private[:, index] + shared[:, :3] @ [0.5, -0.5, 0.3] - 0.5
        labels = logits > generator.logistic(size=row_count)
        return np.c_[private, shared, np.ones(row_count)], labels.astype(int)

    def write_shard(self, index, path, is_empty):
        features, labels = self.create_rows(index)
        columns = {f"x{column:03}": values for column, values in enumerate(features.T[:-1])}
        pq.write_table(pa.table(columns | {"label": labels})[: 0 if is_empty else None], path)

    def compute_optimum(self, indexes):
        features, labels = map(np.concatenate, zip(*map(self.create_rows, indexes), strict=True))
        model = np.zeros(features.shape[1])
        penalty = np.diag([self.l2] * (len(model) - 1) + [0])
        for _ in range(NEWTON_STEP_COUNT):
            scores = compute_scores(features, model)
            gradient = (scores - labels) @ features / len(labels) + penalty @ model
            hessian = features.T * scores * (1 - scores) @ features / len(labels) + penalty
            model -= np.linalg.solve(hessian, gradient)
        return model

    def compute_weight(self, model, index, worker_count):
        """At the optimum, the weight times the private feature's gradient cancels the penalty's."""
        features, labels = self.create_rows(index)
        gradient = np.mean((compute_scores(features, model) - labels) * features[:, index])
        return -self.l2 * model[index] * worker_count / gradient

    def compute_holdout_loss(self, model, index):
        features, labels = self.create_rows(index, is_holdout=True)
        return np.mean(np.logaddexp(0, features @ model) - labels * (features @ model))
