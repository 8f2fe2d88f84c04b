"""`data.window` and `data.label_delay`. The feature `row` is a row's number, 100 a day."""

import math
from contextlib import closing
from datetime import UTC, datetime, timedelta
from functools import partial

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from gradmesh.data import files, segments, time_window
from gradmesh.data.config import DataConfig, RowIdentity
from gradmesh.data.encoding import FeatureEncoding, NumericFeature
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.data.merged_statistics import merge_statistics
from gradmesh.data.row_roles import RowRoles
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.statistics import compute_statistics
from gradmesh.data.validation import ShardSplit
from gradmesh.data.validation_record import ValidationStore
from gradmesh.errors import InputError
from gradmesh.protocol import GradientTask
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.learner import create_learner
from gradmesh.worker.shard_learner import ShardLearner
from tests.workspace import TRAIN

pytestmark = pytest.mark.usefixtures("scale_down_segments")

ENCODING = FeatureEncoding(
    label="label", positive_rate=0.1, numeric_features=(NumericFeature(name="row"),)
)
CONFIG = DataConfig(shards="*", time_column="Time", window="30d", label_delay="14d")
BATCH_SIZE, DAY_ROWS = 50, 100
START = np.datetime64("2024-01-01T00:00:00")
MEMORY_BYTES = {"memory": 1 << 20, "cache": 4000}


def create_columns(rows, unlabelled_start=math.inf):
    rows = np.array(rows)
    labels = pa.array(rows % 2, mask=rows >= unlabelled_start)
    return {"row": rows, "time": START + rows * 864, "label": labels}


def list_day_rows(first_day, stop_day):
    return list(range(first_day * DAY_ROWS, stop_day * DAY_ROWS))


def read_epoch(source):
    step_count = -(-source.row_count // BATCH_SIZE)
    rows = np.concatenate([source.read_batch(step).numeric[:, 0] for step in range(step_count)])
    return sorted(rows[: source.row_count].astype(int).tolist())


def read_shard(path, config=CONFIG, **options):
    with closing(ShardSampler(path, ENCODING, BATCH_SIZE, 0, config=config, **options)) as sampler:
        return read_epoch(sampler)


@pytest.fixture
def read_names(monkeypatch):
    """The names of the files whose rows are read."""
    names, read_raw_chunks = [], files.read_raw_chunks

    def record_file(file, *arguments):
        names.append(file.name)
        return read_raw_chunks(file, *arguments)

    monkeypatch.setattr(files, "read_raw_chunks", record_file)
    return names


@pytest.fixture(params=MEMORY_BYTES)
def open_shard(request, tmp_path):
    shards = []

    def restart_shard(config=CONFIG, **options):
        for shard in shards:
            shard.close()
        path, state, size = tmp_path / "shard", tmp_path / "state", MEMORY_BYTES[request.param]
        create = partial(ShardSampler, path, ENCODING, BATCH_SIZE, 0, memory_bytes=size, **options)
        arguments = state, state / "c", print, 0, config, options.get("roles")
        shards.append(GrowingShard(path, ENCODING, create, *arguments))
        shards[-1].read_batch(0)
        return shards[-1]

    yield restart_shard
    shards[-1].close()


def write_day(write_file, day, suffix="csv", *, has_labels=True):
    columns = create_columns(list_day_rows(day, day + 1), math.inf if has_labels else 0)
    return write_file(f"shard/{day}.{suffix}", columns)


def follow_changes(shard):
    shard.scan_directory()
    shard.scan_directory()
    shard.read_batch(0)
    return read_epoch(shard)


@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize("memory_bytes", [1 << 20, 4000])
@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("a.csv", {}),
        ("a.parquet", {}),
        ("a.parquet", {"row_group_size": 13}),
        ("a.parquet", {"row_group_size": 13, "write_statistics": False}),
        ("a.parquet", {"row_group_size": 130, "use_deprecated_int96_timestamps": True}),
    ],
)
def test_epoch_has_exactly_the_rows_between_the_delay_and_the_window(
    write_file, monkeypatch, name, options, memory_bytes, is_shuffled
):
    monkeypatch.setattr(time_window, "MIN_SOURCE_ROW_COUNT", 500)
    rows = np.random.default_rng(0).permutation(4500) if is_shuffled else range(4500)
    path = write_file(name, create_columns(rows, unlabelled_start=3100), **options)
    assert read_shard(path, memory_bytes=memory_bytes) == list_day_rows(15, 31)
    assert compute_statistics(path, replace(CONFIG, numeric=("row",))).row_count == 1600


