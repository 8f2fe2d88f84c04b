"""A signed ID identifies a directory or a table whose files have all changed."""

import shutil
from pathlib import Path

import numpy as np
import pytest

import gradmesh
from gradmesh.client.members import add_member, update_member
from gradmesh.provisioning.kit import load_kit
from tests.launcher.test_changed_runs import edit_job, list_shards, write_table
from tests.provisioning.test_shard_identity import check_shard
from tests.workspace import HOLD_SECONDS, TRAIN


@pytest.fixture
def signed_tables(workspace):
    workspace.create_weight_job([2] * 4)
    for index in range(2):
        write_table(f"tables/{index}/rows", f"shards/{index}.csv")
    edit_job("shards/*", "tables/*/rows")
    list_shards()
    return load_kit(Path("run/kits")).get_signed_shards()


def test_a_worker_recognizes_a_table_by_its_uuid(signed_tables):
    write_table("tables/1/rows", "shards/2.csv")
    shutil.copytree("tables/1/rows", "copy")
    with pytest.raises(gradmesh.InputError, match="is the shard of worker 1"):
        check_shard(0, "copy", signed_tables)
    assert check_shard(1, "copy", signed_tables) == ["shard_changed"]

    shutil.rmtree("copy")
    write_table("copy", "shards/3.csv")
    with pytest.raises(gradmesh.InputError, match="--accept-new-data"):
        check_shard(1, "copy", signed_tables)


@pytest.mark.usefixtures("signed_tables")
def test_a_new_table_is_not_taken_for_that_of_a_removed_worker():
    gradmesh.remove_member("run", 1)
    write_table("tables/1/rows", "shards/2.csv")
    Path("tables/1").rename("tables/2")
    assert list_shards() == {0: "tables/0/rows"}

    shutil.rmtree("tables/2")
    write_table("tables/2/rows", "shards/3.csv")
    with pytest.raises(gradmesh.InputError, match="differs from the job"):
        list_shards()


@pytest.mark.parametrize(("index", "name"), [(0, "shards/0"), (1, "added")])
def test_a_replaced_directory_needs_an_update(workspace, index, name):
    workspace.create_weight_job([])
    workspace.write_unit_shard("shards/0/0.csv", 0, 3)
    workspace.write_unit_shard("added/0.csv", 1, 3)
    list_shards()
    gradmesh.add_member("run", data_path="added")
    shutil.rmtree(name)
    workspace.write_unit_shard(f"{name}/0.csv", 2, 3)
    with pytest.raises(gradmesh.InputError, match="members update"):
        list_shards()

    workspace.run("members", "update", "run", index, "--data", name)

    assert list_shards() == {0: "shards/0", 1: "added"}


def test_a_remote_shard_is_split_after_an_update(workspace):
    workspace.create_weight_job([])
    for day in range(4):
        workspace.write_unit_shard(f"shards/0/{day}.csv", day, 4)
    list_shards()
    shutil.copytree("run/kits", "kits")
    Path("shards/0").rename("added")
    shutil.move("added/3.csv", "remainder.csv")
    for name in ("added", "remainder.csv"):
        gradmesh.write_statistics("job.toml", name, f"{name}.json")
    with pytest.raises(gradmesh.InputError, match="members update"):
        add_member(Path("kits"), statistics_path=Path("added.json"))

    update_member(Path("kits"), 0, statistics_path=Path("remainder.csv.json"))
    add_member(Path("kits"), statistics_path=Path("added.json"))

    assert check_shard(0, "remainder.csv") == check_shard(1, "added") == []


def test_a_split_run_trains_on_both_parts(workspace):
    workspace.create_weight_job([], rounds=300)
    for day in range(5):
        workspace.write_unit_shard(f"shards/0/{day}.csv", day, 5)
    workspace.set_step_seconds(10 * HOLD_SECONDS)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(1)
    gradmesh.stop_job("run")
    workspace.finish(launcher, exit_code=1)
    Path("added").mkdir()
    for day in range(4):
        shutil.move(f"shards/0/{day}.csv", "added")

    gradmesh.add_member("run", data_path="added")
    workspace.set_step_seconds(0)

    assert workspace.run_json(*TRAIN)["audit"]["passed"]
    np.testing.assert_allclose(workspace.read_weights(), [1 / 8] * 4 + [1 / 2], rtol=0.02)


def test_an_update_leaves_a_running_worker_in_the_job(workspace):
    workspace.create_weight_job([2] * 2, rounds=300)
    workspace.set_step_seconds(10 * HOLD_SECONDS)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(1)

    gradmesh.update_member("run", 1, data_path="shards/1.csv")
    workspace.set_step_seconds(0)

    assert "repeated" not in workspace.finish(launcher)
    np.testing.assert_allclose(workspace.read_weights(), 0.5, rtol=0.02)
