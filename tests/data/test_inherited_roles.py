"""An added worker validates on no row that an earlier worker may have trained on."""

import dataclasses
from pathlib import Path

import pytest
from msgspec.structs import replace

import gradmesh
from gradmesh.data.config import RowIdentity
from gradmesh.data.row_roles import RowRoles
from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.validation_split import (
    create_row_roles,
    find_role_row_count,
    has_inherited_roles,
)
from gradmesh.training import validation_limits
from tests.data.splits import write_rows
from tests.data.test_validation import list_withheld_rows
from tests.launcher.test_changed_runs import list_shards


@pytest.fixture
def add_shard_again(workspace, monkeypatch):
    """Worker 2 has over four sample sizes. The function returns the kit with its successor."""
    monkeypatch.setattr(validation_limits, "_MIN_SAMPLE_ROW_COUNT", 1000)

    def write_part(index, name, rows, has_identifier):
        Path(f"{index}").mkdir(exist_ok=True)
        columns = {"time": None} | ({} if has_identifier else {"txn_id": None})
        write_rows(Path(f"{index}"), name, rows, **columns)

    def add_member(has_identifier, change):
        for index, rows in enumerate([range(300), range(300, 600), range(1000, 7000)]):
            write_part(index, "a.parquet", rows, has_identifier)
        write_part(2, "b.parquet", range(7000, 7100), has_identifier)
        workspace.write_file("job.toml", '[data]\nshards = "?/shard"\nnumeric = ["row"]')
        list_shards()
        if change == "rewrite":
            write_part(2, "a.parquet", range(6999, 999, -1), has_identifier)
        gradmesh.remove_member("run", 2)
        if change == "growth":
            write_part(2, "c.parquet", range(8000, 9000), has_identifier)
        if change == "shrinkage":
            Path("2/shard/a.parquet").unlink()
        gradmesh.add_member("run", data_path="2/shard")
        return load_kit(Path("run/kits"))

    return add_member


def list_rows_of_worker(kit, index):
    roles = create_row_roles(kit.manifest, find_role_row_count(kit, index))
    write_rows(Path(), "a.parquet", range(1000, 7000))
    return set(list_withheld_rows(Path("shard/a.parquet"), roles))


@pytest.mark.parametrize("change", ["growth", "shrinkage"])
@pytest.mark.parametrize("has_identifier", [False, True])
def test_successor_withholds_only_rows_that_were_withheld(add_shard_again, has_identifier, change):
    kit = add_shard_again(has_identifier, change)
    assert kit.manifest.row_identity.uses_row_numbers != has_identifier
    rows = [list_rows_of_worker(kit, index) for index in (0, 2, 3)]
    assert rows[0] > rows[1] >= rows[2] and len(rows[2]) > 0.6 * len(rows[1])
    assert has_inherited_roles(kit, 3, Path("2/shard")) or change == "shrinkage"


def test_successor_cannot_validate_on_rewritten_numbered_rows(add_shard_again):
    assert not has_inherited_roles(add_shard_again(False, "rewrite"), 3, Path("2/shard"))


def test_successor_in_a_job_of_an_earlier_release_needs_the_same_fraction(add_shard_again):
    kit = add_shard_again(False, "growth")
    kit = dataclasses.replace(kit, manifest=replace(kit.manifest, row_identity=RowIdentity()))
    assert find_role_row_count(kit, 3) == kit.get_row_count(3)
    assert not has_inherited_roles(kit, 3, Path("2/shard"))


@pytest.mark.xfail(strict=True, reason="the fraction belongs to the worker, and not to the file")
def test_file_that_moves_to_a_smaller_provisioned_shard_keeps_its_roles(add_shard_again):
    kit = add_shard_again(True, "growth")
    assert list_rows_of_worker(kit, 0) <= list_rows_of_worker(kit, 2)


def test_smaller_fractions_of_numbered_rows_are_nested_and_stratified(tmp_path):
    write_rows(tmp_path, "a.csv", range(40_000))
    path = tmp_path / "shard/a.csv"
    previous = set(list_withheld_rows(path, RowRoles(RowIdentity(), 0.05)))
    for fraction in (0.05, 0.031, 0.03, 0.004):
        rows = set(list_withheld_rows(path, RowRoles(RowIdentity(), fraction, 0, 0.05)))
        assert rows <= previous
        assert sum(row % 2 for row in rows) == pytest.approx(20_000 * fraction, abs=4)
        previous = rows
