"""Real workers whose gradient, start or sync does not return."""

import resource
import subprocess
import sys
from functools import partial

import pytest

from tests.provisioning.test_deployment import start_worker
from tests.worker.jobs import provision_weight_job, wait_for_status
from tests.workspace import TRAIN, wait_until

WORKER_ARGUMENTS = [
    "worker",
    "kits/worker-0",
    "--data",
    "shards/0.csv",
    "--state-directory",
    "state",
]
BLOCKING_SOURCE = """
import os, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

def block_on_request(function):
    def call_function(*arguments):
        if Path("block").exists():
            Path("is_blocked").touch()
            ThreadPoolExecutor(1).submit(time.sleep, 3600).result()
        return function(*arguments)
    return call_function
"""
BLOCKED_COMMIT_SOURCE = "os.fdatasync = block_on_request(int)"
BLOCKED_HISTORY_SOURCE = """
from gradmesh.monitoring import recorder
recorder._WRITE_INTERVAL_SECONDS = 0.1
recorder.write_atomically = block_on_request(recorder.write_atomically)
"""
THREAD_RECORDING_SOURCE = """
import threading
from gradmesh.monitoring import recorder
from gradmesh.worker import driver

def run_computation(_, action):
    is_step = "_apply_step" in repr(getattr(action.run, "func", ""))
    name = "gradient" if action.step_count else "step" if is_step else action.queue
    if threading.current_thread() is threading.main_thread():
        with open("inline_calls", "a") as file:
            print(name, file=file)
    return action.run()

def write_history(*_):
    if threading.current_thread() is threading.main_thread():
        with open("inline_calls", "a") as file:
            print("history", file=file)

recorder._WRITE_INTERVAL_SECONDS, recorder.write_atomically = 0.01, write_history
driver._MAX_INLINE_SECONDS = 60.0
driver.WorkerDriver.run_computation = run_computation
"""


def wrap_trainer_method(workspace, name):
    with (workspace.path / "unit_trainers.py").open("a") as file:
        file.write(
            f"{BLOCKING_SOURCE}\nMeanTrainer.{name} = block_on_request(MeanTrainer.{name})\n"
        )


def block_calls(workspace):
    wait_for_status(workspace, lambda status: status.workers[0].round)
    workspace.write_file("block", "")
    wait_until((workspace.path / "is_blocked").exists)


def test_sigterm_ends_a_worker_whose_gradient_hangs(workspace):
    provision_weight_job(workspace, 1, rounds=100_000)
    wrap_trainer_method(workspace, "compute_gradient")
    worker = start_worker(workspace, 0)
    block_calls(workspace)
    worker.terminate()
    assert worker.wait(60) == 0
    assert "exit: at round" in worker.stderr.read()


def test_sigterm_ends_a_starting_worker_with_exit_code_0(workspace):
    provision_weight_job(workspace, 1, rounds=100)
    wrap_trainer_method(workspace, "create_parameters")
    workspace.write_file("block", "")
    worker = start_worker(workspace, 0)
    wait_until((workspace.path / "is_blocked").exists)
    worker.terminate()
    assert worker.wait(60) == 0


@pytest.mark.parametrize(
    "patch", [BLOCKED_COMMIT_SOURCE, BLOCKED_HISTORY_SOURCE], ids=["log", "history"]
)
def test_a_worker_answers_while_a_sync_hangs(workspace, patch):
    provision_weight_job(workspace, 1, rounds=100_000)
    source = f"{BLOCKING_SOURCE}{patch}\nimport gradmesh.__main__"
    with subprocess.Popen([sys.executable, "-c", source, *WORKER_ARGUMENTS]) as worker:
        try:
            workspace.set_step_seconds(0.001)
            wait_for_status(workspace, lambda status: (status.workers[0].round or 0) > 50)
            block_calls(workspace)
            assert "1 of the 1 workers" in workspace.run("check", "kits")
        finally:
            worker.kill()


@pytest.mark.parametrize("is_built_in", [False, True])
def test_only_sums_and_built_in_steps_run_on_the_loop(workspace, is_built_in):
    if is_built_in:
        workspace.create_fraud_job(2, rounds=60)
    else:
        workspace.create_weight_job([2, 2], rounds=60)
    source = f"{THREAD_RECORDING_SOURCE}import gradmesh.__main__"
    subprocess.run([sys.executable, "-c", source, *TRAIN], check=True)
    names = set((workspace.path / "inline_calls").read_text().split())
    assert names == ({"vectors", "step"} if is_built_in else {"vectors"})


def test_a_worker_raises_its_descriptor_limit(workspace):
    provision_weight_job(workspace, 1, rounds=100_000)
    set_limits = partial(resource.setrlimit, resource.RLIMIT_NOFILE, (128, 1000))
    worker = workspace.start(*WORKER_ARGUMENTS, preexec_fn=set_limits)
    wait_for_status(workspace, lambda status: status.workers[0].round)
    limits = resource.prlimit(worker.pid, resource.RLIMIT_NOFILE)
    worker.kill()
    assert limits == (1000, 1000)
