"""`has-trained` in a kit distinguishes a lost log from that of a new worker."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest

from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.provision import provision_job
from gradmesh.simulation.faults import DiskLoss
from gradmesh.simulation.weight_test import create_topology
from gradmesh.worker.event_log import EventLog
from gradmesh.worker.kit_amendments import KitAmendmentWriter, has_trained
from tests.cli.test_disk_errors import raise_error
from tests.protocol.cluster import create_simulator, run_to_position
from tests.protocol.test_recovery import (
    NETWORK,
    WAIT_SECONDS,
    get_number,
    start_workers,
    stop_workers,
)
from tests.worker.jobs import provision_weight_job

KIT_DIRECTORY = Path("kits/worker-0")


def test_the_marker_does_not_apply_to_another_kit_in_its_directory(workspace):
    provision_weight_job(workspace, 1, 20)
    with closing(EventLog(workspace.path, 0)) as event_log:
        KitAmendmentWriter(load_kit(KIT_DIRECTORY), event_log).record_training()
    assert has_trained(load_kit(KIT_DIRECTORY))

    provision_job(workspace.path / "job.toml", Path("new-kits"))
    shutil.copytree("new-kits", "kits", dirs_exist_ok=True)

    assert not has_trained(load_kit(KIT_DIRECTORY))
    (KIT_DIRECTORY / "has-trained").write_bytes(bytes(19))
    assert has_trained(load_kit(KIT_DIRECTORY))


def test_a_failed_write_of_the_marker_is_retried(workspace, monkeypatch):
    provision_weight_job(workspace, 1, 20)
    with closing(EventLog(workspace.path, 0)) as event_log:
        writer = KitAmendmentWriter(kit := load_kit(KIT_DIRECTORY), event_log)
        with monkeypatch.context() as patch:
            patch.setattr("os.fsync", raise_error)
            writer.record_training()
        assert not has_trained(kit)

        writer.record_training()

    assert has_trained(kit)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a job's first start")
def test_lost_disks_with_read_only_kits_do_not_start_the_job_again():
    simulator = create_simulator(create_topology([7]), 10_000, network=NETWORK)
    stop_workers(simulator, [5, 6])
    run_to_position(simulator, 20)
    stop_workers(simulator, [0, 1])
    stop_workers(simulator, [2, 3, 4], DiskLoss)
    for index in (2, 3, 4):
        simulator.workers[index]._has_trained = False

    start_workers(simulator, range(2, 7))

    simulator.queue.run_for(WAIT_SECONDS / 2)
    assert not get_number(simulator)
