"""A change of members that turns the defense off is reported."""

import pytest

import gradmesh
from gradmesh.client.run_directory import RunDirectory
from gradmesh.launcher.run_setup import open_run

MESSAGE = "the defense against attackers is off"


@pytest.mark.parametrize(
    ("worker_count", "is_enabled", "expected"),
    [(20, "true", True), (21, "true", False), (19, "true", False), (20, "false", False)],
)
def test_revocation_that_ends_the_defense_is_reported(
    workspace, caplog, worker_count, is_enabled, expected
):
    tables = f"[influence]\nenabled = {is_enabled}"
    job_path = workspace.create_weight_job([2] * worker_count, tables=tables, column_count=21)
    with open_run(job_path, run := RunDirectory(workspace.path / "run")):
        pass

    gradmesh.remove_member(run.path, 3, "revoke")

    assert (MESSAGE in caplog.text) == expected
    assert (MESSAGE in workspace.run("status", "run")) == expected
    assert (MESSAGE in workspace.run("status", "run", "--watch")) == expected
    workspace.run("report", "run", "--output", "report.html")
    assert (MESSAGE in (workspace.path / "report.html").read_text()) == expected
