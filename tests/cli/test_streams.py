import fcntl
import os

from tests.worker.jobs import provision_weight_job
from tests.workspace import TIMEOUT_SECONDS


def test_a_worker_finishes_although_nothing_reads_its_output(workspace):
    provision_weight_job(workspace, 1, 3)
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
    arguments = ("kits/worker-0", "--data", "shards/0.csv", "--state-directory", "state")

    worker = workspace.start("worker", *arguments, stdout=write_descriptor, stderr=write_descriptor)

    assert worker.wait(TIMEOUT_SECONDS) == 0
    assert (workspace.path / "state/model.safetensors").exists()
    os.close(read_descriptor)
    os.close(write_descriptor)
