from types import SimpleNamespace

import numpy as np
import pytest

from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding, NumericFeature
from gradmesh.data.validation import ShardSplit
from gradmesh.errors import InputError
from gradmesh.protocol import GradientTask, ReferenceModel
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.learner import create_learner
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
    trainer, shard = create_trainer(ModelConfig(kind="mlp"), ENCODING), create_shard(8)
    learner = create_learner(trainer, shard, 2.5, TrainingConfig())
    model, gradient = trainer.create_parameters(0), learner.compute_gradient(GradientTask(4, 3, 0))
    expected = [trainer.compute_gradient(model, shard.read_batch(index))[1] for index in (4, 5, 6)]
    np.testing.assert_allclose(gradient.values, np.mean(expected, axis=0), rtol=1e-6)
    assert (gradient.weight, gradient.next_step_index) == (2.5, 7)


def test_zero_labels_apply_to_one_task():
    trainer = create_trainer(ModelConfig(), ENCODING)
    learner = create_learner(trainer, create_shard(1000), 1.0, TrainingConfig())
    tasks = GradientTask(0, 1, 0, has_zero_labels=True), GradientTask(0, 1, 0)
    bias_gradients = [learner.compute_gradient(task).values[-1] for task in tasks]
    assert bias_gradients == pytest.approx([0.5, 0], abs=0.05)


@pytest.mark.parametrize("value_count", [1, 7])
def test_a_gradient_of_another_size_is_refused(value_count):
    trainer = create_trainer(ModelConfig(), ENCODING)
    trainer.compute_gradient = lambda *_: (0.0, np.ones(value_count))
    learner = create_learner(trainer, create_shard(4), 1.0, TrainingConfig())
    with pytest.raises(InputError, match=f"{value_count} values for 2 parameters"):
        learner.compute_gradient(GradientTask(0, 1, 0))


def test_empty_shard_has_no_gradient_and_no_validation_loss():
    config = TrainingConfig(validation_fraction=0.1)
    learner = create_learner(
        create_trainer(ModelConfig(), ENCODING), ShardSplit(create_shard(0), 100), 1.0, config
    )
    gradient = learner.compute_gradient(GradientTask(0, 2, 0, needs_validation=True))
    assert gradient.values is gradient.validation is None


@pytest.mark.parametrize("kind", ["logistic", "mlp"])
def test_validation_losses_omit_the_regularizer(kind):
    trainer, shard = create_trainer(ModelConfig(kind=kind, l2=9), ENCODING), create_shard(100)
    config = TrainingConfig(validation_fraction=0.1, batch_size=4)
    split = ShardSplit(shard, 100)
    learner = create_learner(trainer, split, 1.0, config)
    models = [trainer.create_parameters(0), trainer.create_parameters(0) + 0.1]
    rows = split.validation_rows
    expected = [evaluate_parameters(trainer, model, [rows]).log_loss for model in models]
    # A second read of the reference would raise IndexError.
    task = GradientTask(0, 1, 0, True, ReferenceModel(b"digest", models[1:].pop))
    for _ in range(2):
        validation = learner.compute_gradient(task).validation
        assert [validation.loss, validation.reference_loss] == pytest.approx(expected, rel=1e-5)
