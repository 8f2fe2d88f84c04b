"""Early stopping discards a later version only for a significant rise of the weighted loss."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from gradmesh.protocol.progress.stopping import sum_loss_changes
from gradmesh.provisioning.preflight import check_job
from gradmesh.simulation.job_simulation import simulate_job
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.validation_limits import (
    ShardSummary,
    compute_loss_tolerance,
    count_sample_rows,
    measure_loss_scale,
)
from gradmesh.worker.job_worker import create_checked_trainer
from tests.protocol import test_stopping
from tests.protocol.cluster import create_settings, get_final_state
from tests.protocol.test_stopping import ROUNDS, get_final_bytes, run_job


@pytest.mark.parametrize(
    ("lucky_position", "gain", "expected_position"),
    [(40, 0.9, ROUNDS), (40, 1.1, 40), (20, 0.9, ROUNDS), (20, 1.1, 20), (20, 4.1, 20)],
)
def test_earlier_version_needs_a_significant_gain_after_the_warmup(
    monkeypatch, lucky_position, gain, expected_position
):
    settings = replace(create_settings(ROUNDS), validation_tolerance=6, validation_warmup_rounds=20)
    monkeypatch.setattr(test_stopping, "create_settings", lambda _: settings)
    simulator, models = run_job(lambda _, position: -gain * (position == lucky_position))
    assert get_final_bytes(simulator) == models[expected_position]
    assert bool(get_final_state(simulator).ledger.skipped_rounds) == (gain > 4)


def test_heavy_shards_outweigh_many_light_ones_in_a_defended_job():
    weights = np.array([10.4] * 2 + [0.01] * 19)
    changes = np.array([-0.03] * 2 + [0.005] * 19)
    assert sum_loss_changes(0.2 + changes, np.full(21, 0.2), 1, weights)[0] < -0.1
    changes[-1] = 1e30
    assert sum(sum_loss_changes(0.2 + changes, np.full(21, 0.2), 1, weights)) < -0.1


def test_defended_job_follows_the_validation_loss_of_its_heavy_shards():
    def compute_loss(index, position):
        return 1 + position * (-0.003 if index < 2 else 0.001)

    weights = dict(enumerate([9.1] * 2 + [0.1] * 18))
    options = {"topology": create_topology([20]), "rounds": 60, "objective_weights": weights}
    simulator, _ = run_job(compute_loss, **options)
    assert get_final_state(simulator).ledger.model_position == 60


def write_job(directory, row_count, seed=0):
    generator = np.random.default_rng(0)
    features = generator.normal(size=(8, row_count))
    columns = {f"x{index}": values for index, values in enumerate(features)}
    labels = 0.4 * features.sum(axis=0) - 7.5 > generator.logistic(size=row_count)
    pq.write_table(pa.table(columns | {"label": labels}), directory / "shard.parquet")
    (directory / "job.toml").write_text(f'data.shards = "shard.parquet"\ntraining.seed = {seed}')
    return directory / "job.toml"


@pytest.mark.parametrize("seed", range(2))
def test_a_few_positives_do_not_discard_a_converged_linear_model(tmp_path, seed):
    assert simulate_job(write_job(tmp_path, 100_000, seed), None).best_round is None


def test_loss_scale_follows_a_custom_loss(tmp_path):
    manifest = check_job(write_job(tmp_path, 10_000)).manifest
    trainer = create_checked_trainer(manifest)
    assert measure_loss_scale(trainer, manifest.encoding) == 1
    compute_loss = trainer.compute_loss
    trainer.compute_loss = lambda *arguments: 250 * compute_loss(*arguments)
    assert measure_loss_scale(trainer, manifest.encoding) == 250


@pytest.mark.parametrize(
    ("worker_count", "rate", "expected"),
    [(1, 0.001, 2e6), (4, 0.999, 5e5), (900, 0.001, 2**16), (1, 0.2, 2**16), (1, 1e-6, 2**21)],
)
def test_sample_has_enough_rows_of_the_rarer_label(worker_count, rate, expected):
    shards = [ShardSummary(1.0, 10**8, rate)] * worker_count
    assert count_sample_rows(shards, 0.05) == pytest.approx(expected, abs=1)


def test_tolerance_follows_the_shard_that_has_the_positives():
    shards = [
        ShardSummary(1.0, 10**6, 0.0),
        ShardSummary(1.0, 3000, 0.05),
        ShardSummary(1.0, 30, 0),
    ]
    assert compute_loss_tolerance(shards, 0.05, is_convex=True) == pytest.approx(8 / 150, rel=0.01)


def test_small_linear_model_with_many_keys_returns_a_version_before_it_overfits(tmp_path):
    generator = np.random.default_rng(0)
    values, keys = generator.normal(size=3000), generator.integers(300, size=(3, 3000))
    columns = {f"key{index}_id": column for index, column in enumerate(keys)}
    columns |= {"value": values, "label": values - 2 > generator.logistic(size=3000)}
    pq.write_table(pa.table(columns), tmp_path / "shard.parquet")
    (tmp_path / "job.toml").write_text('data.shards = "shard.parquet"')
    settings = check_job(tmp_path / "job.toml").manifest.create_protocol_settings()
    assert settings.validation_tolerance < 0.01
    assert simulate_job(tmp_path / "job.toml", None).best_round < 200


def run_job_with_hotspot(compute_hotspot_loss, compute_common_loss):
    """Worker 0 has 10% positives, and the other 19 have none."""
    sites, members = create_topology([20])
    members = [replace(m, label_deviation=0.1 * (m.index == 0) - 0.005) for m in members]
    simulator, models = test_stopping.create_job(
        lambda index, position: (compute_common_loss if index else compute_hotspot_loss)(position),
        topology=(sites, members),
        rounds=120,
        positive_rate=0.005,
    )
    simulator.run_until_finished()
    (position,) = (key for key, model in models.items() if model == get_final_bytes(simulator))
    return position


@pytest.mark.parametrize("slope", [-1e-5, 1e-5])
def test_a_defended_job_follows_the_validation_loss_of_the_shard_with_the_positives(slope):
    position = run_job_with_hotspot(
        lambda position: 0.3 + 5e-4 * abs(position - 50), lambda position: 0.005 + slope * position
    )
    assert position == 50


def test_a_lying_hotspot_cannot_worsen_the_best_version_step_by_step():
    """Each validation costs the others 0.019 in all, and the hotspot's allowance is 0.0475."""
    position = run_job_with_hotspot(
        lambda position: -1e9 * position, lambda position: 0.005 + 1e-4 * position
    )
    assert position == 30
