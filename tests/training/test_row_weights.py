"""`data.weight_column`: a row of weight 3 counts like three copies of it."""

from contextlib import closing
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import log_loss, roc_auc_score

from gradmesh.data.batch import Batch, concatenate_batches, slice_batch
from gradmesh.data.config import DataConfig, RowIdentity
from gradmesh.data.encoding import FeatureEncoding, NumericFeature
from gradmesh.data.row_roles import RowRoles
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.statistics import compute_statistics
from gradmesh.data.validation import ShardSplit
from gradmesh.errors import InputError
from gradmesh.training.config import ModelConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.metrics import ScoreHistogram
from tests.workspace import TRAIN

ENCODING = FeatureEncoding(
    label="label", positive_rate=0.1, numeric_features=(NumericFeature(name="x"),)
)
CONFIG = DataConfig(shards="*", weight_column="Weight")


def create_batch(row_count=200):
    generator = np.random.default_rng(0)
    numeric = generator.standard_normal((row_count, 1), np.float32)
    labels = np.float32(generator.logistic(size=row_count) < numeric[:, 0] - 3)
    counts = generator.integers(4, size=row_count)
    batch = Batch(numeric, np.zeros((row_count, 0), np.int32), labels)
    copies = slice_batch(batch, np.arange(row_count).repeat(counts))
    return replace(batch, weights=np.float32(counts / counts.mean())), copies


def assert_weights_count_as_copies(trainer):
    parameters, (weighted, copies) = trainer.create_parameters(0) + 0.3, create_batch()
    actual, expected = (trainer.compute_gradient(parameters, rows) for rows in (weighted, copies))
    assert actual[0] == pytest.approx(expected[0], rel=1e-5)
    np.testing.assert_allclose(actual[1], expected[1], atol=1e-5)
    loss = trainer.compute_loss(parameters, weighted)
    assert loss == pytest.approx(trainer.compute_loss(parameters, copies), rel=1e-5)


@pytest.mark.parametrize("kind", ["logistic", "mlp"])
def test_weighted_gradient_equals_that_of_copied_rows(kind):
    assert_weights_count_as_copies(create_trainer(ModelConfig(kind=kind), ENCODING))


def test_weighted_metrics_equal_those_of_scikit_learn():
    batch, _ = create_batch(2000)
    scores, histogram = 1 / (1 + np.exp(2 - np.float64(batch.numeric[:, 0]))), ScoreHistogram()
    histogram.add_scores(scores, batch.labels, batch.weights)
    metrics, options = histogram.compute_metrics(), {"sample_weight": batch.weights}
    assert metrics.log_loss == pytest.approx(log_loss(batch.labels, scores, **options))
    assert metrics.roc_auc == pytest.approx(roc_auc_score(batch.labels, scores, **options))
    assert metrics.positive_rate == pytest.approx(np.average(batch.labels, weights=batch.weights))


@pytest.mark.parametrize("memory_bytes", [1 << 20, 16_000])
def test_weights_stay_with_their_rows_and_average_one(tmp_path, memory_bytes):
    rows = np.arange(6000)
    columns = {"x": rows, "label": rows % 2, "weight": 1000.0 * (rows % 3)}
    pq.write_table(pa.table(columns), path := tmp_path / "a.parquet")
    options = {"memory_bytes": memory_bytes, "roles": RowRoles(RowIdentity(), 0.1)}
    with closing(ShardSampler(path, ENCODING, 70, 0, config=CONFIG, **options)) as sampler:
        split = ShardSplit(sampler, 6000)
        batch = concatenate_batches([split.validation_rows, *map(split.read_batch, range(86))])
    assert set(batch.numeric[:, 0]) == set(rows)
    np.testing.assert_array_equal(batch.labels, batch.numeric[:, 0] % 2)
    np.testing.assert_allclose(batch.weights, batch.numeric[:, 0] % 3, rtol=0.02)


