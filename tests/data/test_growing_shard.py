import gzip
import logging
import shutil
from functools import partial

import numpy as np
import pytest

from gradmesh.data.encoding import FeatureEncoding, NumericFeature
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.data.sampler import ShardSampler
from gradmesh.errors import InputError

pytestmark = pytest.mark.usefixtures("scale_down_segments")

BATCH_SIZE = 100
FILE_ROW_COUNT = 2000
ENCODING = FeatureEncoding(
    label="label", positive_rate=0.5, numeric_features=(NumericFeature(name="row"),)
)
MEMORY_BYTES = {"memory": 1 << 20, "cache": 8000}


def create_columns(file_index):
    rows = file_index * FILE_ROW_COUNT + np.arange(FILE_ROW_COUNT)
    return {"row": rows, "label": rows % 2}


@pytest.fixture
def events():
    return []


@pytest.fixture(params=MEMORY_BYTES)
def open_shard(request, tmp_path, write_file, events):
    """Return a function that starts, or restarts, a shard whose first file exists."""
    write_file("shard/0.parquet", create_columns(0), row_group_size=20)
    shards = []

    def restart_shard(step_index=0, name="shard", **options):
        if shards:
            shards.pop().close()
        path, state, memory_bytes = tmp_path / name, tmp_path / "state", MEMORY_BYTES[request.param]
        create = partial(ShardSampler, path, ENCODING, BATCH_SIZE, 0, memory_bytes=memory_bytes)
        shard = GrowingShard(
            path,
            ENCODING,
            create,
            state,
            state / "cache",
            lambda *event: events.append(event),
            **options,
        )
        shards.append(shard)
        shard.read_batch(step_index)
        return shard

    yield restart_shard
    for shard in shards:
        shard.close()


def read_rows(shard, steps):
    return np.array([shard.read_batch(step).numeric[:, 0] for step in steps]).astype(int)


