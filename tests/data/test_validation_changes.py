"""The validation rows remain a sample of a directory whose files change."""

from threading import Event
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import safetensors.numpy
import xxhash
from msgspec.structs import replace

from gradmesh.data.encoding import CategoricalFeature, NumericFeature
from gradmesh.data.validation import split_shard
from gradmesh.protocol import GradientTask
from gradmesh.training.config import TrainingConfig
from gradmesh.training.learner import create_gradient_source
from tests.data import test_validation
from tests.data.test_validation import ENCODING, list_values, open_shard, read_values, write_values


def apply_change(shard, source, step_index):
    """Return the validation values after the shard has switched to its current files."""
    for _ in range(3):
        shard.scan_directory()
    source.read_batch(step_index)
    return list_values(source.validation_rows)


@pytest.mark.parametrize("sample_row_count", [500, 2**16])
def test_new_rows_are_validated_at_the_same_fraction(tmp_path, sample_row_count):
    write_values(tmp_path, "a.parquet", range(1000))
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path, None, sample_row_count)
        initial = set(list_values(validation))
        write_values(tmp_path, "b.parquet", range(1000, 3000))
        values = set(apply_change(shard, source, 10))
        assert values & set(range(1000)) == initial
        assert len(values) == 3 * len(initial)
        assert read_values(source, range(10, 110)) == set(range(3000)) - values
        assert source.revision == 1
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path, None, sample_row_count)
        source.read_batch(110)
        assert (set(list_values(validation)), source.revision) == (values, 0)


def test_removed_rows_are_not_validated_and_return_with_their_roles(tmp_path):
    write_values(tmp_path, "a.parquet", range(500))
    write_values(tmp_path, "b.parquet", range(500, 1000))
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        initial = set(list_values(validation))
        (tmp_path / "shard" / "b.parquet").unlink()
        assert set(apply_change(shard, source, 10)) == initial & set(range(500))
        write_values(tmp_path, "c.parquet", range(500, 1000))
        assert set(apply_change(shard, source, 20)) == initial


def test_corrected_labels_replace_the_validated_ones(tmp_path):
    write_values(tmp_path, "a.parquet", values := np.arange(1000))
    with open_shard(tmp_path) as shard:
        source, _ = split_shard(shard, 0.1, tmp_path)
        labels = np.where(values < 600, 1, values % 2)
        pq.write_table(pa.table({"value": values, "label": labels}), tmp_path / "shard/a.parquet")
        validated = apply_change(shard, source, 10)
    assert source.validation_rows.labels.tolist() == labels[validated].tolist()
    assert sum(value < 600 and value % 2 == 0 for value in validated) == 30


def test_recurring_rows_are_validated_at_their_current_frequencies(tmp_path):
    write_values(tmp_path, "a.parquet", [*range(0, 20, 2)] * 100 + [7])
    with open_shard(tmp_path) as shard:
        source, _ = split_shard(shard, 0.1, tmp_path)
        write_values(tmp_path, "b.parquet", [7] * 999)
        assert apply_change(shard, source, 10).count(7) == 100
        assert 7 in read_values(source, range(10, 20))


def test_a_rewrite_as_float32_validates_few_trained_rows(tmp_path):
    values = np.random.default_rng(0).normal(size=2000)
    (path := tmp_path / "shard" / "a.parquet").parent.mkdir()
    pq.write_table(pa.table({"value": values, "label": values > 1}), path)
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        rounded = np.nextafter(values.astype(np.float32), np.float32(9))
        pq.write_table(pa.table({"value": rounded, "label": values > 1}), path)
        apply_change(shard, source, 10)
    distances = np.abs(validation.numeric - source.validation_rows.numeric.T).min(axis=1)
    assert source.revision == 1
    assert distances.max() < 1e-6
    assert len(source.validation_rows.labels) <= len(validation.labels) + 3


