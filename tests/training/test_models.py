from types import SimpleNamespace

import numpy as np
import pytest
from sklearn.metrics import log_loss

from gradmesh.data.batch import Batch
from gradmesh.errors import InputError
from gradmesh.optimizers.tables import MIN_SPARSE_ROW_COUNT
from gradmesh.optimizers.vector_layout import convert_layout
from gradmesh.protocol import GradientTask, Step
from gradmesh.training.central import train_centrally
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.learner import create_learner
from tests.training.problems import FullBatchSource, create_batch, create_encoding

L2 = 0.01
BUILT_IN_MODELS = [
    ModelConfig(l2=L2),
    ModelConfig(kind="mlp", hidden_sizes=(5,), l2=L2),
    ModelConfig(kind="mlp", hidden_sizes=(6, 4, 3), embedding_size=1, l2=L2),
]
EXAMPLE_MODEL = ModelConfig(factory="examples.factorization_machine:FactorizationMachine", l2=L2)


@pytest.mark.parametrize("config", [*BUILT_IN_MODELS, EXAMPLE_MODEL])
@pytest.mark.parametrize("feature_counts", [(3, 2), (0, 2), (3, 0)])
@pytest.mark.parametrize("row_count", [1, 40])
def test_gradient_matches_finite_differences_of_the_objective(config, feature_counts, row_count):
    encoding = create_encoding(*feature_counts)
    trainer, batch = create_trainer(config, encoding), create_batch(encoding, row_count)
    parameters = np.random.default_rng(1).normal(0, 0.5, trainer.layout.parameter_count)

    def compute_objective(point):
        tensors = trainer.layout.split_vector(point)
        norm = sum(np.square(value).sum() for name, value in tensors.items() if "bias" not in name)
        scores = trainer.predict(point, batch)
        labels = batch.labels.astype(np.float64)
        return 0.5 * L2 * norm - np.log(np.where(labels, scores, 1 - scores)).mean()

    loss, gradient = trainer.compute_gradient(parameters, batch)
    expected = [
        (compute_objective(parameters + offset) - compute_objective(parameters - offset)) / 2e-6
        for offset in 1e-6 * np.eye(len(parameters))
    ]
    assert loss == pytest.approx(compute_objective(parameters))
    np.testing.assert_allclose(gradient, expected, atol=1e-7)
    _, float32_gradient = trainer.compute_gradient(parameters.astype(np.float32), batch)
    assert float32_gradient.dtype == np.float32
    np.testing.assert_allclose(float32_gradient, gradient, atol=1e-5)


@pytest.mark.parametrize("config", BUILT_IN_MODELS)
def test_initial_model_is_reproducible_and_predicts_about_the_positive_rate(config):
    encoding = create_encoding()
    trainer = create_trainer(config, encoding)
    parameters = trainer.create_parameters(3)
    assert parameters.dtype == np.float32
    np.testing.assert_array_equal(parameters, trainer.create_parameters(3))
    scores = trainer.predict(parameters, create_batch(encoding, 500))
    assert np.median(scores) == pytest.approx(encoding.positive_rate, abs=0.1)


@pytest.mark.parametrize("config", BUILT_IN_MODELS)
def test_large_logits_do_not_overflow(config):
    encoding = create_encoding()
    trainer, batch = create_trainer(config, encoding), create_batch(encoding, 40)
    parameters = np.full(trainer.layout.parameter_count, 100, np.float32)
    with np.errstate(over="raise", invalid="raise"):
        loss, gradient = trainer.compute_gradient(parameters, batch)
        scores = trainer.predict(parameters, batch)
    assert np.isfinite([loss, *gradient, *scores]).all()


def test_mlp_learns_an_interaction_of_keys_without_numeric_features():
    encoding = create_encoding(numeric_count=0)
    batch = create_batch(encoding, 300)
    batch.labels[:] = batch.categorical.sum(axis=1) % 2
    trainer = create_trainer(ModelConfig(kind="mlp"), encoding)
    parameters = train_centrally(trainer, [FullBatchSource(batch)], TrainingConfig(rounds=1))
    assert log_loss(batch.labels, trainer.predict(parameters, batch)) < 0.1


def test_explicit_l2_overrides_the_default():
    assert ModelConfig().compute_l2(0.5) == 1e-4
    assert ModelConfig(kind="mlp").compute_l2(0.5) == 0.002
    assert ModelConfig(kind="mlp", l2=0).compute_l2(0.5) == 0


def test_default_l2_of_the_mlp_falls_only_for_large_data():
    values = [ModelConfig(kind="mlp").compute_l2(0.5, count) for count in (100, 250_000, 4_000_000)]
    assert values == [0.002, 0.002, 0.0005]
    assert ModelConfig().compute_l2(0.5, 4_000_000) == 1e-4


def test_fingerprint_depends_on_names_shapes_and_penalties():
    tensors = [("a", (2, 3)), ("a", (3, 2)), ("b", (2, 3)), ("a", (2, 3), False), ("a", (2, 3))]
    fingerprints = [ParameterLayout([TensorSpec(*spec)]).compute_fingerprint() for spec in tensors]
    assert len(set(fingerprints)) == 4
    assert fingerprints[0] == fingerprints[-1]


def test_layout_refuses_duplicate_names():
    with pytest.raises(ValueError, match="'a' appears twice"):
        ParameterLayout([TensorSpec("a", (1,)), TensorSpec("a", (2,))])


@pytest.mark.parametrize("factory", ["no_such_module:f", "math:no_f", "math:pi", "operator:is_"])
def test_invalid_factory_is_refused_by_name(factory):
    with pytest.raises(InputError, match=f"model.factory = '{factory}'"):
        create_trainer(ModelConfig(factory=factory), create_encoding())


@pytest.mark.parametrize("kind", ["logistic", "mlp", "module"])
def test_a_large_table_has_the_rows_of_the_dense_gradient_without_its_penalty(kind):
    encoding, config = create_encoding(2, 3, MIN_SPARSE_ROW_COUNT), ModelConfig(kind="mlp", l2=0.1)
    if kind == "module":
        pytest.importorskip("torch")
        config = ModelConfig(factory="benchmarks.accuracy.plain_network:PlainNetwork", l2=0.1)
    trainer = create_trainer(ModelConfig(l2=0.1) if kind == "logistic" else config, encoding)
    generator, layout = np.random.default_rng(0), convert_layout(trainer.layout)
    keys = generator.integers(40, size=(2, 30, 3), dtype=np.int32) * 1000
    numeric, labels = generator.normal(size=(30, 2)), np.arange(30) % 2
    batches = [Batch(np.float32(numeric), item, np.float32(labels)) for item in keys]
    source = SimpleNamespace(read_batch=batches.__getitem__)
    model = generator.standard_normal(layout.parameter_count, np.float32) / 10
    training = TrainingConfig(optimizer="sgd", schedule="constant")
    learner = create_learner(trainer, source, 1.0, training, initial_parameters=model)
    gradient = learner.compute_gradient(GradientTask(0, 2, 0))
    [rows] = gradient.tables
    np.testing.assert_array_equal(rows.indexes, np.unique(keys))
    learner.apply_step(Step(gradient.values, 0, 0, gradient.usage, tables=[rows]))
    expected = np.mean([trainer.compute_gradient(model, batch)[1] for batch in batches], axis=0)
    np.testing.assert_allclose(model - learner.get_parameters(), expected, atol=1e-6)