def find_used_files(shard, first_step):
    rows = read_rows(shard, range(first_step, first_step + 120))
    return set(np.unique(rows // FILE_ROW_COUNT).tolist())


def scan_twice(shard):
    shard.scan_directory()
    shard.scan_directory()


def test_new_files_of_any_format_join_the_epochs(open_shard, write_file, events, tmp_path):
    shard = open_shard()
    write_file("shard/day=2/1.csv.gz", dict(reversed(create_columns(1).items())))
    write_file("shard/2.csv", {name.upper(): 1.0 * v for name, v in create_columns(2).items()})
    write_file("shard/3.csv.part", create_columns(3))
    shard.scan_directory()
    assert find_used_files(shard, 0) == {0}
    shard.scan_directory()
    epoch = read_rows(shard, range(120, 180))
    np.testing.assert_array_equal(np.sort(epoch.ravel()), np.arange(3 * FILE_ROW_COUNT))
    ((name, message, level),) = events
    assert (name, level) == ("shard_changed", logging.INFO)
    assert "6000 rows from step 120; added 2 files" in message
    assert len(list(tmp_path.glob("state/cache/*"))) <= 1


@pytest.mark.parametrize("restart_step", [0, 29, 30, 45, 60])
def test_batches_after_a_crash_equal_those_of_an_unbroken_run(open_shard, write_file, restart_step):
    shard, expected = open_shard(), []
    for index in range(3):
        expected.extend(read_rows(shard, range(30 * index, 30 * index + 30)))
        write_file(f"shard/{index + 1}.parquet", create_columns(index + 1), row_group_size=20)
        scan_twice(shard)
    assert np.max(expected) // FILE_ROW_COUNT == 2
    actual = read_rows(open_shard(restart_step), range(restart_step, 90))
    np.testing.assert_array_equal(actual, expected[restart_step:])


@pytest.mark.parametrize(("is_training", "replay_step_count"), [(True, 20), (False, 3)])
def test_steps_that_are_read_again_have_the_same_batches(
    open_shard, write_file, is_training, replay_step_count
):
    shard = open_shard(replay_step_count=replay_step_count)
    if is_training:
        shard.start_scanning(3600)
    before = read_rows(shard, range(30))
    write_file("shard/1.parquet", create_columns(1))
    scan_twice(shard)
    after = read_rows(shard, range(30, 90))
    assert after.max() >= FILE_ROW_COUNT
    np.testing.assert_array_equal(read_rows(shard, range(10, 90)), [*before[10:], *after])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_rollback_records_the_latest_files_before_it_uses_them(
    open_shard, write_file, is_restarted
):
    shard = open_shard(replay_step_count=3)
    write_file("shard/1.parquet", create_columns(1))
    shard.read_batch(200)
    scan_twice(shard)
    shard.read_batch(201)
    if is_restarted:
        shard = open_shard(40, replay_step_count=3)
    shard.start_scanning(3600)
    expected = read_rows(shard, range(40, 80))
    np.testing.assert_array_equal(np.sort(expected.ravel()), np.arange(2 * FILE_ROW_COUNT))
    np.testing.assert_array_equal(read_rows(open_shard(40), range(40, 80)), expected)


EMPTY_COLUMNS = {name: values[:0] for name, values in create_columns(0).items()}


def test_a_short_rollback_replays_no_step_without_rows(open_shard, write_file):
    shard = open_shard(replay_step_count=3)
    shard.start_scanning(3600)
    shard.read_batch(0)
    for index, columns in enumerate([EMPTY_COLUMNS, create_columns(1)]):
        write_file(f"shard/{index}.parquet", columns)
        scan_twice(shard)
        shard.read_batch(20 + 2 * index)
    assert len(shard.read_batch(20).labels) and find_used_files(shard, 20) == {1}


def test_a_restarted_empty_shard_takes_new_rows_in_a_replayed_step(open_shard, write_file):
    write_file("shard/0.parquet", EMPTY_COLUMNS)
    open_shard().read_batch(0)
    shard = open_shard(20, replay_step_count=3)
    assert not len(shard.read_batch(20).labels)
    write_file("shard/1.parquet", create_columns(1))
    scan_twice(shard)
    assert len(shard.read_batch(20).labels)


@pytest.mark.parametrize("open_shard", ["memory"], indirect=True)
@pytest.mark.parametrize("replay_step_count", [0, 100])
@pytest.mark.parametrize("damaged_name", ["0.parquet", "1.parquet", None])
def test_a_rollback_retains_loaded_rows_that_the_directory_has_lost(
    open_shard, write_file, tmp_path, damaged_name, replay_step_count
):
    shard = open_shard(replay_step_count=replay_step_count)
    shard.start_scanning(3600)
    write_file("shard/1.parquet", create_columns(1))
    scan_twice(shard)
    shard.read_batch(30)
    if damaged_name:
        write_file(f"shard/{damaged_name}", b"PAR1")
    else:
        shutil.rmtree(tmp_path / "shard")
        (tmp_path / "shard").mkdir()
    assert find_used_files(shard, 10) == {0, 1}


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("replay_step_count", [0, 100])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_rollback_retains_the_accepted_rows_of_rotated_logs(
    open_shard, tmp_path, is_deleted, replay_step_count, is_restarted
):
    def write_log(rows, suffix=""):
        log.write_text("row,label\n" + "".join(f"{row},1\n" for row in rows) + suffix)

    def accept_files(step_index):
        scan_twice(shard)
        shard.read_batch(step_index)

    log, rotated = tmp_path / "shard/log.csv", tmp_path / "shard/log.csv.1"
    write_log(range(2000, 2100))
    shard = open_shard(replay_step_count=replay_step_count)
    write_log(range(2000, 2500))
    accept_files(20)
    write_log(range(2000, 2500), suffix="25")
    log.rename(rotated)
    write_log(range(2500, 2600))
    accept_files(30)
    if is_deleted:
        rotated.unlink()
        accept_files(40)
        write_log(range(2500, 2600), suffix="26")
    if is_restarted:
        shard = open_shard(10, replay_step_count=replay_step_count)
    shard.start_scanning(3600)
    expected = {*range(2000 if is_deleted else 2500), *range(2500, 2600)}
    assert set(read_rows(shard, range(10, 70)).ravel()) == expected
    assert set(read_rows(open_shard(10), range(10, 70)).ravel()) == expected


def test_a_copied_shard_gives_the_same_batches(open_shard, tmp_path):
    expected = read_rows(open_shard(), range(60))
    shutil.copytree(tmp_path / "shard", tmp_path / "copy", copy_function=shutil.copy)
    shard = open_shard(10, "copy")
    scan_twice(shard)
    np.testing.assert_array_equal(read_rows(shard, range(10, 60)), expected[10:])


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("1.parquet", b"PAR1\x15\x04 secret", "corrupt, truncated"),
        ("1.csv.gz", gzip.compress(b"row,label\n" + b"7,1\n" * 9000)[:-20], "corrupt, truncated"),
        ("1.csv", b"label,row\n1,2001\n0,20", "no line break"),
        ("1.csv", b"row,label\n2000,1\nsecret,0\n", "column 'row', data row 2"),
        ("1.csv", b"secret,label\n2000,1\n", "no column named 'row'"),
    ],
    ids=["parquet", "gzip", "last-line", "value", "column"],
)
def test_an_invalid_file_is_reported_once_and_changes_no_batch(
    open_shard, write_file, tmp_path, events, name, content, cause
):
    expected = read_rows(open_shard(), range(40))
    (tmp_path / "shard" / name).write_bytes(content)
    shard = open_shard()
    scan_twice(shard)
    scan_twice(shard)
    np.testing.assert_array_equal(read_rows(shard, range(40)), expected)
    ((event, message, level),) = events
    assert (event, level) == ("file_rejected", logging.WARNING)
    assert name in message and cause in message and "secret" not in message

    write_file(f"shard/{name}", create_columns(1))
    scan_twice(shard)
    assert find_used_files(shard, 40) == {0, 1}


