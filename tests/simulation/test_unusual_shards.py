"""Whole jobs in which the statistics give the last worker a wide limit, or are outdated."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from benchmarks.attacks.unusual_shards import ShardSpec, write_shard
from gradmesh.provisioning.preflight import check_job
from gradmesh.simulation import job_simulation

LAST, ROW_COUNT = 19, 8000
IS_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def write_rows(path, row_count, rate, seed, new_key_fraction=0.0, negative_weight=1):
    generator = np.random.default_rng(seed)
    labels, keys = generator.random(row_count) < rate, generator.integers(40, size=row_count)
    keys[generator.random(row_count) < new_key_fraction] = 40
    columns = {name: generator.normal(0.7 * labels) for name in "abcd"}
    columns |= {"key": np.char.add("k", keys.astype(str)), "label": labels}
    table = pa.table(columns | {"weight": np.where(labels, 1.0, negative_weight)})
    pq.write_table(table.filter(labels | (np.arange(row_count) % negative_weight == 0)), path)


def write_job(directory, rate, last_rate, last_row_count=ROW_COUNT, **options):
    for index in range(LAST):
        write_rows(directory / f"shard-{index}.parquet", ROW_COUNT, rate, index)
    write_rows(directory / f"shard-{LAST}.parquet", last_row_count, last_rate, LAST, **options)
    write_rows(directory / "holdout.parquet", 100_000, rate, 99)
    (path := directory / "job.toml").write_text(
        '[data]\nshards = "shard-*"\nholdout = "holdout.parquet"\nweight_column = "weight"\n'
        "[training]\nrounds = 130\n"
    )
    return path


@pytest.mark.parametrize(
    ("options", "attack"),
    [
        ({"rate": 0.003, "last_rate": 0.2}, "gradient_scale"),
        ({"rate": 0.01, "last_rate": 0.01, "last_row_count": 60}, "label_flip"),
        ({"rate": 0.01, "last_rate": 0.01, "negative_weight": 40}, "label_flip"),
    ],
    ids=["hotspot", "tiny", "sampled"],
)
def test_an_attack_on_an_unusual_shard_stays_within_the_bound(tmp_path, options, attack):
    job_path, faults_path = write_job(tmp_path, **options), tmp_path / "faults.toml"
    faults_path.write_text(f'faults = [{{ workers = [{LAST}], kind = "{attack}", scale = 10 }}]')
    reference, report = (job_simulation.simulate_job(job_path, x) for x in (None, faults_path))
    rate = (LAST * options["rate"] + options["last_rate"]) / 20
    constant_loss = -rate * np.log(rate) - (1 - rate) * np.log1p(-rate)
    assert report.metrics.log_loss - reference.metrics.log_loss < 0.2 * constant_loss
    assert report.audit.clipped_workers == (LAST,)


def test_a_networks_hotspot_that_has_most_frauds_is_not_named(tmp_path):
    for index in range(20):
        spec = ShardSpec(0.2 if index == LAST else 0.0005, ROW_COUNT)
        write_shard(tmp_path / f"{index:02}.parquet", spec, (), np.random.default_rng(index))
    (path := tmp_path / "job.toml").write_text(
        'data = { shards = "*.parquet", weight_column = "weight" }\nmodel.kind = "mlp"\n'
        "[training]\nrounds = 130\nbatch_size = 512\nearly_stopping = false\n"
    )
    assert job_simulation.simulate_job(path).audit.applied_weights[LAST] > 0.99


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an attack can have those pushes")
def test_a_hotspot_whose_frauds_have_their_own_pattern_is_not_clipped(tmp_path):
    for index in range(20):
        spec = ShardSpec(0.1 if index == LAST else 0.01, ROW_COUNT, has_own_pattern=index == LAST)
        write_shard(tmp_path / f"{index:02}.parquet", spec, (), np.random.default_rng(index))
    (path := tmp_path / "job.toml").write_text(
        'data = { shards = "*.parquet", weight_column = "weight" }\n[training]\nrounds = 130\n'
    )
    assert job_simulation.simulate_job(path).audit.clipped_workers == ()


def test_a_hotspot_whose_keys_a_network_has_not_fitted_is_not_clipped(tmp_path):
    for index in range(20):
        spec = ShardSpec(0.1 if index == LAST else 0.01, ROW_COUNT, has_own_pattern=index == LAST)
        cards, generator = range(20 * index, 20 * index + 20), np.random.default_rng(index)
        write_shard(tmp_path / f"{index:02}.parquet", spec, cards, generator)
    (path := tmp_path / "job.toml").write_text(
        'data = { shards = "*.parquet", weight_column = "weight" }\nmodel.kind = "mlp"\n'
        '[training]\nrounds = 80\noptimizer = "sgd"\nearly_stopping = false\n'
    )
    assert job_simulation.simulate_job(path).audit.clipped_workers == ()


@pytest.mark.parametrize("min_weight", [0.8, pytest.param(0.98, marks=IS_OPEN)])
def test_shards_with_frauds_keep_their_weight_if_most_have_none(tmp_path, min_weight):
    for index in range(20):
        write_rows(tmp_path / f"{index:02}.parquet", ROW_COUNT, 0.02 * (index < 8), index)
    (path := tmp_path / "job.toml").write_text(
        'data = { shards = "*.parquet", weight_column = "weight" }\n'
        '[training]\nrounds = 40\noptimizer = "momentum"\nearly_stopping = false\n'
    )
    assert min(job_simulation.simulate_job(path).audit.applied_weights.values()) > min_weight


@pytest.mark.parametrize(
    ("reference_rate", "max_increase"), [(0.001, 0.1), pytest.param(0.1, 0.5, marks=IS_OPEN)]
)
def test_an_honest_hotspot_if_another_withholds_46_percent_of_the_frauds(
    tmp_path, monkeypatch, reference_rate, max_increase
):
    """In the reference job, the other shard has `reference_rate`, and so have its statistics."""

    def write_last_shard(rate):
        write_rows(tmp_path / f"shard-{LAST}.parquet", ROW_COUNT, rate, LAST)

    for index in range(LAST):
        write_rows(tmp_path / f"shard-{index}.parquet", ROW_COUNT, 0.001 if index else 0.1, index)
    write_rows(tmp_path / "holdout.parquet", 50_000, 0.1, 99)
    (path := tmp_path / "job.toml").write_text(
        '[data]\nshards = "shard-*"\nholdout = "holdout.parquet"\nweight_column = "weight"\n'
        "[training]\nrounds = 40\nearly_stopping = false\n"
    )
    write_last_shard(reference_rate)
    reference = job_simulation.simulate_job(path)
    write_last_shard(0.1)
    plan = check_job(path)
    monkeypatch.setattr(job_simulation, "check_job", lambda _: plan)
    write_last_shard(0.001)
    increase = job_simulation.simulate_job(path).metrics.log_loss - reference.metrics.log_loss
    rate = plan.manifest.encoding.positive_rate
    assert increase < max_increase * (-rate * np.log(rate) - (1 - rate) * np.log1p(-rate))


def test_a_key_that_is_new_since_provisioning_gets_nobody_clipped(tmp_path, monkeypatch):
    job_path = write_job(tmp_path, 0.03, 0.03)
    job_path.write_text(f"{job_path.read_text()}[model]\nl2 = 1e-6\n")
    plan = check_job(job_path)
    monkeypatch.setattr(job_simulation, "check_job", lambda _: plan)
    write_rows(tmp_path / f"shard-{LAST}.parquet", ROW_COUNT, 0.03, LAST, new_key_fraction=1.0)
    assert job_simulation.simulate_job(job_path).audit.clipped_workers == ()


def test_heavy_tailed_weights_keep_the_predicted_rate(tmp_path):
    generator, tables = np.random.default_rng(1), []
    for index in range(20):
        labels = generator.random(60_000) < 0.01
        weights = generator.lognormal(0, 2, len(labels))
        if index < 2:
            weights[labels.argmax()] = 0.03 * weights.sum()
        columns = {name: generator.normal(0.7 * labels) for name in "abcd"}
        tables.append(pa.table(columns | {"label": labels, "weight": weights / weights.mean()}))
        pq.write_table(tables[-1], tmp_path / f"shard-{index}.parquet")
    pq.write_table(pa.concat_tables(tables), tmp_path / "holdout.parquet")
    (path := tmp_path / "job.toml").write_text(
        '[data]\nshards = "shard-*"\nholdout = "holdout.parquet"\nweight_column = "weight"\n'
        "[training]\nrounds = 120\nlocal_steps = 1\nbatch_size = 512\nearly_stopping = false\n"
    )
    defended = job_simulation.simulate_job(path).metrics
    path.write_text(f"{path.read_text()}[influence]\nenabled = false\n")
    undefended = job_simulation.simulate_job(path).metrics
    assert defended.predicted_rate == pytest.approx(undefended.predicted_rate, rel=0.01)
