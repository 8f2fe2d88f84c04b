"""A real worker reports a blocked fingerprint of its shard, and a damaged record of it."""

import json
import subprocess
import sys

import pytest

from tests.provisioning.test_deployment import start_worker
from tests.worker.jobs import provision_weight_job, wait_for_status
from tests.worker.test_blocked_calls import WORKER_ARGUMENTS

BLOCKED_FINGERPRINT_SOURCE = """
import os, time
from gradmesh.worker import shard_monitor

def compute_later(*arguments, compute=shard_monitor.compute_shard_fingerprint):
    while os.path.exists("block"):
        time.sleep(0.05)
    return compute(*arguments)

shard_monitor.compute_shard_fingerprint, shard_monitor.STALL_TIMEOUT_SECONDS = compute_later, 0.5
import gradmesh.__main__
"""


def list_messages(state_directory, name):
    events = map(json.loads, (state_directory / "events.jsonl").read_text().splitlines())
    return [event["message"] for event in events if event["event"] == name]


def test_a_blocked_fingerprint_fails_the_status_until_it_continues(workspace):
    provision_weight_job(workspace, 1, rounds=100_000)
    block_path = workspace.write_file("block", "")
    command = [sys.executable, "-c", BLOCKED_FINGERPRINT_SOURCE, *WORKER_ARGUMENTS]
    with subprocess.Popen(command) as worker:
        try:
            wait_for_status(workspace, lambda status: status.rejected_files)
            assert "fingerprint" in str(workspace.run_json("status", "kits", exit_code=1))
            block_path.unlink()
            wait_for_status(workspace, lambda status: not status.rejected_files)
        finally:
            worker.kill()

    (message,) = list_messages(workspace.path / "state", "shard_scan_failed")
    assert "fingerprint" in message


@pytest.mark.parametrize("name", ["shard-identity.json", "shard-files.json"])
def test_a_damaged_record_is_logged_and_replaced(workspace, name):
    provision_weight_job(workspace, 1, rounds=100_000)
    path = workspace.path / "state/0" / name

    def run_worker():
        worker = start_worker(workspace, 0, "shards")
        wait_for_status(workspace, lambda status: status.workers[0].round)
        worker.terminate()
        workspace.finish(worker)

    run_worker()
    content = path.read_bytes()
    path.write_bytes(content[:-3] + bytes([content[-3] ^ 1]) + content[-2:])
    for _ in range(2):
        run_worker()

    (message,) = list_messages(path.parent, "damaged_record")
    assert message.startswith(f"{name} is damaged")
