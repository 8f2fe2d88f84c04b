import threading

import numpy as np
import pytest

from gradmesh.data import sampler as sampler_module
from gradmesh.data.encoding import FeatureEncoding, NumericFeature
from gradmesh.data.sampler import ShardSampler
from gradmesh.errors import GradmeshError

pytestmark = pytest.mark.usefixtures("scale_down_segments")

ROW_COUNT = 40_003
BATCH_SIZE = 256
EPOCH_STEP_COUNT = -(-ROW_COUNT // BATCH_SIZE)
ROW_BYTES = 8
ENCODING = FeatureEncoding(
    label="label", positive_rate=0.1, numeric_features=(NumericFeature(name="row"),)
)
# File name, Parquet row group size, and the number of rows that fit in memory.
LAYOUTS = {
    "memory": ("a.parquet", ROW_COUNT, ROW_COUNT),
    "one-row-group": ("a.parquet", ROW_COUNT, 12_000),
    "csv": ("a.csv.gz", None, 12_000),
    "segments-in-memory": ("a.parquet", 100, 12_000),
    "segments-in-cache": ("a.parquet", 300, 6000),
}


@pytest.fixture
def create_sampler(tmp_path, write_file):
    """Return a factory for samplers over one shard, whose only feature is the row index."""
    samplers = []

    def create_for_layout(layout, *, is_label_sorted=False, seed=0, has_cache=True):
        # The cache directory belongs to one sampler at a time.
        for sampler in samplers:
            sampler.close()
        name, row_group_size, max_row_count = LAYOUTS[layout]
        if not (tmp_path / name).exists():
            rows = np.arange(ROW_COUNT)
            labels = rows < ROW_COUNT // 10 if is_label_sorted else rows % 10 == 0
            write_file(name, {"row": rows, "label": labels}, row_group_size=row_group_size)
        cache = tmp_path / "cache" if has_cache else None
        memory_bytes = max_row_count * ROW_BYTES
        path = tmp_path / name
        samplers.append(
            ShardSampler(path, ENCODING, BATCH_SIZE, seed, cache, memory_bytes=memory_bytes)
        )
        return samplers[-1]

    return create_for_layout


def read_rows(sampler, steps):
    return np.array([sampler.read_batch(step).numeric[:, 0] for step in steps]).astype(int)


def compute_variance_ratio(batches):
    """Return the variance of batch means relative to that of independent sampling."""
    return batches.mean(axis=1).var() * BATCH_SIZE / batches.var()


@pytest.mark.parametrize("layout", LAYOUTS)
def test_each_epoch_holds_every_row_once_in_a_new_order(create_sampler, layout):
    rows = read_rows(create_sampler(layout), range(2 * EPOCH_STEP_COUNT)).ravel()
    epochs = rows[: 2 * ROW_COUNT].reshape(2, ROW_COUNT)
    assert (np.sort(epochs) == np.arange(ROW_COUNT)).all()
    assert np.mean(epochs[0] == epochs[1]) < 0.01


@pytest.mark.parametrize("layout", LAYOUTS)
def test_batches_after_a_restart_equal_those_of_an_unbroken_run(create_sampler, layout):
    expected = read_rows(create_sampler(layout), range(2 * EPOCH_STEP_COUNT))
    steps = [200, 3, EPOCH_STEP_COUNT - 1, 201, 0]
    for has_cache in (True, False):
        actual = read_rows(create_sampler(layout, has_cache=has_cache), steps)
        np.testing.assert_array_equal(actual, expected[steps])
    assert (read_rows(create_sampler(layout, seed=1), steps) != expected[steps]).mean() > 0.9


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("is_label_sorted", [False, True])
def test_sorted_file_is_well_shuffled(create_sampler, layout, is_label_sorted):
    rows = read_rows(create_sampler(layout, is_label_sorted=is_label_sorted), range(300))
    assert compute_variance_ratio(rows) < 1.5
    if is_label_sorted:
        assert compute_variance_ratio(rows < ROW_COUNT // 10) < 1.5


def test_variance_ratio_detects_file_order():
    assert compute_variance_ratio(np.arange(100 * BATCH_SIZE).reshape(100, BATCH_SIZE)) > 100


def test_labels_stay_with_their_rows(create_sampler):
    batch = create_sampler("csv").read_batch(10**12)
    np.testing.assert_array_equal(batch.labels, batch.numeric[:, 0] % 10 == 0)


def test_first_batch_decodes_only_one_segment(create_sampler, monkeypatch):
    row_counts, pack_rows = [], sampler_module.pack_rows
    monkeypatch.setattr(
        sampler_module,
        "pack_rows",
        lambda batch: row_counts.append(len(batch.labels)) or pack_rows(batch),
    )
    create_sampler("segments-in-memory").read_batch(0)
    assert 0 < sum(row_counts) < ROW_COUNT / 5


@pytest.mark.parametrize("layout", ["segments-in-memory", "segments-in-cache"])
def test_later_segments_are_decoded_on_another_thread(create_sampler, layout, monkeypatch):
    sampler = create_sampler(layout)
    sampler.read_batch(0)
    threads, pack_rows = set(), sampler_module.pack_rows
    monkeypatch.setattr(
        sampler_module,
        "pack_rows",
        lambda batch: threads.add(threading.current_thread()) or pack_rows(batch),
    )
    read_rows(sampler, range(1, 2 * EPOCH_STEP_COUNT))
    assert threads and threading.current_thread() not in threads


def test_restart_reuses_the_cache(create_sampler, monkeypatch):
    expected = read_rows(create_sampler("csv"), [5])
    monkeypatch.setattr(sampler_module, "encode_file", pytest.fail)
    np.testing.assert_array_equal(read_rows(create_sampler("csv"), [5]), expected)


@pytest.mark.parametrize(
    "damage_file",
    [
        lambda path: path.write_bytes(path.read_bytes()[:-8]),
        lambda path: path.write_bytes(bytes(5000) + path.read_bytes()[5000:]),
        lambda path: path.unlink(),
    ],
    ids=["truncated", "zeroed", "deleted"],
)
def test_damaged_cache_is_rebuilt(tmp_path, create_sampler, damage_file):
    expected = read_rows(create_sampler("csv"), range(EPOCH_STEP_COUNT))
    sampler = create_sampler("csv")
    (path,) = (tmp_path / "cache").iterdir()
    damage_file(path)
    np.testing.assert_array_equal(read_rows(sampler, range(EPOCH_STEP_COUNT)), expected)


def test_cache_of_a_replaced_shard_is_not_used(create_sampler, write_file):
    create_sampler("csv")
    write_file("a.csv.gz", {"row": [-1] * 20_000, "label": [0] * 20_000})
    assert (read_rows(create_sampler("csv"), [0]) == -1).all()


def test_unwritable_cache_is_reported(create_sampler, write_file):
    write_file("cache", "not a directory")
    with pytest.raises(GradmeshError, match="cannot write the shuffle cache"):
        create_sampler("csv")


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
@pytest.mark.parametrize("row_count", [0, 1, BATCH_SIZE])
def test_small_shard_gives_all_of_its_rows(write_file, name, row_count):
    path = write_file(name, {"row": np.arange(row_count), "label": np.zeros(row_count)})
    sampler = ShardSampler(path, ENCODING, BATCH_SIZE, seed=0)
    sampler.read_batch(6).numeric.fill(-1)
    batch = sampler.read_batch(7)
    assert batch.numeric[:, 0].tolist() == list(range(row_count))
    assert (batch.categorical.shape, batch.labels.shape) == ((row_count, 0), (row_count,))
