"""`export` names each corrupt log, because that may have had the newest model."""

from pathlib import Path

import pytest

import gradmesh
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import read_newest_state
from gradmesh.storage.store import get_checkpoint_name
from tests.workspace import TRAIN

OUTPUT = ("--output", "exported.safetensors")


@pytest.fixture(autouse=True)
def train_job(workspace):
    workspace.create_fraud_job(worker_count=2, rounds=20)
    workspace.run(*TRAIN)


def corrupt_log(directory):
    max(Path(directory).glob("commits-0000*")).write_bytes(b"corrupt")


@pytest.mark.parametrize("arguments", [["run"], ["run", "--worker", "0"], ["run/workers/0"]])
def test_an_export_without_an_intact_log_names_the_corruption(workspace, arguments):
    for directory in Path("run/workers").iterdir():
        corrupt_log(directory)

    message = workspace.run("export", *arguments, *OUTPUT, exit_code=1)

    assert "run/workers/0 is corrupt" in message and "no trained model" not in message


def test_an_export_that_skips_a_corrupt_log_warns(workspace):
    path, directory = "run", "run/workers/0"
    corrupt_log(directory)

    process = workspace.start("export", path, *OUTPUT)

    assert f"{directory} is corrupt" in process.communicate()[1]
    assert process.returncode == 0 and Path(OUTPUT[1]).exists()


def test_an_export_skips_a_worker_whose_final_checkpoint_is_damaged(workspace):
    expected = gradmesh.export_model("run", "intact.safetensors").model
    newest = read_newest_state(run := RunDirectory(Path("run")), range(2))
    name = get_checkpoint_name(newest.committed.plan.list_certified_checkpoints()[-1].digest)
    path = run.get_state_directory(newest.hard_state.owner.index) / name
    path.write_bytes(path.read_bytes()[::-1])

    assert gradmesh.export_model("run", OUTPUT[1]).model.tobytes() == expected.tobytes()
