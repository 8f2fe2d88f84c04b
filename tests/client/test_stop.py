"""Stops signal only an identified process, and leave the caller's locks and handlers intact."""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
import sys
from contextlib import closing
from types import SimpleNamespace

import pytest

import gradmesh
from gradmesh.client import queries
from gradmesh.client.stop import stop_job
from gradmesh.errors import GradmeshError
from gradmesh.provisioning.kit import MANIFEST_FILE_NAME
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.storage.lock import LOCK_FILE_NAME
from gradmesh.transport.errors import LinkError, LinkTimeoutError
from tests.provisioning.test_deployment import start_worker
from tests.worker.jobs import provision_weight_job, wait_for_status

QUERY_LOCK = """
import pathlib, sys
from gradmesh.storage.lock import is_directory_locked
print(is_directory_locked(pathlib.Path(sys.argv[1])))
"""


@pytest.fixture
def state_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "kill", lambda pid, _: pytest.fail(f"a signal was sent to {pid}"))
    (tmp_path / MANIFEST_FILE_NAME).touch()
    return tmp_path


def test_lock_holder_without_a_process_id_is_not_signaled(state_directory):
    """An open file description's lock has a negative ID, like one from another NFS client."""
    with (state_directory / LOCK_FILE_NAME).open("wb") as file:
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
        with pytest.raises(GradmeshError, match="another machine"):
            stop_job(state_directory)


def test_worker_of_the_same_process_keeps_its_lock(state_directory):
    with closing(DirectoryDisk(state_directory)):
        with pytest.raises(GradmeshError, match="in this process"):
            stop_job(state_directory)
        command = [sys.executable, "-c", QUERY_LOCK, state_directory]
        assert subprocess.check_output(command, text=True) == "True\n"


def test_run_worker_restores_the_signal_handlers(workspace):
    addresses = workspace.reserve_addresses(1)
    site = f'[[sites]]\nname = "east"\nworkers = 1\naddresses = {addresses}\n'
    gradmesh.provision_job(workspace.create_fraud_job(1, rounds=5, tables=site), "kits")
    numbers = (signal.SIGINT, signal.SIGTERM)
    expected = list(map(signal.getsignal, numbers))
    assert gradmesh.run_worker("kits/worker-0", "shards/shard-0.parquet", "state")
    assert list(map(signal.getsignal, numbers)) == expected


def test_stop_continues_to_query_a_worker_after_a_timeout(workspace, monkeypatch):
    site = f'[[sites]]\nname = "east"\nworkers = 1\naddresses = {workspace.reserve_addresses(1)}\n'
    gradmesh.provision_job(workspace.create_fraud_job(1, tables=site), "kits")
    replies = [b"", LinkTimeoutError("no reply"), b"", *[LinkError("nothing listens")] * 2]

    async def query_worker(*_):
        if isinstance(reply := replies.pop(0), LinkError):
            raise reply
        return reply

    answer = SimpleNamespace(status=SimpleNamespace(index=0))
    monkeypatch.setattr(queries, "query_worker", query_worker)
    monkeypatch.setattr(queries, "decode_answer", lambda _: answer)

    assert gradmesh.stop_job("kits/worker-0") == 1
    assert not replies


def test_a_kit_with_another_workers_certificate_stops_nothing_and_says_so(workspace):
    provision_weight_job(workspace, 2, 100)
    worker = start_worker(workspace, 0)
    wait_for_status(workspace, lambda status: status.term)
    shutil.copytree("kits/worker-0", "mixed")
    shutil.copy("kits/worker-1/private-key.pem", "mixed/private-key.pem")
    assert "certificate" in workspace.run("stop", "mixed", exit_code=2)
    worker.kill()