def test_a_directory_above_the_tracked_size_is_sampled_again(tmp_path, monkeypatch):
    monkeypatch.setattr("gradmesh.data.validation._MAX_TRACKED_ROW_COUNT", 1000)
    write_values(tmp_path, "a.parquet", range(1000))
    with open_shard(tmp_path) as shard:
        source, _ = split_shard(shard, 0.2, tmp_path, None, 1000)
        write_values(tmp_path, "b.parquet", range(1000, 4000))
        values = apply_change(shard, source, 10)
        assert read_values(source, range(10, 140)) == set(range(4000)) - set(values)
    assert len(values) == 200
    assert np.mean(np.array(values) >= 1000) == pytest.approx(0.75, abs=0.1)


def downgrade_selection(directory):
    """Keep only the tensors that release 0.4.0 stored."""
    path = directory / "validation-rows.bin"
    tensors = safetensors.numpy.load(path.read_bytes()[8:])
    names = "rows", "numeric_count", "excluded_hashes"
    content = safetensors.numpy.save({name: tensors[name] for name in names})
    path.write_bytes(xxhash.xxh3_64_digest(content) + content)


@pytest.mark.parametrize("later_values", [range(1000, 2000), range(800, 1800), range(4000)])
def test_selection_of_an_earlier_release_is_kept_if_most_rows_are_unknown(tmp_path, later_values):
    write_values(tmp_path, "a.parquet", range(1000))
    with open_shard(tmp_path) as shard:
        expected = list_values(split_shard(shard, 0.1, tmp_path)[1])
    downgrade_selection(tmp_path)
    (tmp_path / "shard" / "a.parquet").unlink()
    write_values(tmp_path, "b.parquet", later_values)
    with open_shard(tmp_path) as shard:
        source, _ = split_shard(shard, 0.1, tmp_path)
        assert read_values(source, range(10, 140)) == set(later_values) - set(expected)
        assert sorted(list_values(source.validation_rows)) == sorted(expected)
        write_values(tmp_path, "c.parquet", range(5000, 5100))
        values = set(apply_change(shard, source, 140))
        assert (values - set(range(5000, 5100)), len(values)) == (set(expected), 110)
        earlier_values = values - set(expected)
        source, _ = split_shard(shard, 0.1, tmp_path)
        (tmp_path / "shard" / "b.parquet").unlink()
        write_values(tmp_path, "d.parquet", range(5100, 7000))
        values = set(apply_change(shard, source, 150))
        assert read_values(source, range(150, 250)) ^ values == set(range(5000, 7000))
        assert len(values) == 200 and values & set(range(5000, 5100)) == earlier_values


def test_selection_of_an_earlier_release_is_kept_if_only_trained_rows_remain(tmp_path):
    write_values(tmp_path, "a.parquet", range(1000))
    with open_shard(tmp_path) as shard:
        expected = sorted(list_values(split_shard(shard, 0.1, tmp_path)[1]))
        downgrade_selection(tmp_path)
        source, _ = split_shard(shard, 0.1, tmp_path)
        write_values(tmp_path, "b.parquet", range(1000, 4000))
        assert sorted(apply_change(shard, source, 10)) == expected
        (tmp_path / "shard" / "a.parquet").unlink()
        assert sorted(apply_change(shard, source, 20)) == expected
        for step_index, values in ((30, range(0)), (40, range(1000, 4000))):
            write_values(tmp_path, "b.parquet", values)
            selected = apply_change(shard, source, step_index)
        assert sorted(selected) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Release 0.4.0 stored no roles")
def test_rows_that_changed_before_an_upgrade_are_validated(tmp_path):
    write_values(tmp_path, "a.parquet", range(1000))
    with open_shard(tmp_path) as shard:
        split_shard(shard, 0.1, tmp_path)
    downgrade_selection(tmp_path)
    write_values(tmp_path, "a.parquet", range(1000, 2500))
    with open_shard(tmp_path) as shard:
        trained = read_values(shard, range(2))
    with open_shard(tmp_path) as shard:
        source, _ = split_shard(shard, 0.1, tmp_path)
        values = set(apply_change(shard, source, 10))
    assert values and values <= set(range(1000, 2500)) - trained


