"""A job with `model.initial` starts with the scores of that model, on any new data."""

import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import gradmesh
from gradmesh.data.reader import read_all
from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.preflight import check_job
from gradmesh.training.factory import create_trainer
from gradmesh.training.model_file import load_model, save_model
from gradmesh.worker.job_worker import create_initial_model
from tests.launcher.test_changed_runs import list_shards
from tests.workspace import TRAIN

EXAMPLES = Path(__file__).parents[2] / "examples"
INITIAL = 'initial = "old.safetensors"'
FACTORIES = """
import numpy as np, safetensors.numpy
from gradmesh.data.batch import Batch
from gradmesh.training.logistic import LogisticTrainer

class Crossed(LogisticTrainer):
    def predict(self, parameters, batch):
        crosses = batch.categorical.sum(axis=1, keepdims=True) % 7
        return super().predict(parameters, Batch(batch.numeric, crosses, batch.labels))

class Shifted(LogisticTrainer):
    def __init__(self, config, encoding):
        super().__init__(config, encoding)
        self.rate = encoding.positive_rate

    def predict(self, parameters, batch):
        return super().predict(parameters, batch) * self.rate

class FixedSeed(LogisticTrainer):
    def create_parameters(self, seed):
        return np.random.default_rng(0).random(self.layout.parameter_count, np.float32)

class Loading(LogisticTrainer):
    def create_parameters(self, seed):
        parameters = super().create_parameters(seed)
        old = safetensors.numpy.load_file("old.safetensors")["categorical.weight"]
        self.copy_table(old, self.layout.split_vector(parameters)["categorical.weight"])
        return parameters

    def copy_table(self, old, new):
        new[:] = old

class LoadingWeights(LogisticTrainer):
    def create_parameters(self, seed):
        parameters = super().create_parameters(seed)
        old = safetensors.numpy.load_file("old.safetensors")["numeric.weight"]
        self.layout.split_vector(parameters)["numeric.weight"][:] = old
        return parameters

class LoadingPrefix(Loading):
    def copy_table(self, old, new):
        new[: len(old)] = old[: len(new)]

def create_module(config, encoding):
    import torch

    class Network(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.table = torch.nn.Embedding(encoding.bucket_count, 3)
            self.layer = torch.nn.Linear(3 * encoding.categorical_count + encoding.numeric_count, 5)

        def forward(self, numeric, categorical):
            inputs = torch.cat([self.table(categorical).flatten(1), numeric], 1)
            return self.layer(inputs).tanh().sum(1)

    return Network()

def create_normalized_module(config, encoding):
    import torch

    class Network(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.scale = torch.nn.BatchNorm1d(encoding.numeric_count)
            self.layer = torch.nn.Linear(encoding.numeric_count, 1)

        def forward(self, numeric, categorical):
            return self.layer(self.scale(numeric))

    return Network()

def load_old_module(config, encoding):
    from gradmesh.pytorch import load_module

    return load_module("old.safetensors", "factories:create_module")
"""


def write_job(model, merchants=range(20, 60), flags=("yes", "no"), data="", **columns):
    """Merchants with an even number have a fraud rate of 0.9, and the others of 0.1."""
    generator = np.random.default_rng(len(merchants))
    numbers = np.resize(merchants, 6000)
    table = {
        "merchant": [f"m{number}" for number in numbers],
        "flag": generator.choice(flags, len(numbers)),
        "price": generator.normal(len(merchants), len(merchants), len(numbers)),
        "time": generator.integers(2**30, size=len(numbers)).astype("datetime64[s]"),
        "label": generator.random(len(numbers)) < np.where(numbers % 2, 0.1, 0.9),
    }
    columns = {name: np.resize(values, len(numbers)) for name, values in columns.items()}
    pq.write_table(pa.table(table | columns), "rows.parquet")
    keys = ["flag", "merchant", *columns.keys() & {"city"}]
    Path("job.toml").write_text(
        f'[data]\nshards = "rows.parquet"\ncategorical = {keys}\n{data}\n[model]\n{model}\n'
    )
    Path("factories.py").write_text(FACTORIES)
    shutil.copy(EXAMPLES / "factorization_machine.py", ".")


