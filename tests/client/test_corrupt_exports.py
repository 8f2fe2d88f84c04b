"""`export` names each corrupt log, because that may have had the newest model."""

from pathlib import Path

import pytest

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
