"""What `train` and `members` accept for an existing run."""

import gzip
import os
import shutil
from pathlib import Path

import pyarrow.csv
import pytest

import gradmesh
from gradmesh.client import stop
from gradmesh.client.run_directory import RunDirectory
from gradmesh.launcher.run_setup import open_run
from gradmesh.provisioning.kit import load_kit
from gradmesh.storage.lock import is_directory_locked
from tests.workspace import ENDLESS_ROUNDS, HOLD_SECONDS, TRAIN


def list_shards(directory="."):
    """Open the run as `train` does, and return the shard of each member."""
    run = RunDirectory(Path(directory, "run"))
    with open_run(Path(directory, "job.toml").absolute(), run):
        members = load_kit(run.kits_directory).create_membership().members
        return {i: str(run.find_shard(i).relative_to(Path.cwd())) for i in members}


def edit_job(old, new):
    Path("job.toml").write_text(Path("job.toml").read_text().replace(old, new))


@pytest.fixture
def amended_run(workspace):
    workspace.create_weight_job([2] * 3, column_count=4)
    list_shards()
    workspace.write_unit_shard("shards/3.csv", 3, 4)
    gradmesh.add_member("run", data_path="shards/3.csv")


@pytest.mark.usefixtures("amended_run")
def test_shards_may_move_but_not_change():
    gradmesh.remove_member("run", 1)
    Path("shards").rename("data")
    edit_job("shards/*", "data/*")
    assert list_shards() == {i: f"data/{i}.csv" for i in (0, 2, 3)}

    Path("restored").mkdir()
    for name in ("data", "run", "job.toml"):
        shutil.move(name, "restored")
    assert list_shards("restored") == {i: f"restored/data/{i}.csv" for i in (0, 2, 3)}

    for name, target in (("data", "shards"), ("run", "run"), ("job.toml", "job.toml")):
        Path("restored", name).rename(target)
    edit_job("data/*", "shards/*")
    shutil.copy2("shards/0.csv", "shards/2.csv")
    with pytest.raises(gradmesh.InputError, match=r"the content of shards/2\.csv changed"):
        list_shards()


@pytest.mark.usefixtures("amended_run")
def test_the_shard_of_a_removed_worker_may_be_deleted_or_added_again():
    for index in (1, 2):
        gradmesh.remove_member("run", index)
    Path("shards/1.csv").unlink()
    gradmesh.add_member("run", data_path="shards/2.csv")

    assert list_shards() == {0: "shards/0.csv", 3: "shards/3.csv", 4: "shards/2.csv"}


@pytest.mark.usefixtures("amended_run")
def test_an_added_worker_refuses_a_copy_of_another_shard(workspace):
    shutil.copy("shards/0.csv", "shards/3.csv")

    assert "has files of worker 0" in workspace.run(*TRAIN, exit_code=2)


@pytest.mark.usefixtures("amended_run")
@pytest.mark.parametrize("action", ["delete", "allow"])
def test_an_invalid_action_changes_nothing(action):
    with pytest.raises(gradmesh.InputError, match='use "remove" or "revoke"'):
        gradmesh.remove_member("run", 1, action)

    assert len(load_kit(Path("run/kits")).signed_amendments) == 1


def test_shards_with_one_file_name_may_move_after_a_removal(workspace):
    workspace.create_weight_job([2] * 3, column_count=5)
    edit_job("shards/*", "shards/*/train.csv")
    for index in range(3):
        os.renames(f"shards/{index}.csv", f"shards/{index}/train.csv")
    list_shards()
    for index in (3, 4):
        workspace.write_unit_shard(f"shards/{index}/train.csv", index, 5)
        gradmesh.add_member("run", data_path=f"shards/{index}/train.csv")
    for index in (1, 3):
        gradmesh.remove_member("run", index)
    shutil.rmtree("shards/3")
    assert list_shards() == {i: f"shards/{i}/train.csv" for i in (0, 2, 4)}

    Path("shards").rename("data")
    edit_job("shards/*", "data/*")

    assert list_shards() == {i: f"data/{i}/train.csv" for i in (0, 2, 4)}


def test_the_holdout_is_refused_as_a_shard(workspace):
    workspace.create_fraud_job(2)
    list_shards()
    shutil.copy("holdout.parquet", "copy.parquet")

    with pytest.raises(gradmesh.InputError, match=r"has rows of data\.holdout"):
        gradmesh.add_member("run", data_path="copy.parquet")


def test_an_empty_part_of_the_holdout_matches_no_shard(workspace):
    workspace.create_weight_job([2], data='holdout = "holdout"', column_count=3)
    for name, index, row_count in (("holdout/a", 1, 0), ("holdout/b", 1, 2), ("added", 2, 2)):
        workspace.write_unit_shard(f"{name}.csv", index, 3, row_count)
    list_shards()

    assert gradmesh.add_member("run", data_path="added.csv")[0] == 1


def test_setting_the_default_rounds_is_a_change(workspace):
    workspace.create_fraud_job(2)
    edit_job("rounds = 300", "# default")
    list_shards()
    edit_job("# default", f"rounds = {load_kit(Path('run/kits')).manifest.job.training.rounds}")

    with pytest.raises(gradmesh.InputError, match="early_stopping was true and is now false"):
        list_shards()


def test_stop_fails_if_the_launcher_keeps_running(workspace, monkeypatch):
    monkeypatch.setattr(stop, "_STOP_TIMEOUT_SECONDS", 0)
    with (
        open_run(workspace.create_weight_job([2]), RunDirectory(Path("run"))),
        pytest.raises(gradmesh.GradmeshError, match="has not stopped"),
    ):
        gradmesh.stop_job("run")


