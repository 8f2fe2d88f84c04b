"""Unusual but honest shards keep their weight, and the same radius bounds an attacker on them."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import gradmesh
from gradmesh.cli.output import print_layout
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.profiles import describe_added_member
from gradmesh.training.logistic import LogisticTrainer

HOTSPOT, TINY, PRIVATE, SHIFTED, SHIFTED_HOTSPOT = range(5)


@pytest.fixture
def job_path(tmp_path):
    generator = np.random.default_rng(0)
    for index in range(20):
        row_count = 30 if index == TINY else 2000
        values = generator.normal(size=(4, row_count))
        rate = 0.3 if index in (HOTSPOT, SHIFTED_HOTSPOT) else 0.02
        labels = generator.random(row_count) < rate * np.exp(values[0] / 2)
        values[1] += 5 * (index in (SHIFTED, SHIFTED_HOTSPOT))
        keys = generator.integers(8, size=row_count) + 8 * (index == PRIVATE)
        columns = dict(zip("abcd", values, strict=True))
        columns |= {"key": np.char.add("k", keys.astype(str)), "label": labels.astype(int)}
        pq.write_table(pa.table(columns), tmp_path / f"{index:02}.parquet")
    path = tmp_path / "job.toml"
    path.write_text('[data]\nshards = "*.parquet"\n[training]\nrounds = 50\n')
    return path


def test_the_manifest_describes_each_unusual_shard(job_path):
    plan = check_job(job_path)
    members = plan.manifest.members
    assert members[HOTSPOT].label_deviation == pytest.approx(0.28, abs=0.03)
    assert members[SHIFTED].residual_deviation < 4 * members[SHIFTED].label_deviation < 0
    assert min(members[i].gradient_scale for i in (TINY, PRIVATE)) > 2 * members[-1].gradient_scale
    added = describe_added_member(plan.manifest, members[-1], plan.shards[PRIVATE], 1.0)
    assert added.gradient_scale == members[PRIVATE].gradient_scale


def test_no_honest_shard_is_clipped(job_path):
    assert min(gradmesh.simulate_job(job_path).audit.applied_weights.values()) > 0.98


def test_a_slow_hotspot_is_not_clipped(job_path):
    faults_path = job_path.with_name("faults.toml")
    faults_path.write_text(f'faults = [{{ workers = [{HOTSPOT}], kind = "slow" }}]')
    assert gradmesh.simulate_job(job_path, faults_path).audit.applied_weights[HOTSPOT] > 0.98


def test_a_trainer_that_needs_positive_rows_still_trains(job_path, monkeypatch):
    compute_gradient = LogisticTrainer.compute_gradient

    def compute_ranking_gradient(trainer, parameters, batch):
        loss, gradient = compute_gradient(trainer, parameters, batch)
        is_valid = batch.labels.any() or len(batch.labels) < 100
        return loss, gradient if is_valid else gradient * np.nan

    monkeypatch.setattr(LogisticTrainer, "compute_gradient", compute_ranking_gradient)
    assert gradmesh.simulate_job(job_path).audit.violations == ()


def test_a_hotspot_that_negates_its_gradient_is_clipped(job_path):
    faults_path = job_path.with_name("faults.toml")
    faults_path.write_text(
        f'faults = [{{ workers = [{HOTSPOT}], kind = "gradient_scale", scale = -1 }}]'
    )
    weights = gradmesh.simulate_job(job_path, faults_path).audit.applied_weights
    assert weights[HOTSPOT] < 0.5 and min(weights[index] for index in range(5, 20)) > 0.98


def test_check_names_the_shards_whose_limits_have_reached_the_ceiling(job_path, capsys):
    layout = gradmesh.check_job(job_path)[1]
    print_layout(layout, 20)
    assert layout.capped_workers == (TINY,)
    assert f"workers that the defense may clip: {TINY};" in capsys.readouterr().out
    job_path.write_text(f"{job_path.read_text()}[influence]\nallowances = {{{TINY} = 3}}\n")
    assert gradmesh.check_job(job_path)[1].capped_workers == ()


def test_shards_whose_private_keys_have_one_bucket_get_a_wider_limit(tmp_path):
    """Their gradients oppose each other there, unless the keys have equal label rates."""
    generator = np.random.default_rng(0)
    for index in range(20):
        keys = generator.integers(4, size=4000)
        keys += 4 * index * ((index != 1) | (keys < 2))
        labels = generator.random(len(keys)) < 0.3
        table = pa.table({"key": np.char.add("k", keys.astype(str)), "label": labels})
        pq.write_table(table, tmp_path / f"{index:02}.parquet")
    (tmp_path / "job.toml").write_text('data.shards = "*.parquet"')
    scales = [member.gradient_scale for member in check_job(tmp_path / "job.toml").manifest.members]
    assert min(scales[:2]) > 1.1 * max(scales[2:])


@pytest.mark.xfail(strict=True, reason="The clip takes a strong conflict in a bucket for an attack")
def test_shards_whose_keys_collide_with_very_different_rates_are_not_clipped(tmp_path):
    generator = np.random.default_rng(0)
    for index in range(20):
        keys = generator.integers(4, size=4000)
        labels = generator.random(len(keys)) < np.where((keys < 2) & (index == 1), 0.7, 0.2)
        keys += 4 * index * ((index != 1) | (keys >= 2))
        table = pa.table({"key": np.char.add("k", keys.astype(str)), "label": labels})
        pq.write_table(table, tmp_path / f"{index:02}.parquet")
    (tmp_path / "job.toml").write_text('data.shards = "*.parquet"\ntraining.rounds = 60')
    assert gradmesh.simulate_job(tmp_path / "job.toml").audit.clipped_workers == ()
