"""The division of a shard whose files do not change."""

import shutil

import numpy as np
import pytest

from gradmesh.data import row_roles
from gradmesh.data.batch import concatenate_batches, select_rows
from gradmesh.data.config import RowIdentity
from gradmesh.data.data_file import DataFile
from gradmesh.data.row_roles import RowRoles
from gradmesh.errors import InputError
from tests.data.splits import ENCODING, IDENTITIES, list_rows, open_worker, read_rows, write_rows

for_each_identity = pytest.mark.parametrize("identity", IDENTITIES)


def list_withheld_rows(path, roles):
    batches = roles.encode_file(DataFile(path), ENCODING)
    return list_rows(concatenate_batches([select_rows(b, b.is_withheld) for b in batches]))


@for_each_identity
@pytest.mark.parametrize("batch_size", [1, 64, 512])
def test_each_row_is_either_trained_on_or_validated(tmp_path, identity, batch_size):
    write_rows(tmp_path, "a.parquet", range(300))
    with open_worker(tmp_path, identity, batch_size) as worker:
        split, validated = worker.split, list_rows(worker.split.validation_rows)
        assert len(validated) == pytest.approx(30, abs=0 if identity == "number" else 15)
        assert sorted([*read_rows(split, range(600)), *validated]) == [*range(300)]
        for batch in [split.validation_rows, *map(split.read_batch, range(600))]:
            assert batch.labels.tolist() == [row % 2 for row in list_rows(batch)] != []


@for_each_identity
def test_many_small_files_give_the_fraction_and_the_seed_selects_the_rows(tmp_path, identity):
    for index in range(150):
        write_rows(tmp_path, f"{index}.parquet", 5 * index + np.arange(5))
    first, second = (
        {
            row
            for path in (tmp_path / "shard").iterdir()
            for row in list_withheld_rows(path, RowRoles(IDENTITIES[identity], 0.2, seed))
        }
        for seed in (0, 1)
    )
    assert len(first) == pytest.approx(150, abs=35)
    assert len(first & second) == pytest.approx(30, abs=18)


@for_each_identity
@pytest.mark.parametrize("damage", ["lost", "corrupt"])
def test_same_rows_are_selected_without_a_valid_state(tmp_path, identity, damage):
    write_rows(tmp_path, "a.parquet", range(300))
    results = []
    for _ in range(2):
        with open_worker(tmp_path, identity) as worker:
            worker.split.read_batch(7)
            results.append((list_rows(worker.split.validation_rows), worker.split.revision))
        path = tmp_path / "state" / "validation.bin"
        path.write_bytes(path.read_bytes()[:-1] + b"\xff")
        if damage == "lost":
            shutil.rmtree(path.parent)
    assert results[0] == results[1] and results[0][0] and 0 <= results[0][1] < 2**31


@for_each_identity
def test_large_shard_is_split_without_a_full_scan(
    tmp_path, identity, scale_down_segments, monkeypatch
):
    write_rows(tmp_path, "a.parquet", range(48_000), row_group_size=250)
    roles = RowRoles(IDENTITIES[identity], 0.1)
    withheld = set(list_withheld_rows(tmp_path / "shard" / "a.parquet", roles))
    decoded_rows, encode_chunk = set(), row_roles.encode_training_chunk

    def record_rows(*arguments, **options):
        decoded_rows.update(list_rows(batch := encode_chunk(*arguments, **options)))
        return batch

    monkeypatch.setattr(row_roles, "encode_training_chunk", record_rows)
    with open_worker(tmp_path, identity, 1000, scan=2000, memory_bytes=200_000) as worker:
        assert len(decoded_rows) <= 16_000
        validated = set(list_rows(worker.split.validation_rows))
        assert validated < withheld and len(validated) == pytest.approx(200, abs=45)
        assert read_rows(worker.split, range(48)) == set(range(48_000)) - withheld
    monkeypatch.delattr("gradmesh.data.validation.iterate_first_rows")
    with open_worker(tmp_path, identity, 1000, scan=2000, memory_bytes=200_000) as worker:
        assert set(list_rows(worker.split.validation_rows)) == validated


@pytest.mark.parametrize("identity", ["identifier", "timestamp", "values"])
@pytest.mark.parametrize("scan", [2000, 10**6])
def test_all_copies_of_an_identified_row_have_one_role(tmp_path, identity, scan):
    copy_counts = 1 + np.random.default_rng(0).poisson([1.5, 20] * 1000)
    write_rows(tmp_path, "a.parquet", np.arange(2000).repeat(copy_counts))
    with open_worker(tmp_path, identity, 1000, scan=scan) as worker:
        trained = read_rows(worker.split, range(50))
        validated = set(list_rows(worker.split.validation_rows))
    assert len(trained) == pytest.approx(1800, abs=45)
    assert validated and validated.isdisjoint(trained)


@for_each_identity
@pytest.mark.parametrize("period", [10, 20, 610, 1500])
def test_recurring_rows_are_trained_on_and_validated(tmp_path, identity, period):
    rows = np.arange(6 * period)
    write_rows(tmp_path, "a.parquet", rows, row=rows % period, amount=rows % period / 100)
    with open_worker(tmp_path, identity, 1000, scan=2000) as worker:
        assert read_rows(worker.split, range(10)) == set(range(period))
        assert len(worker.split.validation_rows.labels)


@for_each_identity
def test_shard_whose_only_row_is_withheld_trains_on_it(tmp_path, identity):
    for row in range(30):
        write_rows(tmp_path, "a.parquet", [row])
        with open_worker(tmp_path, identity) as worker:
            assert read_rows(worker.split, [0]) == {row}
            assert list_rows(worker.split.validation_rows) == []


def test_numbered_rows_give_each_label_its_fraction(tmp_path):
    positive_counts = []
    for start in range(0, 80, 2):
        rows = start + np.append(2 * np.arange(950), 2 * np.arange(50) + 1)
        write_rows(tmp_path, "a.parquet", np.random.default_rng(start).permutation(rows))
        withheld = list_withheld_rows(tmp_path / "shard/a.parquet", RowRoles(RowIdentity(), 0.05))
        positive_counts.append(sum(row % 2 for row in withheld))
    assert set(positive_counts) == {2, 3}
    assert np.mean(positive_counts) == pytest.approx(2.5, abs=0.25)


@pytest.mark.parametrize("uses_values", [False, True])
@pytest.mark.parametrize("identifiers", [None, [None] * 2000], ids=["absent", "null"])
def test_rows_without_an_identifier_have_separate_roles(tmp_path, uses_values, identifiers):
    write_rows(tmp_path, "a.csv", range(2000), txn_id=identifiers)
    roles = RowRoles(RowIdentity("txn_id", uses_values=uses_values), 0.1)
    assert len(list_withheld_rows(tmp_path / "shard/a.csv", roles)) == pytest.approx(200, abs=45)


def test_file_without_the_declared_identifier_is_rejected(tmp_path):
    write_rows(tmp_path, "a.csv", range(10), txn_id=None)
    with pytest.raises(InputError, match="no column named 'txn_id'"):
        list_withheld_rows(tmp_path / "shard/a.csv", RowRoles(RowIdentity("txn_id", True), 0.1))