def test_selection_of_an_earlier_release_gains_only_later_rows(tmp_path):
    write_values(tmp_path, "a.parquet", range(1000))
    with open_shard(tmp_path) as shard:
        initial = set(list_values(split_shard(shard, 0.1, tmp_path)[1]))
        downgrade_selection(tmp_path)
        source, _ = split_shard(shard, 0.1, tmp_path)
        assert set(apply_change(shard, source, 10)) == initial
        write_values(tmp_path, "b.parquet", range(1000, 2000))
        values = set(apply_change(shard, source, 20))
    assert (values & set(range(1000)), len(values)) == (initial, 200)


def test_selection_of_an_earlier_release_is_kept_above_the_tracked_size(tmp_path, monkeypatch):
    monkeypatch.setattr("gradmesh.data.validation._MAX_TRACKED_ROW_COUNT", 1000)
    write_values(tmp_path, "a.parquet", range(2000))
    with open_shard(tmp_path) as shard:
        expected = list_values(split_shard(shard, 0.2, tmp_path, None, 900)[1])
        downgrade_selection(tmp_path)
        for _ in range(2):
            source, _ = split_shard(shard, 0.2, tmp_path, None, 1000)
            assert read_values(source, range(40)) == set(range(2000)) - set(expected)
            assert list_values(source.validation_rows) == expected


def test_a_directory_above_the_tracked_size_validates_no_trained_row(tmp_path, monkeypatch):
    monkeypatch.setattr("gradmesh.data.validation._MAX_TRACKED_ROW_COUNT", 1000)
    write_values(tmp_path, "a.parquet", range(2000))
    with open_shard(tmp_path) as shard:
        source, _ = split_shard(shard, 0.2, tmp_path, None, 1000)
        trained = read_values(source, range(40))
        write_values(tmp_path, "b.parquet", range(2000, 2500))
        assert trained.isdisjoint(apply_change(shard, source, 40))


@pytest.mark.xfail(strict=True, reason="The roles of its rows are not stored")
def test_compaction_above_the_tracked_size_validates_no_trained_row(tmp_path, monkeypatch):
    monkeypatch.setattr("gradmesh.data.validation._MAX_TRACKED_ROW_COUNT", 1000)
    write_values(tmp_path, "a.parquet", range(2000))
    with open_shard(tmp_path) as shard:
        source, _ = split_shard(shard, 0.2, tmp_path, None, 1000)
        trained = read_values(source, range(40))
        write_values(tmp_path, "a.parquet", range(2500))
        assert trained.isdisjoint(apply_change(shard, source, 40))


@pytest.mark.parametrize("row_count", [900, 2000])
def test_small_files_above_the_tracked_size_get_their_share(tmp_path, monkeypatch, row_count):
    monkeypatch.setattr("gradmesh.data.validation._MAX_TRACKED_ROW_COUNT", 1000)
    write_values(tmp_path, "a.parquet", range(row_count))
    trained = set()
    with open_shard(tmp_path, 4096) as shard:
        for index in range(60):
            source, _ = split_shard(shard, 0.2, tmp_path, None, 500)
            trained |= read_values(source, [2 * index])
            write_values(tmp_path, f"{index}.parquet", row_count + 15 * index + np.arange(15))
            values = np.array(apply_change(shard, source, 2 * index + 1))
            assert trained.isdisjoint(values)
        assert read_values(source, [120]) == set(range(row_count + 900)) - set(values)
    assert len(values) == 100
    assert np.mean(values >= row_count) == pytest.approx(900 / (row_count + 900), abs=0.2)


