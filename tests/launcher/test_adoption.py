"""A launcher adopts only the workers that its own can connect to."""

import signal
import subprocess
import sys

import gradmesh

# Registers as a worker of release 0.4.0 does, which has the same process table.
EARLIER_WORKER = """
import fcntl, pathlib, sys
from gradmesh.client.process_table import ProcessTable
table = ProcessTable(pathlib.Path("run"))
fcntl.lockf(table._lock_file, fcntl.LOCK_EX, 1, 0)
print(flush=True)
sys.stdin.read()
"""


def test_a_worker_with_another_protocol_is_stopped_instead_of_adopted(workspace):
    job_path = gradmesh.generate_dataset(workspace.path / "data", worker_count=1, row_count=2000)
    job_path.write_text(job_path.read_text() + "[training]\nrounds = 5\n")
    arguments = ("train", job_path, "--output-directory", "run")
    workspace.run(*arguments)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", EARLIER_WORKER], **pipes) as worker:
        worker.stdout.readline()

        launcher = workspace.start(*arguments)
        _, messages = launcher.communicate()

    assert launcher.returncode == 0 and "adopted" not in messages
    assert worker.returncode == -signal.SIGTERM
