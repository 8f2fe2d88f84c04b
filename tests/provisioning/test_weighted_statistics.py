"""The statistics that stand for the objective include `data.weight_column`."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import gradmesh
from gradmesh.client.members import update_member
from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.statistics_file import write_statistics

NEGATIVE_WEIGHT = 40


def write_job(directory, rates, sampled_indexes=(), weighting="workers", row_count=200_000):
    (directory / "shards").mkdir(parents=True)
    for index, rate in enumerate(rates):
        generator = np.random.default_rng(index)
        labels, values = generator.random(row_count) < rate, generator.normal(size=row_count)
        factor = NEGATIVE_WEIGHT if index in sampled_indexes else 1
        weights = np.where(labels, 1.0, factor)
        table = pa.table({"value": values, "weight": weights, "label": labels})
        table = table.filter(labels | (np.arange(row_count) % factor == 0))
        pq.write_table(table, directory / "shards" / f"{index}.parquet")
    path = directory / "job.toml"
    path.write_text(
        f'[data]\nshards = "shards/*"\nweight_column = "weight"\nweighting = "{weighting}"\n'
        '[model]\nkind = "mlp"\n'
    )
    return path


@pytest.mark.parametrize("weighting", ["workers", "rows"])
@pytest.mark.parametrize("sampled_indexes", [(0, 1, 2), (1,)])
def test_sampled_negatives_give_the_defaults_of_the_whole_data(
    tmp_path, weighting, sampled_indexes
):
    rates = 0.004, 0.001, 0.001
    expected = check_job(write_job(tmp_path / "whole", rates, (), weighting)).manifest
    actual = check_job(write_job(tmp_path / "sampled", rates, sampled_indexes, weighting)).manifest
    assert actual.encoding.positive_rate == pytest.approx(expected.encoding.positive_rate, rel=0.01)
    assert actual.job.model.l2 == pytest.approx(expected.job.model.l2, rel=0.15)
    for member, reference in zip(actual.members, expected.members, strict=True):
        assert member.label_deviation == pytest.approx(reference.label_deviation, rel=0.02)


def test_a_sample_that_keeps_all_positives_needs_no_more_validation_rows(tmp_path):
    manifests = [
        check_job(write_job(tmp_path / name, [0.001], indexes, row_count=600_000)).manifest
        for name, indexes in (("whole", ()), ("sampled", (0,)))
    ]
    assert [manifest.job.training.validation_fraction for manifest in manifests] == [0.05] * 2
    whole, sampled = (item.create_protocol_settings().validation_tolerance for item in manifests)
    assert sampled == pytest.approx(whole, rel=0.1)


def test_an_updated_member_has_the_statistics_of_its_new_shard(workspace):
    tmp_path, addresses = workspace.path, json.dumps(workspace.reserve_addresses(2))
    job_path = write_job(tmp_path / "job", [0.01, 0.01], row_count=10_000)
    site = f'[[sites]]\nname = "a"\nworkers = 2\naddresses = {addresses}\n'
    job_path.write_text(job_path.read_text() + site)
    gradmesh.provision_job(job_path, tmp_path / "kits")
    write_job(tmp_path / "new", [0.2], [0], row_count=10_000)
    update_member(tmp_path / "kits", 1, data_path=tmp_path / "new/shards/0.parquet")
    member = load_kit(tmp_path / "kits" / "worker-0").create_membership().members[1]
    assert member.label_deviation == pytest.approx(0.19, abs=0.02)


def test_a_file_without_weighted_label_sums_still_provisions(tmp_path, caplog):
    job_path, path = write_job(tmp_path, [0.01], [0]), tmp_path / "statistics" / "0.json"
    statistics = write_statistics(job_path, tmp_path / "shards" / "0.parquet", path)
    assert check_job(job_path, path.parent).manifest.encoding.positive_rate < 0.011
    content = json.loads(path.read_text())
    del content["statistics"]["label_weights"]
    path.write_text(json.dumps(content))
    encoding = check_job(job_path, path.parent).manifest.encoding
    assert encoding.positive_rate == statistics.positive_count / statistics.row_count
    assert "no weighted label rate" in caplog.text


def test_a_file_does_not_give_the_value_of_a_single_row(tmp_path):
    secret, is_first = 1234.56, np.arange(500) == 0
    columns = {"refund": secret * is_first, "weight": np.where(is_first, secret, 1.0)}
    pq.write_table(pa.table(columns | {"label": is_first}), tmp_path / "shard.parquet")
    (tmp_path / "job.toml").write_text('[data]\nshards = "*.parquet"\nweight_column = "weight"')
    paths = (tmp_path / name for name in ("job.toml", "shard.parquet", "0.json"))
    statistics = write_statistics(*paths)
    distribution, weights = statistics.columns["refund"].distribution, statistics.label_weights
    estimates = (
        500 * distribution.mean,
        (500 * (distribution.variance + distribution.mean**2)) ** 0.5,
        weights.sums[1],
        weights.squared_sums[1] ** 0.5,
        statistics.weight_sum - weights.sums[0],
    )
    assert all(1 < abs(estimate - secret) < 0.1 * secret for estimate in estimates)