def test_a_file_is_not_used_while_it_grows(open_shard, tmp_path, events):
    shard, text = open_shard(), "row,label\n"
    for row in range(FILE_ROW_COUNT, FILE_ROW_COUNT + 5):
        text += f"{row},1\n"
        (tmp_path / "shard/1.csv").write_text(text)
        shard.scan_directory()
        shard.read_batch(0)
        assert (shard.row_count, events) == (FILE_ROW_COUNT, [])
    shard.scan_directory()
    shard.read_batch(1)
    assert shard.row_count == FILE_ROW_COUNT + 5


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_deleted_file_leaves_the_shard_with_a_warning(
    open_shard, write_file, events, is_restarted
):
    path = write_file("shard/1.parquet", create_columns(1), row_group_size=20)
    shard = open_shard()
    path.unlink()
    if is_restarted:
        shard = open_shard()
    # A sampler that decodes segments meets the missing file before the next scan.
    read_rows(shard, range(80))
    shard.scan_directory()
    assert find_used_files(shard, 80) == {0}
    ((_, message, level),) = events
    assert level == logging.WARNING and "removed 1 files: 1.parquet" in message


def test_an_emptied_directory_does_not_empty_the_shard(open_shard, tmp_path, events):
    shard = open_shard()
    (tmp_path / "shard/0.parquet").unlink()
    scan_twice(shard)
    assert len(shard.read_batch(0).labels) == BATCH_SIZE
    assert [event for event, *_ in events] == ["shard_scan_failed"]


def test_an_empty_shard_grows(open_shard, write_file, tmp_path):
    (tmp_path / "shard/0.parquet").unlink()
    shard = open_shard()
    assert shard.row_count == 0
    write_file("shard/1.csv", create_columns(1))
    scan_twice(shard)
    assert find_used_files(shard, 1) == {1}


def test_invalid_files_at_the_first_start_are_rejected(open_shard, write_file, events, tmp_path):
    write_file("shard/1.parquet", b"PAR1")
    write_file("shard/2.csv", "row,label\n5,maybe\n")
    write_file("shard/3.parquet", create_columns(3))
    shard = open_shard()
    assert find_used_files(shard, 0) == {0, 3}
    assert [event[0] for event in events] == ["file_rejected"] * 2
    assert "1.parquet: the file is corrupt" in shard.rejected_files[0]

    shard = open_shard(120)
    shard.scan_directory()
    assert len(shard.rejected_files) == 2
    write_file("shard/1.parquet", create_columns(1))
    (tmp_path / "shard/2.csv").unlink()
    scan_twice(shard)
    assert shard.rejected_files == ()
    assert find_used_files(shard, 120) == {0, 1, 3}


def test_an_invalid_file_in_a_later_segment_is_rejected(open_shard, write_file):
    for index in range(1, 5):
        write_file(f"shard/{index}.parquet", {"row": ["unknown"], "label": [0]})
    shard = open_shard()
    assert find_used_files(shard, 0) == {0}
    assert len(shard.rejected_files) == 4


def test_a_first_start_without_a_valid_file_is_refused(open_shard, write_file):
    write_file("shard/0.parquet", b"PAR1")
    with pytest.raises(InputError, match=r"0\.parquet: the file is corrupt"):
        open_shard()


def test_a_lasting_scan_failure_counts_as_a_rejected_file(open_shard, tmp_path):
    shard = open_shard()
    shutil.rmtree(tmp_path / "shard")
    scan_twice(shard)
    assert "no such file or directory" in shard.rejected_files[0]


def test_file_found_before_the_first_step_of_a_restart_changes_no_earlier_batch(
    open_shard, write_file
):
    expected = read_rows(open_shard(), range(7, 10))
    write_file("shard/1.parquet", create_columns(1))
    shard = open_shard(7, replay_step_count=3)
    scan_twice(shard)
    np.testing.assert_array_equal(read_rows(shard, range(7, 10)), expected)
    assert find_used_files(shard, 10) == {0, 1}


@pytest.mark.parametrize("name", ["log.csv", "new.csv"])
def test_restart_takes_new_rows_if_the_recorded_files_have_none(open_shard, tmp_path, name):
    shard = open_shard()
    (tmp_path / "shard/0.parquet").unlink()
    (tmp_path / "shard/log.csv").write_text("row,label\n")
    scan_twice(shard)
    assert len(shard.read_batch(5).labels) == 0
    (tmp_path / "shard" / name).write_text("row,label\n1,1\n2,0\n")
    (tmp_path / "shard/invalid.csv").write_text("row,label\n3,maybe\n")
    for _ in range(2):
        assert read_rows(open_shard(5, replay_step_count=8), [5]).tolist() == [[1, 2]]


def test_only_the_step_that_loses_a_file_reports_it(open_shard, write_file, tmp_path):
    shard = open_shard()
    write_file("shard/1.parquet", create_columns(1))
    scan_twice(shard)
    shard.read_batch(1)
    (tmp_path / "shard/0.parquet").unlink()
    scan_twice(shard)
    shard.read_batch(2)
    shard = open_shard(3)
    assert [step for step in range(4) if shard.has_removed_files(range(step, step + 1))] == [2]
