from contextlib import closing
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from gradmesh.data.encoding import FeatureEncoding, NumericFeature
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.validation import split_shard

ENCODING = FeatureEncoding(
    label="label", positive_rate=0.5, numeric_features=(NumericFeature(name="value"),)
)


def write_values(directory, name, values):
    (directory / "shard").mkdir(exist_ok=True)
    values = np.array(values, np.int64)
    pq.write_table(pa.table({"value": values, "label": values % 2}), directory / "shard" / name)


def open_shard(directory, batch_size=64):
    path = directory / "shard"
    create_sampler = partial(ShardSampler, path, ENCODING, batch_size, 0)
    return closing(
        GrowingShard(path, ENCODING, create_sampler, directory, directory / "cache", print)
    )


def list_values(batch):
    return batch.numeric[:, 0].astype(int).tolist()


def read_values(source, steps):
    return {value for step_index in steps for value in list_values(source.read_batch(step_index))}


@pytest.mark.parametrize("batch_size", [1, 64, 512])
def test_each_row_is_either_trained_on_or_validated(tmp_path, batch_size):
    write_values(tmp_path, "a.parquet", range(300))
    with open_shard(tmp_path, batch_size) as shard:
        source, validation = split_shard(shard, 0.1, None)
        assert len(validation.labels) == 30
        assert sorted([*read_values(source, range(600)), *list_values(validation)]) == [*range(300)]
        assert all(len(source.read_batch(step_index).labels) for step_index in range(600))


def test_validation_rows_survive_new_files_and_a_restart(tmp_path):
    write_values(tmp_path, "a.parquet", range(300))
    with open_shard(tmp_path) as shard:
        expected = list_values(split_shard(shard, 0.1, tmp_path)[1])
    (tmp_path / "shard" / "a.parquet").unlink()
    write_values(tmp_path, "compacted.parquet", range(499, -1, -1))
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        assert list_values(validation) == expected
        values, validation = read_values(source, range(100, 140)), source.validation_rows
    assert values == set(range(500)) - set(list_values(validation))
    assert {value for value in list_values(validation) if value < 300} == set(expected)
    assert len(validation.labels) == 50


def test_corrupt_file_is_replaced_by_the_same_rows(tmp_path):
    write_values(tmp_path, "a.parquet", range(300))
    with open_shard(tmp_path) as shard:
        split_shard(shard, 0.1, tmp_path)
        (path,) = tmp_path.glob("validation-*")
        expected = path.read_bytes()
        path.write_bytes(expected[:-1] + b"\xff")
        split_shard(shard, 0.1, tmp_path)
        assert path.read_bytes() == expected


def test_frequent_row_is_never_withheld_from_training(tmp_path):
    write_values(tmp_path, "a.parquet", [*range(10)] * 30)
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, None)
        assert len(validation.labels) == 30
        assert read_values(source, range(10)) == set(range(10))


@pytest.mark.parametrize("row_count", [0, 1, 9])
def test_tiny_shard_is_trained_on_in_full(tmp_path, row_count):
    write_values(tmp_path, "a.parquet", range(row_count))
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        assert len(validation.labels) == 0
        assert read_values(source, range(2)) == set(range(row_count))
