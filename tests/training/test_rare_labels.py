"""Rare flags and keys of a rare label, against the closed-form optimum of disjoint groups."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from gradmesh.data.reader import read_all
from gradmesh.data.row_cache import pack_rows, unpack_rows
from gradmesh.optimizers import Optimizer
from gradmesh.protocol import GradientTask, Step
from gradmesh.provisioning.preflight import check_job
from gradmesh.training.config import TrainingConfig
from gradmesh.training.defaults import resolve_gradient_floor, resolve_local_steps
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler, create_worker_learner
from tests.optimizers.steps import create_config

ROW_COUNT, GROUP_COUNT, GROUP_ROW_COUNT, GROUP_POSITIVE_COUNT = 1_000_000, 6, 1000, 4


def write_job(directory, is_categorical, tables):
    """Group 0 has 0.1% positives, and each other group four times that."""
    groups, labels = np.zeros(ROW_COUNT, np.int8), np.zeros(ROW_COUNT, np.int8)
    for index, start in enumerate(range(0, GROUP_COUNT * GROUP_ROW_COUNT, GROUP_ROW_COUNT)):
        groups[start : start + GROUP_ROW_COUNT] = index + 1
        labels[start : start + GROUP_POSITIVE_COUNT] = 1
    labels[-ROW_COUNT // 1000 :] = 1
    order = np.random.default_rng(0).permutation(ROW_COUNT)
    groups, labels = groups[order], labels[order]
    columns = {f"flag{index}": groups == index + 1 for index in range(GROUP_COUNT)}
    if is_categorical:
        columns = {"country": pa.array(list("abcdefg")).take(groups)}
    pq.write_table(pa.table(columns | {"label": labels}), directory / "shard.parquet")
    (directory / "job.toml").write_text(f'[data]\nshards = "shard.parquet"\n{tables}')
    return groups


@pytest.mark.parametrize(
    ("kind", "is_categorical"), [("logistic", False), ("logistic", True), ("mlp", False)]
)
def test_rare_groups_are_scored_near_their_positive_rate(tmp_path, kind, is_categorical):
    tables = f'[model]\nkind = "{kind}"\nl2 = 1e-7\n[training]\nrounds = 8000\nlocal_steps = 2'
    groups = write_job(tmp_path, is_categorical, tables)
    manifest = check_job(tmp_path / "job.toml").manifest
    trainer = create_checked_trainer(manifest)
    learner = create_worker_learner(manifest, trainer, None, ROW_COUNT)
    rows = pack_rows(read_all(tmp_path / "shard.parquet", manifest.encoding))
    model, numeric_count = learner.get_parameters(), manifest.encoding.numeric_count
    for position in range(8000):
        batch = unpack_rows(rows, numeric_count, (1024 * position + np.arange(1024)) % ROW_COUNT)
        learner.apply_step(Step(trainer.compute_gradient(model, batch)[1], position, 0))
    scores = trainer.predict(model, unpack_rows(rows, numeric_count, np.flatnonzero(groups)))
    predicted_counts = np.bincount(groups[groups > 0] - 1, scores)
    assert predicted_counts.min() > 0.001 * GROUP_ROW_COUNT
    assert predicted_counts.mean() == pytest.approx(GROUP_POSITIVE_COUNT, rel=0.25)


def compute_rare_gradient_steps(shape, value, round_count):
    """Return each round's step, for a positive row in the middle of every 500 rounds."""
    config = create_config(rounds=9000, schedule="constant")
    config = resolve_gradient_floor(config, [ROW_COUNT], "workers")
    layout = ParameterLayout([TensorSpec("tensor", shape)])
    model, steps = np.zeros(layout.parameter_count, np.float32), []
    optimizer = Optimizer(layout, config, model, ["tensor"] if shape == (1, 1) else [])
    for position in range(round_count):
        residual = 1 / 500 - (position % 500 == 250)
        optimizer.apply_step(Step(model + value * residual / 1024, position, 0))
        steps.append(-model.sum())
        model[:] = 0
    return np.array(steps)


@pytest.mark.parametrize(
    ("shape", "value", "start"),
    [
        ((1,), 10, 1000),
        ((4, 4), 1, 1000),
        ((1, 1), 1, 5000),
        ((1, 1), 1, 1000),
    ],
)
def test_rare_gradients_cancel_frequent_ones_of_the_same_sum(shape, value, start):
    steps = compute_rare_gradient_steps(shape, value, start + 1000)[start:]
    assert abs(steps.sum()) < 0.02 * np.abs(steps).sum()


