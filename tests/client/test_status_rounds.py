"""`status` reports only a round that the worker itself has published."""

import errno
from pathlib import Path

import pytest

import gradmesh
from gradmesh.client import reported_rounds
from gradmesh.client.process_table import ProcessTable
from gradmesh.client.reported_rounds import merge_reported_rounds
from tests.client.test_checkpoints import stop_run_at
from tests.provisioning.test_deployment import start_worker
from tests.worker.jobs import wait_for_status
from tests.worker.test_restored_amendments import start_job, stop_workers


def test_a_stale_worker_does_not_lower_the_rounds_of_the_others(workspace):
    workers = start_job(workspace, 3)
    kit_paths = set(Path("kits").iterdir())
    stop_workers(workspace, workers[:1])
    stale_round = wait_for_status(workspace, lambda s: s.workers[1].round).workers[1].round
    status = wait_for_status(workspace, lambda s: (s.workers[1].round or 0) > stale_round + 10)
    assert status.workers[0].round is None
    assert status.workers[0].debt > 0 == status.workers[1].debt
    assert status.expected_last_round >= status.total_rounds
    stop_workers(workspace, workers[1:])

    worker = start_worker(workspace, 0)

    status = wait_for_status(workspace, bool)
    assert [worker.round for worker in status.workers[1:]] == [None, None]
    assert set(Path("kits").iterdir()) == kit_paths
    stop_workers(workspace, [worker])


def test_the_round_of_a_worker_without_an_address_does_not_fall(tmp_path):
    assert merge_reported_rounds(tmp_path, {4: 58, 5: 57}) == {4: 58, 5: 57}
    assert merge_reported_rounds(tmp_path, {4: 57, 5: 59}) == {4: 58, 5: 59}


def test_a_round_that_cannot_be_recorded_is_not_reported(tmp_path, monkeypatch):
    def refuse_write(path, data):
        raise OSError(errno.EROFS, "Read-only file system")

    monkeypatch.setattr(reported_rounds, "write_atomically", refuse_write)
    assert merge_reported_rounds(tmp_path, {4: 58}) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the process table has no checksum")
def test_a_flipped_bit_in_the_process_table_changes_no_round(workspace):
    stop_run_at(workspace, 3)
    rounds = [worker.round for worker in gradmesh.get_job_status("run").workers]
    ProcessTable(Path("run")).rows["round"][0] ^= 2**24
    assert [worker.round for worker in gradmesh.get_job_status("run").workers] == rounds