def save_random_model():
    plan = check_job(Path("job.toml"))
    parameters = np.random.default_rng(0).normal(0, 0.3, plan.parameter_count)
    save_model(Path("old.safetensors"), parameters, plan.manifest.job.model, plan.manifest.encoding)


def assert_old_scores(plan):
    old, encoding = (
        load_model(Path("old.safetensors"), plan.manifest.job.model.factory),
        plan.manifest.encoding,
    )
    trainer, path = create_trainer(plan.manifest.job.model, encoding), Path("rows.parquet")
    expected = old.trainer.predict(old.parameters, read_all(path, old.encoding))
    scores = trainer.predict(plan.initial_parameters, read_all(path, encoding))
    assert expected.std() > 0.01
    np.testing.assert_allclose(scores, expected, atol=1e-5)


@pytest.mark.parametrize(
    "model",
    [
        "",
        'kind = "mlp"',
        'factory = "factorization_machine:FactorizationMachine"',
        'factory = "factories:create_module"',
    ],
)
def test_new_keys_and_columns_change_no_score_and_get_gradients(workspace, model):
    if "module" in model:
        pytest.importorskip("torch")
    write_job(model)
    save_random_model()
    columns = {"age": [1.5, 7, 2], "city": list("abcdefg"), "price": [np.nan, 3.5, 80, 41, 9]}
    write_job(f"{model}\n{INITIAL}\nl2 = 0.0", range(50), **columns)

    plan = check_job(Path("job.toml"))

    assert_old_scores(plan)
    encoding = plan.manifest.encoding
    assert [feature.bucket_count for feature in encoding.categorical_features] == [3, 61, 8]
    trainer, batch = (
        create_trainer(plan.manifest.job.model, encoding),
        read_all(Path("rows.parquet"), encoding),
    )
    parameters = (
        plan.initial_parameters - trainer.compute_gradient(plan.initial_parameters, batch)[1]
    )
    scores = trainer.predict(parameters, batch)
    batch.categorical[:, -1] = np.roll(batch.categorical[:, -1], 1)
    assert np.abs(trainer.predict(parameters, batch) - scores).max() > 1e-6


def test_a_new_column_gets_a_gradient_through_a_normalization(workspace):
    pytest.importorskip("torch")
    write_job(model := 'factory = "factories:create_normalized_module"')
    plan = check_job(Path("job.toml"))
    config, encoding = plan.manifest.job.model, plan.manifest.encoding
    old_parameters = create_trainer(config, encoding).create_parameters(0)
    save_model(Path("old.safetensors"), old_parameters, config, encoding)
    write_job(f"{model}\n{INITIAL}\nl2 = 0.0", age=[1.5, 7])

    plan = check_job(Path("job.toml"))

    assert_old_scores(plan)
    trainer = create_trainer(plan.manifest.job.model, plan.manifest.encoding)
    batch = read_all(Path("rows.parquet"), plan.manifest.encoding)
    weights, gradients = (
        trainer.layout.split_vector(vector)["layer.weight"]
        for vector in (
            plan.initial_parameters,
            trainer.compute_gradient(plan.initial_parameters, batch)[1],
        )
    )
    [gradient] = gradients[weights == 0]
    assert abs(gradient) > 0.1


def test_keys_keep_their_weights_through_a_chain_of_jobs(workspace):
    write_job("")
    for merchant_count in (100, 300, 30, 2000, 400):
        save_random_model()
        write_job(INITIAL, range(merchant_count), flags=("yes", "maybe"))
        plan = check_job(Path("job.toml"))
        buckets = read_all(Path("rows.parquet"), plan.manifest.encoding).categorical[:, 1]
        assert len(set(buckets)) > 0.8 * merchant_count
        write_job(INITIAL, range(3000), flags=("yes", "no", "true", "maybe", "other"), price=[40.0])
        assert_old_scores(plan)