@pytest.mark.parametrize("positive_count", range(3, 9))
def test_each_early_positive_of_a_key_cancels_its_negatives(positive_count):
    steps = compute_rare_gradient_steps((1, 1), 1, 500 * positive_count)[-500:]
    assert abs(steps.sum()) < 0.02 * np.abs(steps).sum()


@pytest.mark.parametrize(
    ("positive_rate", "row_counts", "weighting", "given_keys", "expected"),
    [
        (0.001, [10**8], "workers", [], 32),
        (0.999, [10**8, 0], "workers", [], 32),
        (0.001, [10**8] + [1000] * 3, "workers", [], 8),
        (0.001, [10**8] + [1000] * 3, "rows", [], 32),
        (0.001, [10**8] * 900, "workers", [], 2),
        (0.001, [10**5], "workers", [], 2),
        (1e-6, [10**9], "workers", [], 64),
        (0.03, [10**8], "workers", [], 2),
        (0.001, [10**8], "workers", ["batch_size"], 2),
        (0.001, [10**8], "workers", ["local_steps"], 2),
    ],
)
def test_default_local_steps(positive_rate, row_counts, weighting, given_keys, expected):
    config = resolve_local_steps(TrainingConfig(), given_keys, positive_rate, row_counts, weighting)
    assert config.min_local_steps == expected


def predict_counts_after_short_job(tmp_path, worker_count=4):
    """Return the predicted positives of each rare flag after 64 rounds."""
    groups = write_job(tmp_path, False, "")
    table, job_path = pq.read_table(tmp_path / "shard.parquet"), tmp_path / "job.toml"
    for index in range(worker_count):
        pq.write_table(table[index::worker_count], tmp_path / f"part-{index}.parquet")
    job_path.write_text('data.shards = "part-*"\nmodel.l2 = 1e-7\ntraining.rounds = 64')
    manifest = check_job(job_path).manifest
    trainer, learners = create_checked_trainer(manifest), []
    for index, row_count in enumerate(manifest.row_counts):
        sampler = create_sampler(manifest, index, tmp_path / f"part-{index}.parquet")
        learners.append(create_worker_learner(manifest, trainer, sampler, row_count))
    step_count = manifest.job.training.local_steps
    for position in range(64):
        task = GradientTask(position * step_count, step_count, position)
        gradient = np.mean([learner.compute_gradient(task).values for learner in learners], axis=0)
        for learner in learners:
            learner.apply_step(Step(gradient.copy(), position, task.step_index))
    model = learners[0].get_parameters()
    scores = trainer.predict(model, read_all(tmp_path / "shard.parquet", manifest.encoding))
    return np.bincount(groups, scores)[1:]


def test_a_short_job_inverts_no_rare_flag(tmp_path):
    assert predict_counts_after_short_job(tmp_path).min() > 0.001 * GROUP_ROW_COUNT


def test_a_short_job_scores_rare_flags_near_their_positive_rate(tmp_path):
    mean_count = predict_counts_after_short_job(tmp_path).mean()
    assert mean_count == pytest.approx(GROUP_POSITIVE_COUNT, rel=0.25)


@pytest.mark.parametrize(
    ("round_count", "worker_count", "row_count", "expected"),
    [
        (1000, 4, 10**8, 8),
        (256, 4, 10**8, 31),
        (64, 4, 10**8, 64),
        (64, 4, 10**5, 13),
        (64, 900, 10**8, 2),
    ],
)
def test_default_local_steps_of_a_short_job(round_count, worker_count, row_count, expected):
    config = TrainingConfig(rounds=round_count)
    config = resolve_local_steps(config, ["rounds"], 0.001, [row_count] * worker_count, "workers")
    assert config.min_local_steps == expected


def test_manifest_stores_the_local_steps_for_its_positive_rate(tmp_path):
    write_job(tmp_path, True, "")
    assert check_job(tmp_path / "job.toml").manifest.job.training.local_steps == 4


@pytest.mark.parametrize(
    ("positive_count", "setting", "expected"),
    [
        (60, "", 0.1),
        (940, "", 0.1),
        (250, "", 0.08),
        (500, "", 0.05),
        (60, "training.validation_fraction = 0.05", 0.05),
        (60, "training.rounds = 100", 0),
    ],
)
def test_default_validation_fraction(tmp_path, positive_count, setting, expected):
    columns = {"x": np.sin(np.arange(1000)), "label": np.arange(1000) < positive_count}
    pq.write_table(pa.table(columns), tmp_path / "shard.parquet")
    (tmp_path / "job.toml").write_text(f'data.shards = "shard.parquet"\n{setting}')
    assert check_job(tmp_path / "job.toml").manifest.job.training.validation_fraction == expected