def test_segments_without_a_label_scan_have_the_same_rows(write_file, monkeypatch, tmp_path):
    monkeypatch.setattr(segments, "MAX_LABEL_SCAN_ROW_COUNT", 0)
    monkeypatch.setattr(time_window, "MIN_SOURCE_ROW_COUNT", 500)
    path = write_file("a.parquet", create_columns(range(4500), 3100), row_group_size=13)
    rows = read_shard(path, memory_bytes=4000, cache_directory=tmp_path / "cache")
    assert rows == list_day_rows(15, 31) and not any(tmp_path.glob("cache/rows-*"))


@pytest.mark.parametrize(
    "convert_times",
    [
        lambda times: times.astype("datetime64[D]"),
        lambda times: times.astype("datetime64[ns]"),
        lambda times: pa.array(times).cast(pa.timestamp("ms", "Asia/Tokyo")),
        lambda times: [f"{time + 3600}+01:00" for time in times],
    ],
    ids=["date", "nanoseconds", "zone", "text"],
)
def test_every_type_of_time_selects_the_same_days(write_file, convert_times):
    columns = create_columns(range(4500))
    columns["time"] = convert_times(columns["time"])
    assert read_shard(write_file("a.parquet", columns, row_group_size=70)) == list_day_rows(15, 31)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_partition_can_be_the_time_column(write_file, tmp_path, suffix):
    for day in range(31):
        columns = create_columns(list_day_rows(day, day + 1))
        del columns["time"]
        write_file(f"shard/time=2024-01-{day + 1:02}/a.{suffix}", columns)
    assert read_shard(tmp_path / "shard") == list_day_rows(1, 17)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_new_file_moves_the_window_without_reading_the_files_inside_it(
    open_shard, write_file, read_names, suffix
):
    for day in range(40):
        write_day(write_file, day, suffix, has_labels=day < 30)
    shard = open_shard()
    assert read_epoch(shard) == list_day_rows(10, 26)
    read_names.clear()
    write_day(write_file, 40, suffix, has_labels=False)
    assert follow_changes(shard) == list_day_rows(11, 27)
    assert set(read_names) == {f"26.{suffix}", f"40.{suffix}"}
    assert read_epoch(open_shard()) == list_day_rows(11, 27)


def test_new_file_of_a_job_without_a_window_is_the_only_one_read(
    open_shard, write_file, read_names
):
    for day in range(20):
        write_day(write_file, day)
    shard = open_shard(DataConfig(shards="*"))
    read_names.clear()
    write_day(write_file, 20)
    assert follow_changes(shard) == list_day_rows(0, 21)
    assert set(read_names) == {"20.csv"}


def test_corrected_labels_of_the_same_size_replace_the_cached_ones(open_shard, write_file):
    for day in range(30):
        path = write_day(write_file, 29 - day)
    shard = open_shard()
    path.write_text(path.read_text().replace(",1\n", ",0\n"))
    follow_changes(shard)
    assert sum(shard.read_batch(step).labels.sum() for step in range(32)) == 750


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_overdue_labels_hold_back_the_later_rows_of_their_file(open_shard, write_file, suffix):
    columns = create_columns(range(3000))
    # The frauds among the young rows are known, and the other labels are not.
    columns["label"] = np.where(columns["row"] % 2, 1, np.where(columns["row"] < 1700, 0, np.nan))
    write_file(f"shard/history.{suffix}", columns)
    shard = open_shard()
    for day in range(30, 33):
        write_day(write_file, day, has_labels=False)
    assert follow_changes(shard) == list_day_rows(3, 17)
    (message,) = shard.rejected_files
    assert f"history.{suffix}" in message and 'older than data.label_delay = "14d"' in message
    write_file(f"shard/history.{suffix}", create_columns(range(3000)))
    assert follow_changes(shard) == list_day_rows(3, 19)
    assert shard.rejected_files == ()


