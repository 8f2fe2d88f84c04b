"""Commands on copies: a run on a read-only mount, and a kit from before a change."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import gradmesh
from tests.provisioning.test_mounted_kits import UNSHARE
from tests.worker.jobs import wait_for_status
from tests.worker.test_restored_amendments import start_job, stop_workers
from tests.workspace import ENDLESS_ROUNDS, TIMEOUT_SECONDS, TRAIN

MOUNT = "mount --bind -o ro run run"


def run_on_read_only_mount(arguments):
    command = [*UNSHARE, "sh", "-c", f'{MOUNT} && exec "$0" -m gradmesh {arguments}']
    return subprocess.run(
        [*command, sys.executable], capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )


@pytest.mark.parametrize("has_process_table", [True, False])
def test_the_commands_that_only_read_work_on_a_read_only_run(workspace, has_process_table):
    workspace.create_weight_job([2, 4], rounds=20)
    workspace.run(*TRAIN)
    if not shutil.which("unshare") or subprocess.run([*UNSHARE, "sh", "-c", MOUNT]).returncode:
        pytest.skip("no mount namespace")
    expected = {name: workspace.run(name, "run") for name in ("status", "audit", "checkpoints")}
    for path in [] if has_process_table else Path("run").glob("processes-*"):
        path.unlink()
    for name, output in expected.items():
        result = run_on_read_only_mount(f"{name} run")
        assert (result.returncode, result.stdout) == (0, output), result.stderr
    assert not run_on_read_only_mount("report run --output report.html").returncode
    result = run_on_read_only_mount("stop run")
    assert result.returncode == 2 and "is not writable" in result.stderr


def test_an_older_kit_shows_no_failure_of_a_superseded_change(workspace):
    workers = start_job(workspace, 2)
    workspace.run("set", "kits", f"training.rounds={ENDLESS_ROUNDS + 1}")
    shutil.copytree("kits", "copy")
    workspace.run("set", "kits", f"training.rounds={ENDLESS_ROUNDS + 2}")
    wait_for_status(workspace, lambda status: status.total_rounds == ENDLESS_ROUNDS + 2, "copy")
    assert not gradmesh.get_job_status("copy").failed_changes
    stop_workers(workspace, workers)