def test_scan_selects_the_rows_before_training_uses_the_files(tmp_path, monkeypatch):
    write_values(tmp_path, "a.parquet", range(1000))
    with open_shard(tmp_path) as shard:
        source, _ = split_shard(shard, 0.1, tmp_path)
        write_values(tmp_path, "b.parquet", range(1000, 2000))
        shard.scan_directory()
        shard.scan_directory()
        assert len(source.validation_rows.labels) == 100
        monkeypatch.delattr("gradmesh.data.validation._select_rows")
        assert len(apply_change(shard, source, 10)) == 200


@pytest.mark.parametrize("changed_name", ["value", "age"])
def test_rows_with_a_recomputed_column_keep_their_roles(tmp_path, monkeypatch, changed_name):
    features = tuple(NumericFeature(name=name) for name in ("value", "age"))
    monkeypatch.setattr(test_validation, "ENCODING", replace(ENCODING, numeric_features=features))
    values = np.arange(1000)
    columns = {"value": values, "age": values * 7, "label": values % 2}
    (path := tmp_path / "shard" / "a.parquet").parent.mkdir()
    pq.write_table(pa.table(columns), path)
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        pq.write_table(pa.table(columns | {changed_name: columns[changed_name] + 0.5}), path)
        assert set(apply_change(shard, source, 10)) == set(list_values(validation))
        assert source.revision == 1


@pytest.fixture
def create_columns(monkeypatch):
    """Return a function that generates rows whose first numeric input has the given values."""
    generator = np.random.default_rng(0)

    def create(values, continuous_count, key_counts):
        numeric = {"value": values}
        numeric |= {f"x{index}": generator.random(len(values)) for index in range(continuous_count)}
        keys = {
            f"key{index}": generator.integers(key_count, size=len(values))
            for index, key_count in enumerate(key_counts)
        }
        encoding = replace(
            ENCODING,
            numeric_features=tuple(NumericFeature(name=name) for name in numeric),
            categorical_features=tuple(
                CategoricalFeature(name=name, bucket_count=2**24) for name in keys
            ),
        )
        monkeypatch.setattr(test_validation, "ENCODING", encoding)
        return numeric | keys | {"label": values % 2}

    return create


@pytest.mark.parametrize(
    ("continuous_count", "changed_name"), [(2, "x0"), (2, "x1"), (2, "key0"), (0, "key0")]
)
def test_rows_with_keys_keep_their_roles_through_repeated_edits(
    tmp_path, create_columns, continuous_count, changed_name
):
    columns = create_columns(np.arange(3000), continuous_count, (100, 10, 4))
    (path := tmp_path / "shard" / "a.parquet").parent.mkdir()
    pq.write_table(pa.table(columns), path)
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        for index in range(1, 4):
            edited = {changed_name: np.roll(columns[changed_name], index)}
            for step_index, row_count in enumerate((1000, 3000), 2 * index):
                pq.write_table(pa.table(columns | edited)[:row_count], path)
                values = apply_change(shard, source, step_index)
                assert set(values) == set(list_values(validation)) & set(range(row_count))


UNIDENTIFIED_ROWS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Neither a half nor the position identifies a row"
)


@pytest.mark.parametrize("is_reordered", [False, pytest.param(True, marks=UNIDENTIFIED_ROWS)])
@pytest.mark.parametrize("changed_names", [("value",), ("value", "x0", "x1")])
def test_rows_keep_their_roles_if_all_continuous_columns_are_edited(
    tmp_path, create_columns, changed_names, is_reordered
):
    columns = create_columns(np.arange(3000), len(changed_names) - 1, (10, 4))
    (path := tmp_path / "shard" / "a.parquet").parent.mkdir()
    pq.write_table(pa.table(columns), path)
    with open_shard(tmp_path) as shard:
        expected = set(list_values(split_shard(shard, 0.1, tmp_path)[1]))
        for offset in (0.125, 0.25):
            source, _ = split_shard(shard, 0.1, tmp_path)
            table = pa.table(columns | {name: columns[name] + offset for name in changed_names})
            pq.write_table(table.sort_by("key0") if is_reordered else table, path)
            assert set(apply_change(shard, source, 10)) == expected
            assert (source.validation_rows.numeric[:, 0] % 1 == offset).all()


