"""No change of files makes a worker validate on rows that it has trained on."""

import json
import shutil
from threading import Event

import msgspec
import numpy as np
import pyarrow as pa
import pytest
import xxhash
from msgspec.structs import replace

from gradmesh.data.encoding import TimestampFeature
from tests.data import splits
from tests.data.splits import (
    IDENTITIES,
    apply_change,
    list_rows,
    open_worker,
    read_rows,
    write_rows,
)

for_each_identity = pytest.mark.parametrize("identity", IDENTITIES)
for_identified_rows = pytest.mark.parametrize("identity", ["identifier", "timestamp", "values"])


@for_each_identity
@pytest.mark.parametrize("change", ["new-file", "append", "rotation"])
def test_new_rows_are_validated_at_the_same_fraction(tmp_path, identity, change):
    write_rows(tmp_path, "b.csv", range(1000))
    with open_worker(tmp_path, identity) as worker:
        initial, initial_revision = apply_change(worker, 0), worker.split.revision
        if change == "rotation":
            (tmp_path / "shard/b.csv").rename(tmp_path / "shard/b-1.csv")
        name = "a.csv" if change == "new-file" else "b.csv"
        write_rows(tmp_path, name, range(0 if change == "append" else 1000, 3000))
        rows, revision = apply_change(worker, 10), worker.split.revision
        assert rows & set(range(1000)) == initial and revision != initial_revision
        assert len(rows) == pytest.approx(300, abs=50)
        assert read_rows(worker.split, range(10, 110)) == set(range(3000)) - rows
    for _ in range(2):
        with open_worker(tmp_path, identity) as worker:
            assert (apply_change(worker, 110), worker.split.revision) == (rows, revision)
        shutil.rmtree(tmp_path / "state")


@for_identified_rows
@pytest.mark.parametrize("scan", [1000, 10**6])
def test_compaction_with_temporary_copies_and_new_rows_changes_no_role(tmp_path, identity, scan):
    write_rows(tmp_path, "a.csv", range(2000))
    rows = np.random.default_rng(0).permutation(2500)
    with open_worker(tmp_path, identity, 500, scan=scan) as worker:
        validated, trained = apply_change(worker, 0), read_rows(worker.split, range(10))
        for index in range(3):
            amounts = (rows % 997 / 100).astype(np.float32)
            write_rows(tmp_path, f"merged-{index}.parquet", rows, amount=amounts)
        validated |= apply_change(worker, 10)
        trained |= read_rows(worker.split, range(10, 60))
        for name in ("a.csv", "merged-0.parquet", "merged-1.parquet"):
            (tmp_path / "shard" / name).unlink()
        validated |= apply_change(worker, 60)
        trained |= read_rows(worker.split, range(60, 80))
        assert len(worker.split.validation_rows.labels) > 70 and worker.events == []
    assert trained.isdisjoint(validated) and len(trained) == pytest.approx(2250, abs=50)


@pytest.mark.parametrize("identity", ["identifier", "timestamp"])
def test_rows_keep_their_roles_through_an_edit_of_every_other_column(tmp_path, identity):
    write_rows(tmp_path, "a.parquet", range(3000))
    with open_worker(tmp_path, identity) as worker:
        initial = apply_change(worker, 0)
        for row_count in (1000, 3000):
            rows = np.random.default_rng(0).permutation(row_count)
            write_rows(tmp_path, "a.parquet", rows, row=rows + 0.25, amount=-rows, label=rows > 9)
            assert apply_change(worker, row_count) == initial & set(rows.tolist())
            assert (worker.split.validation_rows.numeric[:, 0] % 1 == 0.25).all()


@for_identified_rows
def test_corrected_labels_replace_the_validated_ones(tmp_path, identity):
    write_rows(tmp_path, "a.parquet", rows := np.arange(1000))
    with open_worker(tmp_path, identity) as worker:
        initial = apply_change(worker, 0)
        write_rows(tmp_path, "a.parquet", rows, label=rows < 600)
        assert apply_change(worker, 10) == initial
    validation = worker.split.validation_rows
    assert validation.labels.tolist() == [row < 600 for row in list_rows(validation)]