def test_a_run_and_a_simulation_start_from_the_trained_model(workspace):
    write_job('kind = "mlp"\n[training]\nrounds = 60')
    workspace.run("train", "job.toml", "--output-directory", "first")
    shutil.copy("first/model.safetensors", "old.safetensors")
    shutil.copy("rows.parquet", "holdout.parquet")
    expected = gradmesh.evaluate_files("old.safetensors", "holdout.parquet").log_loss
    tables = f"{INITIAL}\n[training]\nrounds = 3\nlearning_rate = 1e-5"
    write_job(tables, range(1, 40), data='holdout = "holdout.parquet"')

    reports = workspace.run_json(*TRAIN), workspace.run_json("simulate", "job.toml")

    assert expected < 0.35
    for report in reports:
        assert report["metrics"]["log_loss"] == pytest.approx(expected, rel=0.001)
    shutil.rmtree("run/workers")
    Path("run/kits/worker-0/initial-parameters.bin").write_bytes(bytes(4))
    arguments = ("run/kits/worker-0", "--data", "rows.parquet", "--state-directory", "state")
    assert "digest differs" in workspace.run("worker", *arguments, exit_code=2)


def test_the_kit_of_an_added_worker_has_the_initial_parameters(workspace):
    write_job("")
    save_random_model()
    shutil.copy("rows.parquet", "added.parquet")
    write_job(INITIAL, range(50))
    expected = check_job(Path("job.toml")).initial_parameters
    list_shards()
    Path("old.safetensors").unlink()

    kit = load_kit(gradmesh.add_member("run", data_path="added.parquet")[1])

    np.testing.assert_array_equal(create_initial_model(kit, None), expected)
    assert len(list_shards()) == 2


def test_a_model_whose_scores_depend_on_the_label_rate_is_refused(workspace):
    write_job(model := 'factory = "factories:Shifted"')
    save_random_model()
    write_job(f"{model}\n{INITIAL}", [20, 21, 23, 25])

    with pytest.raises(gradmesh.InputError, match=r"differently with this job's encoding\.pos"):
        check_job(Path("job.toml"))


def test_a_model_that_hashes_bucket_indices_keeps_its_encoding(workspace, caplog):
    write_job(model := 'factory = "factories:Crossed"')
    save_random_model()
    write_job(f"{model}\n{INITIAL}", range(50))
    assert_old_scores(check_job(Path("job.toml")))
    assert "no buckets of their own" in caplog.text

    write_job(f"{model}\n{INITIAL}", city=["a", "b"])
    with pytest.raises(gradmesh.InputError, match=r"\['city'\] to data.ignore"):
        check_job(Path("job.toml"))


@pytest.mark.parametrize(
    ("model", "options", "expected_message"),
    [
        ('kind = "mlp"', {}, "has kind = 'logistic'"),
        ("", {"data": "standardize = false"}, "another data.standardize"),
        ("", {"data": 'hash_key = "0123456789abcdef"'}, "another data.hash_key"),
        ("", {"time": [1.5, 2.5]}, "'time' has another type"),
    ],
)
def test_an_incompatible_job_is_refused(workspace, model, options, expected_message):
    write_job("")
    save_random_model()
    write_job(f"{model}\n{INITIAL}", **options)
    with pytest.raises(gradmesh.InputError, match=expected_message):
        check_job(Path("job.toml"))


def test_a_column_is_dropped_only_if_it_is_ignored(workspace):
    write_job('kind = "mlp"', age=[1.5, 2.5])
    save_random_model()
    write_job(INITIAL)
    with pytest.raises(gradmesh.InputError, match="lacks the model's feature 'age'"):
        check_job(Path("job.toml"))

    write_job(INITIAL, data='ignore = ["age"]', age=[2.0], weight=[0.5, 3.5])
    assert_old_scores(check_job(Path("job.toml")))


@pytest.mark.parametrize(
    ("old_factory", "factory", "merchant_count"),
    [
        ("FixedSeed", "Loading", 40),
        ("FixedSeed", "LoadingPrefix", 50),
        ("create_module", "load_old_module", 30),
        pytest.param(
            "FixedSeed",
            "LoadingWeights",
            50,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="they have no record of a scale"
            ),
        ),
    ],
)
def test_a_factory_that_loads_old_tensors_is_refused(
    workspace, old_factory, factory, merchant_count
):
    if "module" in factory:
        pytest.importorskip("torch")
    write_job(f'factory = "factories:{old_factory}"')
    save_random_model()
    write_job(f'factory = "factories:{factory}"', range(merchant_count))
    with pytest.raises(gradmesh.InputError, match=r"stored values.*model\.initial"):
        check_job(Path("job.toml"))
