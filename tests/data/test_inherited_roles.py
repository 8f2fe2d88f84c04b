"""A worker validates on no row that another worker, or its lost process, may have trained on."""

import dataclasses
import shutil
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

import gradmesh
from gradmesh.data import shard_fingerprint
from gradmesh.data.validation_record import ValidationStore
from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.validation_split import (
    create_row_roles,
    find_role_row_count,
    has_inherited_roles,
    has_original_roles,
    split_shard,
)
from gradmesh.training import validation_limits
from gradmesh.worker.job_worker import create_sampler
from tests.data.splits import write_rows
from tests.data.test_validation import list_withheld_rows
from tests.launcher.test_changed_runs import list_shards

SHARD = Path("2/shard")


def write_part(index, name, rows, identity, edited_row=-1):
    rows = np.array(rows)
    days = pa.array(19_000 + rows.astype(np.int32) // 500, pa.date32())
    columns = {"time": days if identity == "values" else None, "label": rows % 2}
    columns["label"] |= rows == edited_row
    Path(f"{index}").mkdir(exist_ok=True)
    write_rows(Path(f"{index}"), name, rows, txn_id=rows if identity == "id" else None, **columns)


@pytest.fixture
def provision_job(workspace, monkeypatch):
    """Worker 2 has over four sample sizes, and a file that its fingerprint lacks."""
    monkeypatch.setattr(validation_limits, "_MIN_SAMPLE_ROW_COUNT", 1000)
    monkeypatch.setattr(shard_fingerprint, "_SAMPLE_FILE_COUNT", 1)

    def provision(identity):
        for index, rows in enumerate([range(300), range(300, 600), range(1000, 7000)]):
            write_part(index, "a.parquet", rows, identity)
        write_part(2, "b.csv", range(7000, 7100), identity)
        workspace.write_file("job.toml", '[data]\nshards = "?/shard"\nnumeric = ["row"]')
        list_shards()
        return load_kit(Path("run/kits"))

    return provision


def change_shard(identity, change):
    if change == "rewrite":
        write_part(2, "a.parquet", range(6999, 999, -1), identity)
    if change == "edit":
        write_part(2, "b.csv", range(7000, 7100), identity, 7002)
    if change == "growth":
        write_part(2, "c.parquet", range(8000, 9000), identity)
    if change == "shrinkage":
        (SHARD / "a.parquet").unlink()
    if change == "copy":
        shutil.copyfile(SHARD / "b.csv", SHARD / "c.csv")
        (SHARD / "b.csv").unlink()


def add_shard_again(identity, change):
    gradmesh.remove_member("run", 2)
    change_shard(identity, change)
    gradmesh.add_member("run", data_path=SHARD)
    return load_kit(Path("run/kits"))


def convert_to_release_0_6(kit):
    identity = replace(kit.manifest.row_identity, has_common_fraction=False)
    manifest = replace(kit.manifest, row_identity=identity, content_digests=())
    return dataclasses.replace(kit, manifest=manifest)


def list_rows_of_worker(kit, index):
    roles = create_row_roles(kit.manifest, find_role_row_count(kit, index))
    write_rows(Path(), "a.parquet", range(1000, 7000))
    return set(list_withheld_rows(Path("shard/a.parquet"), roles))


def count_validation_rows(kit, index, step_index):
    """Start the worker on `SHARD` with an empty state directory."""
    Path("state/validation.bin").unlink(missing_ok=True)
    Path("state").mkdir(exist_ok=True)
    manifest, row_count, events = kit.manifest, find_role_row_count(kit, index), []
    store = ValidationStore(
        Path("state"),
        lambda event, *_: events.append(event),
        partial(has_original_roles, kit, index),
        partial(has_inherited_roles, kit, index, SHARD),
    )
    sampler = create_sampler(manifest, index, SHARD, roles=create_row_roles(manifest, row_count))
    (split := split_shard(manifest, sampler, row_count, store)).read_batch(step_index)
    assert events == ([] if len(split.validation_rows.labels) else ["validation_disabled"])
    return len(split.validation_rows.labels)


@pytest.mark.parametrize("change", ["growth", "shrinkage"])
@pytest.mark.parametrize("identity", ["id", "values", "number"])
def test_file_has_the_same_roles_at_every_worker(provision_job, identity, change):
    provision_job(identity)
    kit = add_shard_again(identity, change)
    rows = [list_rows_of_worker(kit, index) for index in (0, 2, 3)]
    assert rows[0] == rows[1] == rows[2] and len(rows[0]) == pytest.approx(300, abs=50)


def test_larger_shard_validates_on_a_part_of_its_withheld_rows(provision_job):
    kit = provision_job("number")
    earlier_count = count_validation_rows(convert_to_release_0_6(kit), 2, 0)
    assert 0.8 * earlier_count < count_validation_rows(kit, 2, 0) < 2 * earlier_count


@pytest.mark.parametrize("change", ["none", "copy", "edit", "rewrite", "growth"])
@pytest.mark.parametrize("identity", ["id", "values", "number"])
def test_rows_without_an_identifier_need_their_first_content_without_the_state(
    provision_job, identity, change
):
    kit, is_known = provision_job(identity), identity == "id" or change in ("none", "copy")
    change_shard(identity, change)
    assert count_validation_rows(kit, 2, 0)
    assert bool(count_validation_rows(kit, 2, 20)) == is_known
    gradmesh.update_member("run", 2, data_path=SHARD)
    assert bool(count_validation_rows(load_kit(Path("run/kits")), 2, 20)) == is_known
    assert bool(count_validation_rows(add_shard_again(identity, "none"), 3, 0)) == is_known


@pytest.mark.parametrize("change", ["none", "rewrite"])
def test_statistics_of_release_0_6_need_their_sampled_files_without_the_state(
    provision_job, change
):
    kit = provision_job("number")
    kit = dataclasses.replace(kit, manifest=replace(kit.manifest, content_digests=("",) * 3))
    change_shard("number", change)
    assert bool(count_validation_rows(kit, 2, 20)) == (change == "none")


def test_large_shard_needs_its_modification_times_without_the_state(provision_job, monkeypatch):
    monkeypatch.setattr(shard_fingerprint, "_MAX_CONTENT_BYTES", 1000)
    kit = provision_job("number")
    assert count_validation_rows(kit, 2, 20)
    change_shard("number", "edit")
    assert not count_validation_rows(kit, 2, 20)


@pytest.mark.parametrize("change", ["growth", "shrinkage"])
def test_successor_in_a_job_of_release_0_6_withholds_only_withheld_rows(provision_job, change):
    provision_job("id")
    kit = convert_to_release_0_6(add_shard_again("id", change))
    rows = [list_rows_of_worker(kit, index) for index in (0, 2, 3)]
    assert rows[0] > rows[1] >= rows[2] and len(rows[2]) > 0.6 * len(rows[1])


@pytest.mark.parametrize("change", ["none", "growth", "rewrite"])
def test_numbered_successor_in_a_job_of_release_0_6_needs_the_same_rows(provision_job, change):
    provision_job("number")
    kit = convert_to_release_0_6(add_shard_again("number", change))
    assert bool(count_validation_rows(kit, 3, 0)) == (change == "none")


@pytest.mark.xfail(strict=True, reason="each of its workers has its own fraction")
def test_file_that_moves_in_a_job_of_release_0_6_keeps_its_roles(provision_job):
    kit = convert_to_release_0_6(provision_job("id"))
    assert list_rows_of_worker(kit, 0) <= list_rows_of_worker(kit, 2)
