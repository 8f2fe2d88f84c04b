"""Early stopping on a few thousand rows, judged on a large holdout."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from gradmesh.client.report import evaluate_holdout
from gradmesh.provisioning.preflight import check_job
from gradmesh.simulation import job_simulation
from gradmesh.worker.job_worker import create_worker_learner

NUMERIC_COUNT, KEY_COUNT = 20, 300


def write_job(directory):
    generator, job_path = np.random.default_rng(0), directory / "job.toml"
    weights = generator.normal(size=NUMERIC_COUNT) * 1.3 / NUMERIC_COUNT**0.5
    key_effects = generator.normal(size=KEY_COUNT) * 0.5
    for name, row_count in [("shard-0", 1500), ("shard-1", 1500), ("holdout", 50_000)]:
        values = generator.normal(size=(row_count, NUMERIC_COUNT))
        keys = generator.integers(KEY_COUNT, size=row_count)
        positive_rates = 1 / (1 + np.exp(2.5 - values @ weights - key_effects[keys]))
        columns = {f"x{index}": column for index, column in enumerate(values.T)}
        columns["key"] = np.char.add("k", keys.astype(str))
        columns["label"] = generator.random(row_count) < positive_rates
        pq.write_table(pa.table(columns), directory / f"{name}.parquet")
    job_path.write_text('[data]\nshards = "shard-*"\nholdout = "holdout.parquet"')
    return job_path


def write_rare_label_job(directory):
    generator, job_path = np.random.default_rng(29), directory / "job.toml"
    for name, row_count in [("shard", 10_000), ("holdout", 100_000)]:
        values = generator.normal(size=(8, row_count))
        columns = {f"x{index}": column for index, column in enumerate(values)}
        columns["label"] = 0.4 * values.sum(axis=0) - 5.5 > generator.logistic(size=row_count)
        pq.write_table(pa.table(columns), directory / f"{name}.parquet")
    job_path.write_text(
        'model.kind = "mlp"\n[data]\nshards = "shard.*"\nholdout = "holdout.parquet"'
    )
    return job_path


def assert_best_version_is_returned(job_path, monkeypatch):
    validated_models = {}

    def create_recording_learner(*arguments, **options):
        learner = create_worker_learner(*arguments, **options)
        compute_gradient = learner.compute_gradient

        def record_model(task):
            if task.needs_validation:
                validated_models[task.position] = learner.get_parameters().copy()
            return compute_gradient(task)

        learner.compute_gradient = record_model
        return learner

    monkeypatch.setattr(job_simulation, "create_worker_learner", create_recording_learner)
    report, manifest = job_simulation.simulate_job(job_path), check_job(job_path).manifest
    best_loss = min(
        evaluate_holdout(manifest, model, job_path.with_name("holdout.parquet")).log_loss
        for model in validated_models.values()
    )
    assert report.metrics.log_loss < 1.02 * best_loss


def test_a_small_logistic_job_returns_its_best_validated_version(tmp_path, monkeypatch):
    assert_best_version_is_returned(write_job(tmp_path), monkeypatch)


def test_a_job_with_few_positives_returns_its_best_validated_version(tmp_path, monkeypatch):
    assert_best_version_is_returned(write_rare_label_job(tmp_path), monkeypatch)