@for_identified_rows
def test_validation_rows_follow_a_retention_window(tmp_path, identity):
    write_rows(tmp_path, "0.parquet", range(500))
    with open_worker(tmp_path, identity, 4096) as worker:
        for index in range(1, 10):
            write_rows(tmp_path, f"{index}.parquet", 500 * index + np.arange(500))
            (tmp_path / "shard" / f"{index - 4}.parquet").unlink(missing_ok=True)
            rows = apply_change(worker, index)
        assert rows == set(range(3000, 5000)) - read_rows(worker.split, [10])
    assert len(rows) == pytest.approx(200, abs=45)


@for_each_identity
def test_removed_rows_are_not_validated(tmp_path, identity):
    write_rows(tmp_path, "a.parquet", range(500))
    write_rows(tmp_path, "b.parquet", range(500, 1000))
    with open_worker(tmp_path, identity) as worker:
        initial = apply_change(worker, 0)
        (tmp_path / "shard" / "a.parquet").unlink()
        assert apply_change(worker, 10) == initial - set(range(500)) != set()


def test_numbered_rows_keep_their_roles_in_a_copy_of_the_shard(tmp_path):
    results = []
    for step_index in (0, 10):
        write_rows(tmp_path, "a.parquet", range(500))
        with open_worker(tmp_path, "number") as worker:
            results.append(apply_change(worker, step_index))
    assert results[0] == results[1] != set()


@pytest.mark.parametrize(
    ("identity", "change"),
    [
        ("number", "overwrite"),
        ("number", "compaction"),
        ("number", "label-edit"),
        ("identifier", "dropped-identifier"),
    ],
)
def test_rewrite_of_numbered_rows_ends_the_validation(tmp_path, identity, change):
    write_rows(tmp_path, "a.csv", rows := np.arange(1000))
    with open_worker(tmp_path, identity) as worker:
        assert apply_change(worker, 0)
        if change == "compaction":
            write_rows(tmp_path, "merged.parquet", rows[::-1])
            apply_change(worker, 5)
            (tmp_path / "shard" / "a.csv").unlink()
        elif change == "label-edit":
            write_rows(tmp_path, "a.csv", rows, label=np.where(rows < 9, 1, rows % 2))
        else:
            write_rows(tmp_path, "a.csv", rows[::-1], txn_id=None)
        assert (apply_change(worker, 10), worker.events) == (set(), ["validation_disabled"])
    write_rows(tmp_path, "b.csv", rows + 1000)
    with open_worker(tmp_path, identity) as worker:
        assert (apply_change(worker, 20), worker.events) == (set(), ["validation_disabled"])


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("change", ["none", "append", "new-file"])
@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_corrected_label_of_numbered_rows_ends_the_validation(
    tmp_path, suffix, change, is_restarted
):
    def correct_label():
        rows = np.arange(9000 if change == "append" else 8000)
        write_rows(tmp_path, f"a.{suffix}", rows, label=np.where(rows == 100, 1, rows % 2))
        if change == "new-file":
            write_rows(tmp_path, "b.csv", range(9000, 9100))

    write_rows(tmp_path, f"a.{suffix}", range(8000))
    with open_worker(tmp_path, "number") as worker:
        assert apply_change(worker, 0)
        if not is_restarted:
            correct_label()
            assert (apply_change(worker, 10), worker.events) == (set(), ["validation_disabled"])
    if is_restarted:
        correct_label()
    with open_worker(tmp_path, "number") as worker:
        assert not len(worker.split.validation_rows.labels)


def test_label_that_is_corrected_during_a_restart_replaces_the_cached_one(tmp_path):
    write_rows(tmp_path, "a.csv", rows := np.arange(3000))
    for step_index in (0, 10):
        with open_worker(tmp_path, "identifier", memory_bytes=8000) as worker:
            worker.split.read_batch(step_index)
            apply_change(worker, step_index)
        write_rows(tmp_path, "a.csv", rows, label=np.where(rows < 1000, 1, rows % 2))
    validation = worker.split.validation_rows
    assert validation.labels.tolist() == [row < 1000 or row % 2 for row in list_rows(validation)]


def test_rows_with_a_null_identifier_are_not_validated_after_a_rewrite(tmp_path):
    def write_in_order(rows):
        write_rows(tmp_path, "a.parquet", rows, txn_id=pa.array(rows, mask=rows % 3 == 0))

    write_in_order(np.arange(3000))
    with open_worker(tmp_path, "identifier") as worker:
        trained = read_rows(worker.split, range(50))
        write_in_order(np.arange(3000)[::-1])
        validated = apply_change(worker, 50)
    assert len(validated) > 150 and trained.isdisjoint(validated)


