"""A job without rows takes no step, so a removal must not cause that silently."""

import pytest

import gradmesh
from gradmesh.client.run_directory import RunDirectory
from gradmesh.launcher.run_setup import open_run
from gradmesh.provisioning.kit import read_amendments
from tests.workspace import ENDLESS_ROUNDS, HOLD_SECONDS, TRAIN

MESSAGE = "no other member has rows"


def create_run(workspace):
    """Only worker 0 is provisioned with rows."""
    job_path = workspace.create_weight_job([2, 0, 0], ENDLESS_ROUNDS)
    for path in sorted(workspace.path.glob("shards/*.csv")):
        path.with_suffix("").mkdir()
        path.rename(path.with_suffix("") / path.name)
    with open_run(job_path, run := RunDirectory(workspace.path / "run")):
        return run


def test_the_last_worker_with_rows_is_removed_only_after_an_addition(workspace):
    run = create_run(workspace)
    with pytest.raises(gradmesh.InputError, match=MESSAGE):
        gradmesh.remove_member(run.path, 0)
    assert not read_amendments(run.kits_directory)

    gradmesh.remove_member(run.path, 1)
    workspace.write_unit_shard("added.csv", 1, 3)
    workspace.run("members", "add", "run", "--data", "added.csv")
    gradmesh.remove_member(run.path, 0)

    assert len(read_amendments(run.kits_directory)) == 3


def test_the_revocation_of_the_last_worker_with_rows_warns(workspace, caplog):
    run = create_run(workspace)

    gradmesh.remove_member(run.path, 0, "revoke")

    assert MESSAGE in caplog.text and read_amendments(run.kits_directory)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_rows_that_a_shard_has_gained_count_for_a_removal(workspace, is_stopped):
    run = create_run(workspace)
    workspace.write_unit_shard("shards/1/new.csv", 1, 3)
    workspace.set_step_seconds(HOLD_SECONDS)
    workspace.start(*TRAIN)
    workspace.wait_for_round(10)
    if is_stopped:
        workspace.kill_everything()

    gradmesh.remove_member(run.path, 0)

    with pytest.raises(gradmesh.InputError, match=MESSAGE):
        gradmesh.remove_member(run.path, 1)
    workspace.kill_everything()