def test_missing_label_before_the_window_is_harmless(write_file):
    columns = create_columns(range(4500), 3100)
    columns["label"] = [None, *columns["label"].to_pylist()[1:]]
    assert read_shard(write_file("a.csv", columns)) == list_day_rows(15, 31)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(
    ("time", "cause"),
    [(datetime.now() + timedelta(days=3), "over a day in the future"), (None, "no value")],
    ids=["future", "null"],
)
def test_file_with_an_impossible_time_does_not_move_the_window(
    open_shard, write_file, suffix, time, cause
):
    write_file("shard/0.parquet", create_columns(range(3000)))
    shard = open_shard()
    columns = {"row": [1, 2], "time": [datetime(2024, 2, 1), time], "label": [0, 1]}
    write_file(f"shard/1.{suffix}", columns)
    assert follow_changes(shard) == list_day_rows(0, 16)
    assert "data row 2" in shard.rejected_files[0] and cause in shard.rejected_files[0]
    with pytest.raises(InputError, match=cause):
        compute_statistics(write_file(f"other.{suffix}", columns), CONFIG)


def test_stray_time_that_empties_the_window_is_named(open_shard, write_file):
    write_file("shard/0.parquet", create_columns(range(3000)))
    shard = open_shard(config := replace(CONFIG, label_delay=None))
    path = write_file("shard/1.csv", create_columns([3000, 40_000]))
    assert follow_changes(shard) == [40_000]
    assert "1.csv: the shard's newest row is in this file" in shard.rejected_files[0]
    with pytest.raises(InputError, match="leaves only 1 of 3,002 rows"):
        compute_statistics(path.parent, config)


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
@pytest.mark.parametrize("zone_hours", [-8, 0, 13])
@pytest.mark.parametrize("stray_hours", [(), (16, 20)])
@pytest.mark.parametrize("label_delay", [None, "5h"])
def test_stray_times_of_the_next_hours_do_not_move_the_window(
    write_file, name, zone_hours, stray_hours, label_delay
):
    offsets = [*(3600 * zone_hours - 36 * np.arange(3000)), *(3600 * h for h in stray_hours)]
    times = np.datetime64("now") + np.array(offsets)
    options = {"row_group_size": 500} if name == "a.parquet" else {}
    path = write_file(name, create_columns(range(len(times))) | {"time": times}, **options)
    rows = read_shard(path, replace(CONFIG, window="20h", label_delay=label_delay))
    assert rows == (
        [*range(500, 2000)] if label_delay else [*range(2000), *range(3000, len(times))]
    )


def test_rows_that_leave_the_window_cannot_be_repeated(open_shard, write_file):
    write_file("shard/0.parquet", create_columns(range(3000)))

    def has_expired_rows(step, **overrides):
        task = GradientTask(step, 2, step, overrides={f"data.{k}": v for k, v in overrides.items()})
        return learner.compute_gradient(task).has_expired_rows

    def start_learner():
        shard, trainer = open_shard(), create_trainer(ModelConfig(), ENCODING)
        return shard, ShardLearner(
            create_learner(trainer, shard, 1, TrainingConfig()), shard, CONFIG
        )

    shard, learner = start_learner()
    assert not has_expired_rows(0) and not has_expired_rows(2)
    write_day(write_file, 30)
    shard.scan_directory()
    shard.scan_directory()
    assert has_expired_rows(4)
    shard, learner = start_learner()
    assert has_expired_rows(4) and not has_expired_rows(6, window="40d")
    assert [has_expired_rows(step, window="20d") for step in (8, 8, 10)] == [True, True, False]


def test_loss_of_rows_is_reported_by_a_gradient_that_the_job_counts(open_shard, write_file):
    def list_reports(*steps):
        return [learner.compute_gradient(GradientTask(s, 1, s)).has_expired_rows for s in steps]

    write_file("shard/0.csv", create_columns(range(100)))
    shard, trainer = (
        open_shard(config := DataConfig(shards="*")),
        create_trainer(ModelConfig(), ENCODING),
    )
    inner = create_learner(trainer, shard, 1, TrainingConfig())
    learner = ShardLearner(inner, shard, config, has_lost_rows=True)
    assert list_reports(1, 1, 2, 3, 4, 4, 5) == [True] * 6 + [False]
    for step, rows in ((6, []), (7, range(100, 200))):
        write_file("shard/0.csv", create_columns(rows) if rows else "row,time,label\n")
        shard.scan_directory()
        shard.scan_directory()
        assert list_reports(step) == [bool(rows)]
    assert list_reports(8) == [False]


