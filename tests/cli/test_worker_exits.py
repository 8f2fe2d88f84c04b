"""What a service manager and an operator learn from commands on a deployment."""

import errno
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import gradmesh
from tests.worker.jobs import provision_weight_job, wait_for_status
from tests.worker.test_restored_amendments import resume_job, start_job, stop_workers
from tests.workspace import wait_until


@pytest.mark.parametrize(("number", "expected"), [(errno.ENOSPC, 1), (errno.EACCES, 2)])
def test_a_failed_write_at_the_start_exits_with_1(workspace, number, expected):
    provision_weight_job(workspace, 1, rounds=20)
    program = (
        "from gradmesh.cli.main import app\n"
        "import gradmesh.storage.files as files\n"
        f"def fail(path, *_): raise OSError({number}, 'planted error', path)\n"
        "files.open_replacement = fail\n"
        "app()"
    )
    arguments = ["worker", "kits/worker-0", "--data", "shards/0.csv", "--state-directory", "state"]

    result = subprocess.run(
        [sys.executable, "-c", program, *arguments], capture_output=True, check=False
    )

    assert result.returncode == expected and b"planted error; check" in result.stderr


@pytest.mark.parametrize(("number", "expected"), [(errno.ESTALE, 1), (errno.EACCES, 2)])
@pytest.mark.parametrize("path", ["kits/worker-0/manifest.json", "data", "data/0.csv"])
def test_a_failed_read_at_the_start_exits_with_1(workspace, path, number, expected):
    provision_weight_job(workspace, 1, rounds=20)
    Path("data").mkdir()
    Path("shards/0.csv").rename("data/0.csv")
    program = (
        "import sys\n"
        "from gradmesh.cli.main import app\n"
        "def fail_read(event, arguments):\n"
        f"    if event in ('open', 'os.scandir') and str(arguments[0]).endswith({path!r}):\n"
        f"        raise OSError({number}, 'planted error', arguments[0])\n"
        "sys.addaudithook(fail_read)\n"
        "app()"
    )
    arguments = ["worker", "kits/worker-0", "--data", "data", "--state-directory", "state"]

    result = subprocess.run(
        [sys.executable, "-c", program, *arguments], capture_output=True, check=False, text=True
    )

    assert result.returncode == expected and "Traceback" not in result.stderr, result.stderr
    assert "--accept-new-data" not in result.stderr


def test_a_worker_can_restart_as_soon_as_stop_has_returned(workspace):
    [worker] = start_job(workspace, 1)
    workspace.set_step_seconds(1000)
    wait_for_status(workspace, lambda status: status.term.wait_reason == "gradients")
    workspace.set_step_seconds(0)

    gradmesh.stop_job("operator")

    stop_workers(workspace, resume_job(workspace, [0]))
    workspace.finish(worker)


def test_a_stop_signal_during_interpreter_finalization_keeps_the_exit_code():
    program = """
import os, signal
from gradmesh.worker.stop_signals import exit_on_stop_signals

class SignalSender:
    def __del__(self, kill=os.kill, pid=os.getpid(), number=int(signal.SIGTERM)):
        kill(pid, number)

exit_on_stop_signals()
sender = SignalSender()
raise SystemExit(4)
"""
    assert subprocess.run([sys.executable, "-c", program], check=False).returncode == 4


def test_check_with_an_old_kit_tests_the_present_members(workspace):
    workers = start_job(workspace, 2)
    shutil.copytree("kits/worker-0", "old")
    gradmesh.add_member("operator", address=workspace.reserve_addresses(1)[0])

    [failure] = wait_until(lambda: gradmesh.check_kit("old").failures)

    assert failure.startswith("Worker 2 at")
    stop_workers(workspace, workers)