def write_days(directory, name, rows, edited_rows=()):
    rows = np.array(rows)
    times = pa.array(19_000 + rows.astype(np.int32) // 500, pa.date32())
    write_rows(directory, name, rows, time=times, amount=rows % 997 + np.isin(rows, edited_rows))


@pytest.mark.parametrize("edited_rows", [range(3000), range(1000, 1200)])
@pytest.mark.parametrize("change", ["rewrite", "deletion-first"])
def test_edit_of_rows_that_their_values_identify_ends_the_validation(tmp_path, change, edited_rows):
    write_days(tmp_path, "a.csv", range(3000))
    write_days(tmp_path, "b.csv", range(3000, 3500))
    with open_worker(tmp_path, "values") as worker:
        assert apply_change(worker, 0)
        if change == "deletion-first":
            (tmp_path / "shard/a.csv").unlink()
            assert apply_change(worker, 5)
    write_days(tmp_path, "a.csv", range(3000), edited_rows)
    with open_worker(tmp_path, "values") as worker:
        assert (apply_change(worker, 10), worker.events) == (set(), ["validation_disabled"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no withheld row has gone")
def test_edit_of_trained_rows_that_their_values_identify_validates_none_of_them(tmp_path):
    write_days(tmp_path, "a.csv", range(3000))
    with open_worker(tmp_path, "values") as worker:
        trained = sorted(read_rows(worker.split, range(50)))
        write_days(tmp_path, "a.csv", range(3000), trained[:30])
        assert apply_change(worker, 50).isdisjoint(trained)


def test_edited_copy_that_precedes_the_deletion_of_its_original_ends_the_validation(tmp_path):
    write_days(tmp_path, "a.csv", range(3000))
    with open_worker(tmp_path, "values") as worker:
        write_days(tmp_path, "b.csv", range(3000), range(3000))
        apply_change(worker, 5)
        (tmp_path / "shard/a.csv").unlink()
        assert (apply_change(worker, 10), worker.events) == (set(), ["validation_disabled"])


@pytest.mark.parametrize("edited_rows", [range(3000), range(1000, 1200)])
def test_edited_copy_stays_out_of_the_validation_of_later_rows(tmp_path, edited_rows):
    write_days(tmp_path, "a.csv", range(3000))
    with open_worker(tmp_path, "values") as worker:
        trained = read_rows(worker.split, range(50))
        for step_index, name, rows in [
            (50, "b.csv", range(3000)),
            (51, "c.csv", range(3000, 4000)),
        ]:
            write_days(tmp_path, name, rows, edited_rows)
            apply_change(worker, step_index)
    (tmp_path / "shard/a.csv").unlink()
    for step_index in (60, 70):
        write_days(tmp_path, f"{step_index}.csv", 100 * step_index + np.arange(500))
        with open_worker(tmp_path, "values") as worker:
            validated = apply_change(worker, step_index)
        assert len(validated) > 100 and trained.isdisjoint(validated) and worker.events == []


def test_files_of_one_day_that_expire_one_at_a_time_keep_the_validation(tmp_path):
    for index in range(40):
        write_days(tmp_path, f"{index}.csv", 125 * index + np.arange(125))
        (tmp_path / f"shard/{index - 16}.csv").unlink(missing_ok=True)
        with open_worker(tmp_path, "values") as worker:
            validated = apply_change(worker, 10 * index)
        assert worker.events == [] and len(validated) > 6 * min(index, 16)


@pytest.mark.parametrize("identity", ["number", "values"])
def test_records_of_release_0_6_keep_the_validation_of_a_growing_log(tmp_path, identity):
    write_rows(tmp_path, "a.csv", range(1000))
    with open_worker(tmp_path, identity) as worker:
        initial = apply_change(worker, 0)
    record = msgspec.msgpack.decode((path := tmp_path / "state/validation.bin").read_bytes()[8:])
    del record["versions_digest"], record["samples"], record["missing_files"]
    content = msgspec.msgpack.encode(record | {"files": [entry[:4] for entry in record["files"]]})
    path.write_bytes(xxhash.xxh3_64_digest(content) + content)
    history = json.loads((path := tmp_path / "state/shard-files.json").read_text())
    del history["tables"], history["changes"][0]["extended"]
    path.write_text(json.dumps(history))
    write_rows(tmp_path, "a.csv", range(2000))
    with open_worker(tmp_path, identity) as worker:
        assert worker.shard.row_count == 1000
        assert apply_change(worker, 10) > initial and worker.events == []


@pytest.mark.parametrize(("name", "is_edited"), [("account_opened", False), ("last_updated", True)])
def test_another_date_neither_feigns_nor_hides_an_edit(tmp_path, monkeypatch, name, is_edited):
    def write_day(day, offset=0):
        rows = 1000 * day + np.arange(1000, dtype=np.int32)
        times = {"time": np.full(1000, 19_000 + day, np.int32), name: rows % 50 + 100 * offset}
        columns = {key: pa.array(days, pa.date32()) for key, days in times.items()}
        write_rows(tmp_path, f"{day}.csv", rows, amount=rows % 997 + offset, **columns)

    features = TimestampFeature(name=name), TimestampFeature(name="time")
    monkeypatch.setattr(splits, "ENCODING", replace(splits.ENCODING, timestamp_features=features))
    for day in range(3):
        write_day(day)
    with open_worker(tmp_path, "values") as worker:
        (tmp_path / "shard/0.csv").unlink()
        write_day(3)
        if is_edited:
            write_day(1, offset=1)
        assert bool(apply_change(worker, 10)) == (not worker.events) == (not is_edited)


@pytest.mark.parametrize("has_grown", [False, True])
def test_numbered_file_that_returns_unchanged_is_validated_again(tmp_path, has_grown):
    for index, name in enumerate("ab"):
        write_rows(tmp_path, f"{name}.csv", 1000 * index + np.arange(1000))
    with open_worker(tmp_path, "number") as worker:
        if has_grown:
            write_rows(tmp_path, "c.csv", range(2000, 3000))
        initial = apply_change(worker, 0)
    (tmp_path / "shard/a.csv").rename(tmp_path / "a.csv")
    with open_worker(tmp_path, "number") as worker:
        assert bool(apply_change(worker, 10)) != has_grown
        (tmp_path / "a.csv").rename(tmp_path / "shard/a.csv")
        write_rows(tmp_path, "d.csv", range(3000, 4000))
        assert apply_change(worker, 20) > initial


def test_rolling_export_with_late_rows_is_no_edit(tmp_path):
    write_days(tmp_path, "a.csv", range(3000))
    with open_worker(tmp_path, "values") as worker:
        for step_index, start in enumerate(range(0, 3000, 300)):
            write_days(tmp_path, "a.csv", range(start, start + 3000)[::-1])
            assert len(apply_change(worker, step_index)) > 200


def test_scan_selects_the_rows_before_training_uses_the_files(tmp_path, monkeypatch):
    write_rows(tmp_path, "a.parquet", range(1000))
    with open_worker(tmp_path, "number") as worker:
        write_rows(tmp_path, "b.parquet", range(1000, 2000))
        worker.shard.scan_directory()
        worker.shard.scan_directory()
        assert len(worker.split.validation_rows.labels) == 100
        monkeypatch.delattr("gradmesh.data.validation.iterate_first_rows")
        assert len(apply_change(worker, 10)) == 200


def test_rollback_does_not_wait_for_the_selection_of_a_scan(tmp_path):
    has_started, has_rolled_back = Event(), Event()
    wait_results = []

    def prepare_sampler(_):
        has_started.set()
        wait_results.append(has_rolled_back.wait(20))

    write_rows(tmp_path, "a.parquet", range(10))
    with open_worker(tmp_path, "number") as worker:
        write_rows(tmp_path, "b.parquet", range(10, 20))
        apply_change(worker, 100)
        worker.shard.prepare_sampler = prepare_sampler
        write_rows(tmp_path, "c.parquet", range(20, 30))
        worker.shard.start_scanning(0.001)
        assert has_started.wait(60)
        rows = read_rows(worker.shard, range(50, 55))
        has_rolled_back.set()
    assert (rows, wait_results) == (set(range(20)), [True])
    with open_worker(tmp_path, "number") as worker:
        assert read_rows(worker.shard, [50]) == rows
