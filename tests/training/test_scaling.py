import numpy as np
import pytest

from gradmesh.data.batch import Batch
from gradmesh.data.encoding import CategoricalFeature, FeatureEncoding, NumericFeature
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_trainer

FREQUENCIES = {0: 1.0, 3: 3 / 256}


class RepeatedBatch:
    def read_batch(self, step_index):
        numeric = np.array([[1.0], [-2.0], [0.5]], np.float32)
        return Batch(numeric, np.array([[0], [3], [4]], np.int32), np.array([1, 0, 0], np.float32))


def create_model(kind, bucket_count, frequencies=FREQUENCIES):
    encoding = FeatureEncoding(
        label="label",
        positive_rate=0.3,
        numeric_features=(NumericFeature(name="x"),),
        categorical_features=(CategoricalFeature(name="key", bucket_count=bucket_count),),
    )
    config = ModelConfig(kind=kind, l2=0.3 * 0.7 / 256)
    trainer = create_trainer(config, encoding)
    return trainer, create_scaler(config, trainer.layout, encoding, frequencies)


@pytest.mark.parametrize("bucket_count", [6, 500, 100_000])
def test_factors_are_inverse_roots_of_the_frequencies(bucket_count):
    trainer, scaler = create_model("mlp", bucket_count)
    factors = np.ones(trainer.layout.parameter_count, np.float32)
    scaler.scale_gradient(factors)
    tensors = trainer.layout.split_vector(factors / factors[-1])
    table = tensors.pop("embedding.weight")
    assert table[[0, 3, 4], 1] == pytest.approx([1, 257**0.5 / 2, 257**0.5])
    assert all((tensor == 1).all() for tensor in tensors.values())


@pytest.mark.parametrize("kind", ["logistic", "mlp"])
def test_scaling_changes_the_units_and_not_the_steps(kind):
    trainer, scaler = create_model(kind, 50)
    correction = np.random.default_rng(0).normal(0, 0.1, trainer.layout.parameter_count)
    scaled_correction = correction.astype(np.float32)
    scaler.scale_gradient(scaled_correction)
    expected, actual = (
        create_solver(trainer, RepeatedBatch(), TrainingConfig(), scaler=option).run_steps(
            StepTask(trainer.create_parameters(0), vector, 100, 0)
        )
        for option, vector in ((None, correction), (scaler, scaled_correction))
    )
    assert actual.model == pytest.approx(expected.model, abs=1e-6)
    assert actual.gradient != pytest.approx(expected.gradient, abs=1e-3)
    scaler.unscale_gradient(actual.gradient)
    assert actual.gradient == pytest.approx(expected.gradient, abs=1e-6)


def test_a_manifest_without_frequencies_keeps_the_units_of_its_stored_trackers():
    assert create_model("logistic", 50, frequencies={})[1] is None