def test_a_damaged_file_history_counts_as_a_lost_one(workspace):
    workspace.create_weight_job([2], rounds=20)
    Path("shards/0").mkdir()
    shutil.move("shards/0.csv", "shards/0")
    list_shards()
    workspace.write_file("run/workers/0/shard-files.json", '{"changes":{]}')

    assert workspace.run_json(*TRAIN)["audit"]["passed"]


def write_table(path, csv_name):
    """Replace the rows of a Delta table, and delete its earlier files."""
    old_files = list(Path(path).glob("*.parquet"))
    rows = pyarrow.csv.read_csv(csv_name)
    pytest.importorskip("deltalake").write_deltalake(path, rows, mode="overwrite")
    for file in old_files:
        file.unlink()


@pytest.fixture
def table_run(workspace):
    workspace.create_weight_job([2, 2], rounds=20)
    write_table("january/0", "shards/0.csv")
    edit_job("shards/*", "january/*")
    list_shards()


@pytest.mark.usefixtures("table_run")
def test_another_table_is_no_moved_shard():
    write_table("february/0", "shards/1.csv")
    edit_job("january", "february")
    with pytest.raises(gradmesh.InputError, match="february/0 has none of the known files"):
        list_shards()

    Path("january").rename("moved")
    edit_job("february", "moved")
    assert list_shards() == {0: "moved/0"}


@pytest.mark.usefixtures("table_run")
def test_a_table_may_move_with_the_files_of_its_latest_start(workspace):
    write_table("january/0", "shards/1.csv")
    workspace.run(*TRAIN)
    Path("january").rename("moved")
    edit_job("january", "moved")

    assert list_shards() == {0: "moved/0"}


@pytest.mark.usefixtures("amended_run")
def test_an_added_shard_may_not_be_overwritten(workspace):
    workspace.write_unit_shard("shards/3.csv", 1, 4, row_count=1)

    with pytest.raises(gradmesh.InputError, match=r"shards/3\.csv changed"):
        list_shards()


def test_a_new_shard_is_not_taken_for_that_of_a_removed_worker(workspace):
    workspace.create_weight_job([2] * 3, column_count=4)
    edit_job("shards/*", "shards/*/train.csv")
    for index in range(3):
        os.renames(f"shards/{index}.csv", f"shards/{index}/train.csv")
    list_shards()
    gradmesh.remove_member("run", 1)
    workspace.write_unit_shard("shards/3/train.csv", 3, 4)

    with pytest.raises(gradmesh.InputError, match=r"shards/3/train\.csv was added"):
        list_shards()


@pytest.mark.usefixtures("amended_run")
def test_a_removal_keeps_the_record_that_earlier_releases_compare():
    expected = Path("run/run.json").read_bytes()
    gradmesh.remove_member("run", 1)

    list_shards()

    assert Path("run/run.json").read_bytes() == expected


def test_an_addition_through_the_kits_of_a_run_records_its_shard(workspace):
    workspace.create_weight_job([2], column_count=2)
    list_shards()
    workspace.write_unit_shard("added.csv", 1, 2)

    gradmesh.add_member("run/kits", data_path="added.csv")

    assert list_shards()[1] == "added.csv"


def test_an_added_link_keeps_the_suffix_of_its_format(workspace):
    workspace.create_weight_job([2], rounds=20, column_count=2)
    list_shards()
    workspace.write_unit_shard("blob", 1, 2)
    Path("blob").write_bytes(gzip.compress(Path("blob").read_bytes()))
    Path("shards/1.csv.gz").symlink_to("../blob")

    gradmesh.add_member("run", data_path="shards/1.csv.gz")

    assert workspace.run_json(*TRAIN)["audit"]["passed"]


def test_an_addition_whose_weighted_gradients_can_overflow_is_refused(workspace):
    workspace.write_unit_shard("shard.csv", 0, 2)
    workspace.write_file("job.toml", '[data]\nshards = "shard.csv"\nweighting = "rows"')
    list_shards()
    workspace.write_unit_shard("added.csv", 1, 2, row_count=200_000)

    with pytest.raises(gradmesh.InputError, match="100,000 times the weight"):
        gradmesh.add_member("run", data_path="added.csv")


@pytest.mark.usefixtures("table_run")
def test_an_added_table_may_not_be_replaced_by_another():
    write_table("added", "shards/1.csv")
    gradmesh.add_member("run", data_path="added")
    shutil.rmtree("added")
    write_table("added", "shards/0.csv")

    with pytest.raises(gradmesh.InputError):
        list_shards()


def test_an_added_directory_may_replace_all_of_its_files(workspace):
    workspace.create_weight_job([2], column_count=3)
    list_shards()
    workspace.write_unit_shard("added/1.csv", 1, 3)
    gradmesh.add_member("run", data_path="added")
    workspace.write_unit_shard("added/2.csv", 2, 3)
    Path("added/1.csv").unlink()

    assert list_shards()[1] == "added"


@pytest.mark.parametrize("target_name", ["added.csv", "added.v2.csv"])
def test_an_added_link_with_the_suffix_of_its_target_may_be_deleted(workspace, target_name):
    workspace.create_weight_job([2], column_count=2)
    list_shards()
    workspace.write_unit_shard(target_name, 1, 2)
    Path("latest.csv").symlink_to(target_name)
    gradmesh.add_member("run", data_path="latest.csv")

    Path("latest.csv").unlink()

    assert list_shards()[1] == target_name


def test_a_stop_through_the_kits_of_a_run_ends_its_launcher(workspace):
    workspace.create_weight_job([2], ENDLESS_ROUNDS)
    workspace.set_step_seconds(HOLD_SECONDS)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(1)

    gradmesh.stop_job("run/kits")

    assert not is_directory_locked(Path("run"))
    assert "stopped at round" in workspace.finish(launcher, exit_code=1)
