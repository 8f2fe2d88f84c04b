import threading

import numpy as np
import pytest

from gradmesh.data import early_batches, fast_start, segments
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import FeatureEncoding, NumericFeature
from gradmesh.data.fast_start import open_sampler
from gradmesh.data.reader import encode_file
from gradmesh.data.sampler import ShardSampler
from gradmesh.errors import InputError

BATCH_SIZE = 50
ROW_COUNT = 40_000
EPOCH_STEP_COUNT = ROW_COUNT // BATCH_SIZE
OPTIONS = {"memory_bytes": 64_000}
ENCODING = FeatureEncoding(
    label="label", positive_rate=0.1, numeric_features=(NumericFeature(name="row"),)
)
# The suffix, and the first row of each file but the first.
LAYOUTS = {
    "one-csv": (".csv", []),
    "uneven-csv": (".csv", [0, 10, 3000, 30_000]),
    "uneven-parquet": (".parquet", [*range(0, 10_000, 200), *range(10_000, ROW_COUNT, 2000)]),
}


@pytest.fixture(autouse=True)
def scale_down_limits(monkeypatch):
    monkeypatch.setattr(fast_start, "MIN_SHARD_BYTES", 1000)
    monkeypatch.setattr(early_batches, "SLICE_BYTES", 256)


@pytest.fixture
def write_shard(tmp_path, write_file):
    def write_layout(layout, *, is_label_sorted=False, note="a"):
        suffix, starts = LAYOUTS[layout]
        for index, rows in enumerate(np.split(np.arange(ROW_COUNT), starts)):
            labels = rows < ROW_COUNT // 10 if is_label_sorted else rows % 10 == 0
            # Equally long lines would hide a bias toward short ones.
            notes = [note * (1 + 3 * (row >= ROW_COUNT // 2)) for row in rows]
            columns = {"row": rows, "note": notes, "label": labels}
            write_file(f"shard/{index}{suffix}", columns, row_group_size=100)
        return tmp_path / "shard"

    return write_layout


def read_rows(create, path, steps, seed=0):
    sampler = create(path, ENCODING, BATCH_SIZE, seed, path.parent / "cache", **OPTIONS)
    try:
        return np.array([sampler.read_batch(step).numeric[:, 0] for step in steps]).astype(int)
    finally:
        sampler.close()


@pytest.mark.parametrize("layout", LAYOUTS)
def test_early_batches_do_not_wait_for_the_whole_shard(write_shard, monkeypatch, layout):
    def wait_for_close(files, label, max_row_count, cancellation):
        assert threading.current_thread() is not threading.main_thread()
        cancellation.wait()
        return segments.plan_segments(files, label, max_row_count, cancellation)

    monkeypatch.setattr("gradmesh.data.sampler.plan_segments", wait_for_close)
    rows = read_rows(open_sampler, write_shard(layout), range(40))
    assert len(np.unique(rows)) == rows.size
    assert np.histogram(rows, 4, (0, ROW_COUNT))[0] / rows.size == pytest.approx(0.25, abs=0.07)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_restart_gives_the_same_batches(write_shard, layout):
    path, steps = write_shard(layout), [700, 3, 1200, 64, 0, 801]
    expected = read_rows(open_sampler, path, range(1201))[steps]
    np.testing.assert_array_equal(read_rows(open_sampler, path, steps), expected)
    np.testing.assert_array_equal(read_rows(ShardSampler, path, [1200]), expected[2:3])
    assert not np.array_equal(read_rows(open_sampler, path, [3], seed=1), expected[1:2])


@pytest.mark.parametrize("layout", ["one-csv", "uneven-csv"])
def test_first_epoch_of_csv_has_almost_every_row_once(write_shard, layout):
    rows = read_rows(open_sampler, write_shard(layout), range(EPOCH_STEP_COUNT))
    assert len(np.unique(rows)) > 0.96 * ROW_COUNT
    assert rows.mean() == pytest.approx(ROW_COUNT / 2, rel=0.01)


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
@pytest.mark.parametrize("size", [1, 5, 7, 1000])
def test_each_row_starts_in_exactly_one_byte_range(write_file, line_end, size):
    text = line_end.join(["\ufefftitle", "row,label", *(f'"{row**3}",1' for row in range(12))])
    path = write_file("a.csv", text)
    rows = [
        row
        for start in range(0, path.stat().st_size, size)
        for batch in encode_file(DataFile(path), ENCODING, byte_ranges=[range(start, start + size)])
        for row in batch.numeric[:, 0]
    ]
    assert rows == [row**3 for row in range(12)]


@pytest.mark.parametrize(
    ("layout", "options"),
    [
        ("one-csv", {"is_label_sorted": True}),
        ("uneven-parquet", {"is_label_sorted": True}),
        ("one-csv", {"note": "a\n-1,b,1\n"}),
    ],
)
def test_unrepresentative_or_ambiguous_parts_are_not_used(write_shard, layout, options):
    path = write_shard(layout, **options)
    expected = read_rows(ShardSampler, path, range(5))
    np.testing.assert_array_equal(read_rows(open_sampler, path, range(5)), expected)


def test_invalid_row_is_reported_with_its_number(write_shard):
    path = write_shard("one-csv")
    with (path / "0.csv").open("a") as file:
        file.write("x,a,1\n")
    with pytest.raises(InputError, match=f"data row {ROW_COUNT + 1}"):
        read_rows(open_sampler, path, range(EPOCH_STEP_COUNT + 50))


@pytest.mark.parametrize("change", [None, "damage", "rewrite"])
def test_restart_reuses_the_footers_unless_they_may_be_wrong(
    write_shard, write_file, monkeypatch, change
):
    path = write_shard("uneven-parquet")
    read_rows(ShardSampler, path, [500])
    if change == "damage":
        (plan_path,) = (path.parent / "cache").glob("row-groups*")
        plan_path.write_bytes(plan_path.read_bytes()[:-24])
    elif change == "rewrite":
        write_file("shard/1.parquet", {"row": [0, 1], "label": [0, 1]})
    expected = ShardSampler(path, ENCODING, BATCH_SIZE, 0, **OPTIONS).read_batch(500)
    if change is None:
        monkeypatch.delattr(segments, "list_row_groups")
    assert read_rows(ShardSampler, path, [500])[0].tolist() == expected.numeric[:, 0].tolist()
