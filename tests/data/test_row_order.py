"""Any run of batches represents the shard, wherever its rare label is stored."""

from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.data import segments
from gradmesh.data.config import DataConfig
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import CategoricalFeature, FeatureEncoding, NumericFeature
from gradmesh.data.memo import Memo
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.sources import Source

pytestmark = pytest.mark.usefixtures("scale_down_segments")

ROW_COUNT, BATCH_SIZE, INTERVAL_COUNT = 400_000, 1000, 8
ENCODING = FeatureEncoding(
    label="label", positive_rate=0.01, numeric_features=(NumericFeature(name="row"),)
)
ROWS = np.arange(ROW_COUNT)
RARE_ROWS = {
    "sorted": ROWS >= ROW_COUNT - 4000,
    "partly-sorted": (ROWS >= ROW_COUNT - 3000) | (ROWS % 400 == 0),
    "bursts": (ROWS % 150_000 // 1000 == 77) | (ROWS % 400 == 0),
}


def write_shard(write_file, labels, suffix="parquet", file_count=1):
    for index, rows in enumerate(np.split(ROWS, file_count)):
        columns = {"row": rows, "label": labels[rows]}
        path = write_file(f"shard/{index}.{suffix}", columns, row_group_size=1000)
    return path.parent


def read_rows(path, steps, cache_name="cache"):
    cache = path.parent / cache_name
    with closing(ShardSampler(path, ENCODING, BATCH_SIZE, 0, cache, memory_bytes=400_000)) as shard:
        return np.concatenate([shard.read_batch(step).numeric[:, 0] for step in steps]).astype(int)


@pytest.mark.parametrize("order", RARE_ROWS)
@pytest.mark.parametrize("rare_label", [True, False])
@pytest.mark.parametrize(("suffix", "file_count"), [("parquet", 1), ("parquet", 50), ("csv", 1)])
def test_each_part_of_an_epoch_has_its_share_of_the_rare_label(
    write_file, order, rare_label, suffix, file_count
):
    is_rare = RARE_ROWS[order]
    path = write_shard(write_file, is_rare == rare_label, suffix, file_count)
    rows = read_rows(path, range(ROW_COUNT // BATCH_SIZE))
    np.testing.assert_array_equal(np.sort(rows), ROWS)
    rates = is_rare[rows].reshape(INTERVAL_COUNT, -1).mean(axis=1)
    # An interval has 500 rare rows, and a block of the cache holds up to 32 of them.
    np.testing.assert_allclose(rates, is_rare.mean(), rtol=0.25)


def test_label_partitions_are_mixed(write_file):
    write_file("shard/label=0/a.parquet", {"row": ROWS[4000:]}, row_group_size=1000)
    path = write_file("shard/label=1/a.parquet", {"row": ROWS[:4000]}).parent.parent
    assert np.mean(read_rows(path, range(50)) < 4000) == pytest.approx(0.01, rel=0.15)


@pytest.mark.parametrize("change", [None, "damage", "rewrite"])
def test_restart_reuses_the_plan_unless_it_may_be_wrong(write_file, monkeypatch, change):
    path = write_shard(write_file, RARE_ROWS["bursts"], file_count=50)
    read_rows(path, [500])
    if change == "damage":
        (plan_path,) = (path.parent / "cache").glob("row-groups*")
        plan_path.write_bytes(plan_path.read_bytes()[:-32])
    elif change == "rewrite":
        write_file("shard/1.parquet", {"row": [0, 1], "label": [0, 1]})
    expected = read_rows(path, [500], "new-cache")
    if change is None:
        monkeypatch.delattr(segments, "open_parquet")
        monkeypatch.delattr(segments, "iterate_group_slices")
    np.testing.assert_array_equal(read_rows(path, [500]), expected)


@pytest.mark.parametrize("layout", ["sorted", "partitioned", "mixed"])
def test_shard_sorted_by_a_key_mixes_all_keys(write_file, tmp_path, layout):
    keys = ROWS % 200 if layout == "mixed" else ROWS // 2000
    for index, rows in enumerate(np.split(ROWS, 200)):
        columns = {"row": rows, "label": rows % 2, "mcc": keys[rows]}
        directory = f"mcc={columns.pop('mcc')[0]}" if layout == "partitioned" else index
        write_file(f"shard/{directory}/a.parquet", columns, row_group_size=1000)
    feature = CategoricalFeature(name="mcc", bucket_count=1024)
    arguments = replace(ENCODING, categorical_features=(feature,)), BATCH_SIZE, 0, tmp_path / "c"
    with closing(ShardSampler(tmp_path / "shard", *arguments, memory_bytes=400_000)) as shard:
        rows = np.concatenate([shard.read_batch(step).numeric[:, 0] for step in range(10)])
    assert len(np.unique(keys[rows.astype(int)])) == 200
    assert any(tmp_path.glob("c/rows-*")) == (layout != "mixed")


@pytest.mark.parametrize("has_statistics", [False, True])
def test_shard_in_segments_mixes_keys_that_are_partitioned_by_hash(write_file, has_statistics):
    keys = ROWS // 2000 + 200 * (ROWS % 2)
    columns = {"row": ROWS, "label": ROWS % 2, "mcc": keys}
    path = write_file("a.parquet", columns, row_group_size=1000, write_statistics=has_statistics)
    feature = CategoricalFeature(name="mcc", bucket_count=1024)
    encoding = replace(ENCODING, categorical_features=(feature,))
    with closing(ShardSampler(path, encoding, BATCH_SIZE, 0, memory_bytes=400_000)) as shard:
        rows = np.concatenate([shard.read_batch(step).numeric[:, 0] for step in range(20)])
    assert len(np.unique(keys[rows.astype(int)])) == 400


@pytest.mark.parametrize(
    "keys",
    [np.random.default_rng(0).zipf(1.1, ROW_COUNT) % 2**20, ROWS // 5, ROWS // 50_000],
    ids=["long-tail", "short-sessions", "keys-that-reach-every-segment"],
)
def test_shard_that_segments_represent_is_not_cached_whole(write_file, keys):
    columns = {"row": ROWS, "label": ROWS % 2, "key": keys}
    path = write_file("a.parquet", columns, row_group_size=1000)
    feature = CategoricalFeature(name="key", bucket_count=2**20)
    encoding = replace(ENCODING, categorical_features=(feature,))
    sources, config = [Source(DataFile(path))], DataConfig(shards="*")
    assert segments.plan_segments(sources, encoding, config, 50_000, Memo())[1] == 12