def test_unchanged_half_overrides_the_position_of_a_row(tmp_path, create_columns):
    columns = create_columns(np.arange(0, 2000, 2), 1, ())
    (path := tmp_path / "shard" / "a.parquet").parent.mkdir()
    pq.write_table(pa.table(columns), path)
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        for index in range(1, 6):
            table = pa.table(columns | {"x0": np.roll(columns["x0"], index) + index})
            pq.write_table(table.sort_by("x0"), path)
            assert set(apply_change(shard, source, index)) == set(list_values(validation))


def test_new_rows_of_a_retention_window_inherit_no_role_by_position(tmp_path):
    for index in range(100):
        write_values(tmp_path, f"{index}.parquet", [2 * index])
    with open_shard(tmp_path) as shard:
        source, _ = split_shard(shard, 0.3, None)
        for index in range(100, 140):
            write_values(tmp_path, f"{index}.parquet", [2 * index])
            (tmp_path / "shard" / f"{index - 100}.parquet").unlink()
            values = apply_change(shard, source, index)
    assert 4 <= sum(value >= 200 for value in values) <= 20


@UNIDENTIFIED_ROWS
def test_edited_rows_keep_their_roles_if_a_scan_accepts_a_partial_rewrite(tmp_path):
    write_values(tmp_path, "a.parquet", values := np.arange(1000))
    table = pa.table({"value": values + 0.25, "label": values % 2})
    with open_shard(tmp_path) as shard:
        source, validation = split_shard(shard, 0.1, tmp_path)
        for row_count in (500, 1000):
            pq.write_table(table[:row_count], tmp_path / "shard" / "a.parquet")
            selected = apply_change(shard, source, row_count)
    assert set(selected) == set(list_values(validation))


def test_validation_fraction_is_constant_in_a_retention_window(tmp_path, create_columns):
    def write_file(index):
        columns = create_columns(500 * index + np.arange(500), 0, (100, 10, 4))
        pq.write_table(pa.table(columns), tmp_path / "shard" / f"{index}.parquet")

    (tmp_path / "shard").mkdir()
    write_file(0)
    row_counts = []
    with open_shard(tmp_path) as shard:
        source, _ = split_shard(shard, 0.1, None)
        for index in range(1, 120):
            write_file(index)
            (tmp_path / "shard" / f"{index - 4}.parquet").unlink(missing_ok=True)
            row_counts.append(len(apply_change(shard, source, index)))
    assert np.mean(row_counts[-40:]) == pytest.approx(200, rel=0.1)


@pytest.fixture
def write_pairs(tmp_path, monkeypatch):
    """Return a function that writes the key pairs with the given indexes to a file."""
    features = tuple(CategoricalFeature(name=name, bucket_count=2**24) for name in ("from", "to"))
    encoding = replace(ENCODING, numeric_features=(), categorical_features=features)
    monkeypatch.setattr(test_validation, "ENCODING", encoding)
    payers, payees = np.divmod(np.random.default_rng(0).choice(100 * 200, 1500, False), 200)
    (tmp_path / "shard").mkdir()

    def write(name, indexes):
        columns = {"from": payers[indexes], "to": payees[indexes], "label": indexes % 10 == 0}
        pq.write_table(pa.table(columns), tmp_path / "shard" / f"{name}.parquet")

    return write


def find_withheld_pairs(shard, source, step_index):
    for _ in range(3):
        shard.scan_directory()
    steps = range(step_index, step_index + 50)
    trained, pairs = (
        {tuple(row) for step in steps for row in rows.read_batch(step).categorical.tolist()}
        for rows in (source, shard)
    )
    return pairs - trained


