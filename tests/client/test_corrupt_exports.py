"""`export` names each corrupt log, because that may have had the newest model."""

from pathlib import Path

import pytest

from tests.compatibility.archives import extract_job

OUTPUT = ("--output", "exported.safetensors")


def corrupt_log(directory):
    Path(directory).mkdir(exist_ok=True)
    Path(directory, "commits-0.log").write_bytes(b"corrupt")


@pytest.mark.parametrize("arguments", [["run"], ["run", "--worker", "0"], ["run/workers/0"]])
def test_an_export_without_an_intact_log_names_the_corruption(workspace, arguments):
    for directory in extract_job("fraud_run"):
        corrupt_log(directory)

    message = workspace.run("export", *arguments, *OUTPUT, exit_code=1)

    assert "run/workers/0 is corrupt" in message and "no trained model" not in message


@pytest.mark.parametrize(
    ("path", "directory"),
    [
        ("run", "run/workers/0"),
        ("run", "run/workers/0/before-rollback"),
        ("run/workers/0", "run/workers/0/before-rollback"),
    ],
)
def test_an_export_that_skips_a_corrupt_log_warns(workspace, path, directory):
    extract_job("fraud_run")
    corrupt_log(directory)

    process = workspace.start("export", path, *OUTPUT)

    assert f"{directory} is corrupt" in process.communicate()[1]
    assert process.returncode == 0 and Path(OUTPUT[1]).exists()
