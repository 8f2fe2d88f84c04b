from types import SimpleNamespace

import numpy as np
import pytest

from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding, NumericFeature
from gradmesh.data.validation import ShardSplit
from gradmesh.protocol import GradientTask
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.learner import create_gradient_source
from gradmesh.training.scoring import evaluate_parameters

ENCODING = FeatureEncoding(
    label="y", positive_rate=0.5, numeric_features=(NumericFeature(name="x"),)
)


def create_shard(row_count):
    def read_batch(step_index):
        numeric = np.random.default_rng(step_index).standard_normal((row_count, 1), np.float32)
        labels = (numeric[:, 0] > 0).astype(np.float32)
        return Batch(numeric, np.empty((row_count, 0), np.int32), labels, np.arange(row_count) < 10)

    return SimpleNamespace(read_batch=read_batch, row_count=row_count)


def test_gradient_is_the_unweighted_mean_of_the_minibatches():
    trainer, shard = create_trainer(ModelConfig(), ENCODING), create_shard(8)
    model = trainer.create_parameters(0) + 1
    source = create_gradient_source(trainer, shard, 2.5, TrainingConfig())
    gradient = source.compute_gradient(GradientTask(model, 4, 3, 0))
    expected = [trainer.compute_gradient(model, shard.read_batch(index))[1] for index in (4, 5, 6)]
    np.testing.assert_allclose(gradient.values, np.mean(expected, axis=0), rtol=1e-6)
    assert (gradient.weight, gradient.next_step_index) == (2.5, 7)


def test_empty_shard_has_no_gradient_and_no_validation_loss():
    trainer, config = (
        create_trainer(ModelConfig(), ENCODING),
        TrainingConfig(validation_fraction=0.1),
    )
    source = create_gradient_source(trainer, ShardSplit(create_shard(0), 100), 1.0, config)
    gradient = source.compute_gradient(GradientTask(trainer.create_parameters(0), 0, 2, 0, True))
    assert gradient.values is gradient.validation_loss is None


@pytest.mark.parametrize("kind", ["logistic", "mlp"])
def test_validation_loss_omits_the_regularizer(kind):
    trainer, shard = create_trainer(ModelConfig(kind=kind, l2=9), ENCODING), create_shard(100)
    model, config = (
        trainer.create_parameters(0) + 0.1,
        TrainingConfig(validation_fraction=0.1, batch_size=4),
    )
    split = ShardSplit(shard, 100)
    source = create_gradient_source(trainer, split, 1.0, config)
    loss = source.compute_gradient(GradientTask(model, 0, 1, 0, True)).validation_loss
    expected = evaluate_parameters(trainer, model, [split.validation_rows]).log_loss
    assert loss == pytest.approx(expected, rel=1e-5)
