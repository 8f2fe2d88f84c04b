"""A disk that looks finished, intact or new may be an old copy."""

import pytest
from msgspec.structs import replace

from gradmesh.simulation.faults import DiskLoss, DiskRollback, PowerLoss
from gradmesh.simulation.weight_test import create_topology
from gradmesh.storage.counter import CommitCounter
from tests.protocol.cluster import (
    create_simulator,
    isolate_workers,
    list_events,
    list_nodes,
    run_to_position,
    run_until,
)
from tests.protocol.operations import (
    NETWORK,
    amend_job,
    assert_resumes,
    assert_waits_for,
    start_job,
    start_workers,
    stop_workers,
)
from tests.steering.test_simulated_jobs import ROUNDS, change_job


def finish_job(worker_count):
    simulator = start_job(worker_count, rounds=60)
    run_until(simulator, lambda: not list_nodes(simulator))
    return simulator


@pytest.mark.parametrize("worker_count", [3, 21])
def test_a_backup_of_a_finished_job_publishes_no_round_after_an_extension(worker_count):
    simulator, indexes = finish_job(worker_count), range(worker_count)
    worker = simulator.workers[2]
    simulator.save_backup(DiskRollback().backup, 2)
    stop_workers(simulator, indexes)
    start_workers(simulator, indexes)
    change_job(simulator, overrides={ROUNDS: 10_000})
    run_until(simulator, lambda: (worker.get_position() or 0) > 100)
    stop_workers(simulator, [index for index in indexes if index != 2])
    stop_workers(simulator, [2], DiskRollback)
    worker._amendment_count = 0

    start_workers(simulator, [2])

    run_until(simulator, worker.has_final_model)
    assert worker.get_status().round is None
    run_until(simulator, lambda: worker.last_status)
    assert worker.last_status.round is None
    assert list_events(simulator, "unconfirmed_result")


@pytest.mark.parametrize(("worker_count", "running_count"), [(1, 1), (3, 3), (5, 4)])
def test_rebooted_workers_confirm_the_last_round_to_each_other(worker_count, running_count):
    simulator = finish_job(worker_count)
    stop_workers(simulator, range(worker_count), PowerLoss)

    start_workers(simulator, range(running_count))

    run_until(simulator, lambda: simulator.workers[0].last_status)
    assert simulator.workers[0].last_status.round == 60
    assert not list_events(simulator, "unconfirmed_result")


def test_the_directory_that_a_moved_worker_left_behind_completes_no_quorum():
    simulator = start_job(3)
    worker = simulator.workers[1]
    stop_workers(simulator, [1])
    old_machine = worker.disk.copy(), worker._commit_counter
    worker._commit_counter = CommitCounter()
    start_workers(simulator, [1])
    run_until(simulator, lambda: (worker.get_position() or 0) > 30)
    stop_workers(simulator, [2])
    run_to_position(simulator, 200)
    stop_workers(simulator, [0, 1])
    worker.disk, worker._commit_counter = old_machine

    start_workers(simulator, [1, 2])

    assert_waits_for(simulator, 2, (0,))
    assert worker.log_condition == "intact"
    start_workers(simulator, [0])
    assert_resumes(simulator, range(3), 199)


def start_only_worker():
    sites, [member] = create_topology([1])
    topology = sites, [replace(member, address="east:7400")]
    simulator = create_simulator(topology, 10_000, network=NETWORK, added_worker_count=2)
    run_to_position(simulator, 10)
    return simulator


def test_the_only_provisioned_worker_waits_without_its_disk_and_its_amendments():
    simulator = start_only_worker()
    for index in (1, 2):
        amend_job(simulator, "add", index)
    run_to_position(simulator, 20)
    stop_workers(simulator, [1, 2])
    stop_workers(simulator, [0], DiskLoss)
    isolate_workers(simulator, [0])
    worker = simulator.workers[0]
    worker._amendment_count = 0

    start_workers(simulator, [0])

    # Unlike `step`, this delivers no amendment.
    simulator.queue.run_for(10)
    assert (worker.get_status().round, worker.get_status().term.required_workers) == (None, (0,))
    isolate_workers(simulator, [])
    start_workers(simulator, [1, 2])
    assert_resumes(simulator, range(3), 19)


def test_a_waiver_starts_the_only_worker_on_an_empty_disk():
    simulator = start_only_worker()
    stop_workers(simulator, [0], DiskLoss)
    start_workers(simulator, [0])
    assert_waits_for(simulator, 0, (0,))

    amend_job(simulator, "waive", 0, (0,))

    run_to_position(simulator, 5)


def test_the_only_worker_continues_after_a_reboot():
    simulator = start_only_worker()
    stop_workers(simulator, [0], PowerLoss)

    start_workers(simulator, [0])

    assert_resumes(simulator, [0], 9)
