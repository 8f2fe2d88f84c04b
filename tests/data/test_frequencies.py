import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from gradmesh.data.config import DataConfig
from gradmesh.data.frequencies import KeyCounts
from gradmesh.data.merged_statistics import merge_frequencies, merge_statistics
from gradmesh.data.reader import read_all
from gradmesh.data.statistics import compute_statistics


def write_shards(directory, row_counts):
    generator, paths = np.random.default_rng(0), []
    for index, row_count in enumerate(row_counts):
        columns = {
            "channel": [f"c{(key + index) % 7}" for key in generator.zipf(2, row_count)],
            "merchant": [f"m{key % 900}" for key in generator.zipf(1.2, row_count) + 40 * index],
            "label": generator.integers(0, 2, row_count),
        }
        paths.append(directory / f"{index}.parquet")
        pq.write_table(pa.table(columns), paths[-1], row_group_size=5000)
    return paths


@pytest.mark.parametrize("weighting", ["workers", "rows"])
@pytest.mark.parametrize("max_bucket_count", [4096, 100, 10**6])
def test_frequencies_match_the_encoded_rows(tmp_path, weighting, max_bucket_count):
    paths = write_shards(tmp_path, [30_000, 3000, 300])
    config = DataConfig(shards="*", weighting=weighting, max_bucket_count=max_bucket_count)
    shards = [compute_statistics(path, config) for path in paths]
    encoding = merge_statistics(shards, config)
    buckets = [read_all(path, encoding).categorical for path in paths]
    expected = np.average(
        [np.bincount(b.ravel(), minlength=encoding.bucket_count) / len(b) for b in buckets],
        weights=[len(b) if weighting == "rows" else 1 for b in buckets],
        axis=0,
    )
    frequencies = merge_frequencies(shards, config, encoding)
    actual = [frequencies.get(bucket, 0.0) for bucket in range(encoding.bucket_count)]
    assert actual == pytest.approx(expected, abs=0.003)


def test_statistics_without_counts_give_even_frequencies(tmp_path):
    config = DataConfig(shards="*")
    shard = compute_statistics(write_shards(tmp_path, [3000])[0], config)
    for name, column in shard.columns.items():
        shard.columns[name] = msgspec.structs.replace(column, key_counts=KeyCounts())
    frequencies = merge_frequencies([shard], config, merge_statistics([shard], config))
    assert frequencies == dict.fromkeys(range(8), 0.125)


def test_a_column_with_many_keys_reports_only_residues(tmp_path):
    shard = compute_statistics(write_shards(tmp_path, [30_000])[0], DataConfig(shards="*"))
    counts = shard.columns["merchant"].key_counts
    assert not counts.by_digest
    assert len(counts.by_residue) == 256 and max(counts.by_residue) < 2**20


def test_frequent_keys_of_shards_with_few_keys_do_not_share_buckets(tmp_path):
    def write_keys(name, first_key, key_count):
        keys = [f"k{first_key + index % key_count}" for index in range(25 * key_count)]
        labels = np.arange(len(keys)) % 2
        pq.write_table(pa.table({"key": keys, "label": labels}), path := tmp_path / name)
        return path

    config = DataConfig(shards="*")
    paths = [write_keys(f"{index}.parquet", 20 * index, 20) for index in range(20)]
    encoding = merge_statistics([compute_statistics(path, config) for path in paths], config)
    known = np.unique([read_all(path, encoding).categorical for path in paths])
    new = np.unique(read_all(write_keys("new.parquet", 400, 100), encoding).categorical)
    assert len(known) == 400 and len(new) > 90 and not np.isin(new, known).any()