def test_run_resumes_after_its_files_were_labelled_and_deleted(workspace, write_file):
    for day in range(6):
        write_day(write_file, day, has_labels=day < 5)
    workspace.write_file(
        "job.toml",
        '[data]\nshards = "shard"\ntime_column = "time"\nlabel_delay = "1d"\n'
        "[training]\nrounds = 50",
    )
    workspace.run(*TRAIN)
    write_day(write_file, 5)
    (workspace.path / "shard/0.csv").unlink()
    workspace.run(*TRAIN)


def test_changed_window_applies_to_training_and_validation_rows(open_shard, write_file, tmp_path):
    for day in range(45):
        write_day(write_file, day)
    shard = open_shard(roles=RowRoles(RowIdentity(), 0.1))
    split, withheld = ShardSplit(shard, 10_000, ValidationStore(tmp_path / "state", print)), {}
    for window, first_day in (("30d", 15), ("16d", 29), ("40d", 5)):
        shard.update_config(replace(CONFIG, window=window))
        trained = {int(row) for step in range(52) for row in split.read_batch(step).numeric[:, 0]}
        withheld[window] = set(split.validation_rows.numeric[:, 0].astype(int).tolist())
        assert trained ^ withheld[window] == set(list_day_rows(first_day, 31))
    assert set() < withheld["16d"] < withheld["30d"] < withheld["40d"]


@pytest.mark.parametrize("memory_bytes", [1 << 20, 4000])
def test_window_of_a_single_file_can_change(write_file, memory_bytes):
    path = write_file("a.parquet", create_columns(range(4500)), row_group_size=13)
    arguments = path, ENCODING, BATCH_SIZE, 0
    with closing(ShardSampler(*arguments, memory_bytes=memory_bytes, config=CONFIG)) as sampler:
        for window, first_day in (("20d", 25), ("6w", 3), ("480h", 25)):
            sampler.update_config(replace(CONFIG, window=window))
            assert read_epoch(sampler) == list_day_rows(first_day, 31)
        newest_time = datetime(2024, 2, 14, 23, 45, 36, tzinfo=UTC)
        assert sampler.window_rows.newest_time == newest_time.timestamp()


@pytest.mark.parametrize(("ignore", "feature_count"), [((), 1), (("time",), 0)])
def test_time_column_is_a_feature_unless_it_is_ignored(write_file, ignore, feature_count):
    config = replace(CONFIG, numeric=("row",), ignore=ignore)
    statistics = compute_statistics(write_file("a.csv", create_columns(range(4500), 3100)), config)
    encoding = merge_statistics([statistics], config)
    assert len(encoding.timestamp_features) == feature_count
    assert statistics.columns["row"].distribution.mean == pytest.approx(2299.5)


@pytest.mark.parametrize(
    ("changes", "config", "message"),
    [
        ({}, replace(CONFIG, label_delay="7d"), "older than data.label_delay"),
        ({}, replace(CONFIG, label_delay=None), "data row 3101: the label is missing"),
        ({}, replace(CONFIG, window=None, label_delay="50d"), "leaves only 0 of 4,500 rows"),
        ({}, replace(CONFIG, time_column="day"), "no column named 'day'"),
        ({"time": np.arange(4500) + 1_700_000_000}, CONFIG, "not an ISO 8601 timestamp"),
        ({"row": ["1"] * 2000 + ["x"] * 2500}, replace(CONFIG, numeric=("row",)), "data row 2001"),
    ],
)
def test_preflight_names_the_cause(write_file, changes, config, message):
    with pytest.raises(InputError, match=message):
        compute_statistics(write_file("a.csv", create_columns(range(4500), 3100) | changes), config)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"window": "30d"}, "set data.time_column"),
        ({"time_column": "t", "window": "1 month"}, "not a duration"),
        ({"time_column": "t", "window": "0d"}, "selects no row"),
        ({"time_column": "t", "window": "7d", "label_delay": "1w"}, "must exceed"),
        ({"time_column": "t", "numeric": ("T",)}, "in both data.time_column and data.numeric"),
    ],
)
def test_contradictory_keys_are_refused(options, message):
    with pytest.raises(ValueError, match=message):
        DataConfig(shards="*", **options)