@pytest.mark.parametrize("row_count", [3000, 12_000])
def test_key_pairs_that_recur_in_new_files_are_trained_on(tmp_path, write_pairs, row_count):
    indexes = np.random.default_rng(0).integers(1500, size=row_count)
    write_pairs("a", indexes[:1000])
    with open_shard(tmp_path, 1000) as shard:
        source, _ = split_shard(shard, 0.1, tmp_path)
        for step_index in (10, 60):
            write_pairs("b", np.roll(indexes[1000:], step_index))
            withheld = find_withheld_pairs(shard, source, step_index)
            assert len(withheld) <= 3 + 0.15 * np.sum(np.bincount(indexes) == 1)


@pytest.mark.parametrize(
    "new_pair_count",
    [10, pytest.param(0, marks=pytest.mark.xfail(strict=True, reason="Equal to compactions"))],
)
def test_key_pairs_in_monthly_files_are_trained_on(tmp_path, write_pairs, new_pair_count):
    write_pairs(0, np.arange(1400))
    with open_shard(tmp_path, 1000) as shard:
        source, _ = split_shard(shard, 0.1, tmp_path)
        for month in range(1, 6):
            write_pairs(month, np.arange(1400 + month * new_pair_count))
            withheld = find_withheld_pairs(shard, source, 50 * month)
    assert len(withheld) < 5


@pytest.mark.parametrize("copy_count", [1, 2])
def test_compaction_beside_new_key_pairs_releases_few_rows(tmp_path, write_pairs, copy_count):
    indexes = np.random.default_rng(0).integers(1400, size=2000)
    write_pairs("a", indexes)
    with open_shard(tmp_path, 1000) as shard:
        source, _ = split_shard(shard, 0.1, tmp_path)
        withheld = find_withheld_pairs(shard, source, 0)
        write_pairs("merged", indexes.repeat(copy_count))
        write_pairs("b", np.arange(1400, 1450))
        assert len(withheld & find_withheld_pairs(shard, source, 50)) > 0.85 * len(withheld)


def test_validations_at_one_step_use_the_same_rows_while_files_arrive(tmp_path):
    trainer = SimpleNamespace(compute_gradient=lambda model, batch: (0.0, model.copy()))
    write_values(tmp_path, "a.parquet", range(1000))
    with open_shard(tmp_path) as shard:
        source = create_gradient_source(
            trainer, shard, 1.0, TrainingConfig(validation_fraction=0.1)
        )
        revisions = []
        for index, step_index in enumerate([10, 10, 10, 20]):
            write_values(tmp_path, f"{index}.parquet", [1000 + index])
            shard.scan_directory()
            shard.scan_directory()
            task = GradientTask(np.zeros(1, np.float32), step_index, 1, 20, needs_validation=True)
            revisions.append(source.compute_gradient(task).validation_revision)
    assert revisions == [1, 1, 1, 4]


def test_no_periodic_scan_runs_during_a_pause(tmp_path, monkeypatch):
    write_values(tmp_path, "a.parquet", range(10))
    with open_shard(tmp_path) as shard:
        monkeypatch.setattr(shard, "scan_directory", (has_scanned := Event()).set)
        with shard.pause_scanning():
            shard.start_scanning(0.001)
            assert not has_scanned.wait(0.05)
        assert has_scanned.wait(60)


def test_rollback_does_not_wait_for_the_selection_of_a_scan(tmp_path):
    has_started, has_rolled_back = Event(), Event()
    wait_results = []

    def prepare_files(*_):
        has_started.set()
        wait_results.append(has_rolled_back.wait(20))

    write_values(tmp_path, "a.parquet", range(10))
    with open_shard(tmp_path) as shard:
        source, _ = split_shard(shard, 0.1, tmp_path)
        write_values(tmp_path, "b.parquet", range(10, 20))
        apply_change(shard, source, 100)
        shard.prepare_files = prepare_files
        write_values(tmp_path, "c.parquet", range(20, 30))
        shard.start_scanning(0.001)
        assert has_started.wait(60)
        values = read_values(shard, range(50, 55))
        has_rolled_back.set()
    assert (values, wait_results) == (set(range(20)), [True])
    with open_shard(tmp_path) as shard:
        assert read_values(shard, [50]) == values