@pytest.mark.parametrize("memory_bytes", [1 << 20, 32_000])
def test_an_epoch_has_each_heavy_row_in_many_minibatches_with_its_weight(tmp_path, memory_bytes):
    rows = np.arange(7000)
    weights = np.random.default_rng(0).lognormal(0, 2.5, len(rows))
    table = pa.table({"x": rows, "label": rows % 2, "weight": weights})
    pq.write_table(table, path := tmp_path / "a.parquet")
    options = {"memory_bytes": memory_bytes, "roles": RowRoles(RowIdentity(), 0.1)}
    sampler = ShardSampler(path, ENCODING, 70, 0, config=CONFIG, mean_weight=1.0, **options)
    with closing(sampler):
        batches = list(map(sampler.read_batch, range(100, 200)))
        validation = ShardSplit(sampler, len(rows)).validation_rows
    sums = [
        np.bincount(np.int64(b.numeric[:, 0]), b.weights / len(b.labels), 7000) for b in batches
    ]
    np.testing.assert_allclose(70 * np.sum(sums, axis=0), weights, rtol=1e-5)
    assert 70 * np.max(sums) < weights.max() / 5
    assert sum(len(batch.labels) for batch in batches) < 1.125 * len(rows)
    indexes = np.int64(validation.numeric[:, 0])
    assert len(set(indexes)) == len(indexes) == pytest.approx(700, abs=4)
    np.testing.assert_allclose(validation.weights, weights[indexes], rtol=1e-5)


@pytest.mark.parametrize(
    ("weight", "message"),
    [("-1", "data row 2"), ("", "data row 2"), ("inf", "data row 2"), ("0", "0 in every row")],
)
def test_invalid_weight_is_refused(tmp_path, weight, message):
    (path := tmp_path / "a.csv").write_text(f"x,label,weight\n1,0,0\n2,1,{weight}\n")
    with pytest.raises(InputError, match=message):
        compute_statistics(path, CONFIG)


def test_model_that_ignores_the_weights_is_refused(workspace):
    workspace.create_weight_job([2], column_count=2, data='weight_column = "x00"')
    assert "ignores batch.weights" in workspace.run("check", "job.toml", exit_code=2)


@pytest.mark.parametrize("weighting", ["workers", "rows"])
def test_job_reaches_the_optimum_of_the_weighted_objective(workspace, weighting):
    """Each shard keeps one in 5 or in 20 negatives, and has a slope of its own."""
    generator, tables = np.random.default_rng(0), []
    (workspace.path / "shards").mkdir()
    for index, (slope, factor) in enumerate([(0.5, 5), (2.0, 20)]):
        x = generator.standard_normal(10_000 * factor)
        labels = generator.logistic(size=len(x)) < slope * x - 4
        table = pa.table({"x": x, "label": labels, "weight": np.where(labels, 1, factor)})
        tables.append(table.filter(labels | (generator.random(len(x)) < 1 / factor)))
        pq.write_table(tables[-1], workspace.path / f"shards/{index}.parquet")
    workspace.write_file(
        "job.toml",
        f'[data]\nshards = "shards/*"\nweight_column = "weight"\nweighting = "{weighting}"\n'
        "[model]\nl2 = 0.0\n[training]\nrounds = 400",
    )
    workspace.run(*TRAIN)
    weights = [table["weight"].to_numpy() for table in tables]
    weights = [item / item.sum() * 1e5 if weighting == "workers" else item for item in weights]
    rows = pa.concat_tables(tables)
    x = rows["x"].to_numpy()[:, None]
    reference = LogisticRegression(C=1e9).fit(x, rows["label"], np.concatenate(weights))
    workspace.write_file("new.csv", "x\n-1\n0\n2\n")
    workspace.run("predict", "run/model.safetensors", "new.csv", "--output", "scores.csv")
    scores = np.loadtxt(workspace.path / "scores.csv", skiprows=1)
    np.testing.assert_allclose(scores, reference.predict_proba([[-1], [0], [2]])[:, 1], rtol=0.05)
