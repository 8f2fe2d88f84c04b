"""A real worker returns the memory that its rounds do not use."""

import subprocess
import sys

from tests.worker.jobs import provision_weight_job
from tests.worker.test_blocked_calls import WORKER_ARGUMENTS
from tests.workspace import wait_until

SOURCE = """
import weakref
from pathlib import Path
from gradmesh import buffers
from gradmesh.worker import endpoint_driver

endpoint_driver._IDLE_BLOCK_SECONDS = 0.1
buffers.allocate_bytes(buffers.MIN_POOLED_BYTES)
weakref.finalize(*buffers._free_blocks.values(), Path("is_released").touch)
import gradmesh.__main__
"""


def test_a_running_worker_releases_an_idle_block(workspace):
    provision_weight_job(workspace, 1, rounds=100_000)
    with subprocess.Popen([sys.executable, "-c", SOURCE, *WORKER_ARGUMENTS]) as worker:
        try:
            wait_until((workspace.path / "is_released").exists)
            assert worker.poll() is None
        finally:
            worker.kill()
