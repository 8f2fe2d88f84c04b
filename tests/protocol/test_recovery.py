"""Published rounds survive amendments and damaged disks, and a job waits no longer than needed."""

import pytest

from gradmesh.simulation.faults import DiskCorruption, DiskLoss, DiskRollback, PowerLoss
from gradmesh.simulation.weight_test import create_topology
from gradmesh.verification.fuzz.checks import check_seed
from gradmesh.verification.fuzz.recovery_cases import create_recovery_case
from gradmesh.worker.publication import describe_model
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    get_head_index,
    isolate_workers,
    list_nodes,
    run_to_position,
    run_until,
)
from tests.protocol.operations import (
    NETWORK,
    WAIT_SECONDS,
    amend_job,
    assert_resumes,
    assert_waits_for,
    start_job,
    start_workers,
    stop_workers,
)


@pytest.mark.parametrize("worker_count", [3, 5, 6, 21])
def test_a_stale_side_that_a_removal_makes_a_quorum_waits(worker_count):
    simulator = start_job(worker_count)
    stale = range((worker_count - 1) // 2 - worker_count // 20)
    isolate_workers(simulator, stale)
    run_to_position(simulator, 100)
    removed = range(2 * len(stale), worker_count)
    stop_workers(simulator, removed)
    for index in removed:
        amend_job(simulator, "remove", index)

    assert_waits_for(simulator, 0, tuple(range(len(stale), worker_count)))
    isolate_workers(simulator, [])
    assert_resumes(simulator, simulator.membership.members, 100)


def test_added_workers_wait_although_no_provisioned_member_remains():
    simulator = start_job(2)
    for index in (0, 1):
        amend_job(simulator, "remove", index)
        amend_job(simulator, "add", index + 2)
        run_to_position(simulator, 50 * (index + 1))
    stop_workers(simulator, [2, 3])
    for index in (4, 5, 6):
        amend_job(simulator, "add", index)

    assert_waits_for(simulator, 4, (0, 1, 2, 3))
    start_workers(simulator, [2, 3])
    assert_resumes(simulator, range(2, 7), 100)


@pytest.mark.parametrize(("worker_count", "removed_count"), [(2, 1), (5, 4), (42, 22)])
def test_a_removed_quorum_that_runs_hands_its_rounds_over_and_exits(worker_count, removed_count):
    simulator = start_job(worker_count)
    isolate_workers(simulator, [worker_count - 1])
    run_to_position(simulator, 30)
    stop_workers(simulator, range(removed_count))
    for index in range(removed_count):
        amend_job(simulator, "remove", index)
    isolate_workers(simulator, [])

    start_workers(simulator, range(removed_count))

    assert_resumes(simulator, simulator.membership.members, 29)
    run_to_position(simulator, 40)
    run_until(simulator, lambda: len(list_nodes(simulator)) == worker_count - removed_count, 1)


def test_the_removal_of_finished_workers_gives_no_second_final_model():
    simulator = start_job(3, rounds=60)
    stop_workers(simulator, [2])
    run_until(simulator, lambda: not list_nodes(simulator))
    start_workers(simulator, [2])
    run_until(simulator, lambda: list_nodes(simulator))
    for index in (0, 1):
        amend_job(simulator, "remove", index)

    assert_waits_for(simulator, 2, (0, 1))
    simulator.workers[0].kill(is_power_loss=False)
    run_until(simulator, simulator.workers[2].has_final_model)
    assert simulator.workers[2].final_model.tobytes() == simulator.workers[1].final_model.tobytes()


@pytest.mark.parametrize(
    ("worker_count", "stale", "damaged", "fault_type"),
    [
        *((3, [0], [1], fault_type) for fault_type in (DiskLoss, DiskCorruption, DiskRollback)),
        (5, [0, 1], [2, 3], DiskLoss),
        (4, [1, 2], [0], DiskRollback),
    ],
)
def test_damaged_disks_complete_no_quorum(worker_count, stale, damaged, fault_type):
    simulator, absent = start_job(worker_count), worker_count - 1
    simulator.save_backup(DiskRollback().backup, damaged[0])
    stop_workers(simulator, stale)
    run_to_position(simulator, 100)
    stop_workers(simulator, [absent])
    stop_workers(simulator, damaged, fault_type)
    start_workers(simulator, stale + damaged)

    assert_waits_for(simulator, stale[0], (absent,))
    # Their logs now have records, but still lack the lost ones.
    stop_workers(simulator, damaged)
    start_workers(simulator, damaged)
    assert_waits_for(simulator, stale[0], (absent,))
    start_workers(simulator, [absent])
    assert_resumes(simulator, range(worker_count), 99)


def test_three_of_five_workers_train_on_beside_a_lost_disk_and_a_dead_worker():
    simulator = start_job(5)
    stop_workers(simulator, [3], DiskLoss)
    stop_workers(simulator, [4])

    start_workers(simulator, [3])

    assert_resumes(simulator, range(4), 9)


def test_an_intact_restart_beside_a_lost_disk_and_a_dead_worker_completes_the_quorum():
    simulator = start_job(5)
    stop_workers(simulator, [2, 4])
    stop_workers(simulator, [3], DiskLoss)

    start_workers(simulator, [2, 3])

    assert_resumes(simulator, range(4), 9)


@pytest.mark.parametrize("fault_type", [PowerLoss, DiskRollback])
def test_an_unverified_start_beside_a_lost_disk_requires_the_dead_one_of_five_workers(fault_type):
    """With `DiskRollback`, only worker 4 has the published rounds. Both faults look alike."""
    simulator = start_job(5)
    simulator.save_backup(DiskRollback().backup, 2)
    if is_restored := fault_type is DiskRollback:
        isolate_workers(simulator, [0, 1])
        run_until(simulator, lambda: simulator.workers[4].get_position() >= 100)
    stop_workers(simulator, [2], fault_type)
    stop_workers(simulator, [3], DiskLoss)
    stop_workers(simulator, [4])
    isolate_workers(simulator, [])

    start_workers(simulator, [2, 3])

    assert_waits_for(simulator, 0, (4,))
    assert get_head_index(simulator) < 20
    start_workers(simulator, [4])
    assert_resumes(simulator, range(5), 99 if is_restored else 9)


@pytest.mark.parametrize(("worker_count", "absent_count"), [(5, 1), (9, 3), (20, 3)])
def test_a_job_starts_and_restarts_with_members_absent(worker_count, absent_count):
    simulator = create_simulator(create_topology([worker_count]), 10_000, network=NETWORK)
    stop_workers(simulator, range(absent_count))
    run_to_position(simulator, 20)
    stop_workers(simulator, present := range(absent_count, worker_count))

    start_workers(simulator, present)

    assert_resumes(simulator, present, 19)


@pytest.mark.parametrize(("worker_count", "absent_count"), [(5, 1), (9, 3), (20, 3)])
def test_a_power_loss_of_a_quorum_requires_all_members_or_a_waiver(worker_count, absent_count):
    simulator, absent = start_job(worker_count), tuple(range(absent_count))
    stop_workers(simulator, absent)
    run_to_position(simulator, 20)
    stop_workers(simulator, present := range(absent_count, worker_count), PowerLoss)

    start_workers(simulator, present)

    assert_waits_for(simulator, absent_count, absent)
    simulator.waive_workers(absent)
    assert_resumes(simulator, present, 19)


def test_a_waiver_ends_one_wait_and_the_waived_worker_can_return():
    simulator = start_job(3)
    stop_workers(simulator, [0])
    run_to_position(simulator, 300)
    stop_workers(simulator, [2])
    stop_workers(simulator, [1], DiskLoss)
    start_workers(simulator, [0, 1])
    assert_waits_for(simulator, 0, (2,))

    amend_job(simulator, "waive", 2, (2,))

    assert_resumes(simulator, [0, 1], 9)
    stop_workers(simulator, [0, 1], PowerLoss)
    start_workers(simulator, [0, 1])
    assert_waits_for(simulator, 0, (2,))
    start_workers(simulator, [2])
    assert_resumes(simulator, range(3), 9)
    assert get_head_index(simulator) < 200


def test_a_used_waiver_does_not_apply_again_after_a_disk_loss():
    simulator = start_job(3)
    stop_workers(simulator, [0])
    amend_job(simulator, "waive", 2, (2,))
    run_to_position(simulator, 100)
    stop_workers(simulator, [2])
    stop_workers(simulator, [1], DiskLoss)

    start_workers(simulator, [0, 1])

    assert_waits_for(simulator, 0, (2,))
    amend_job(simulator, "remove", 2, receivers=(0, 1))
    assert_waits_for(simulator, 0, (2,))


def test_a_waiver_of_the_remaining_worker_voids_the_earlier_waivers():
    simulator = start_job(3)
    stop_workers(simulator, [0, 1])
    amend_job(simulator, "waive", 0, (0, 1), receivers=(2,))
    isolate_workers(simulator, [2])
    start_workers(simulator, [0, 1])
    run_until(simulator, lambda: len(list_nodes(simulator)) == 3)
    amend_job(simulator, "waive", 2, (2,), receivers=(0, 1))
    run_to_position(simulator, 100)
    stop_workers(simulator, [0, 1])

    for index in (0, 1):
        amend_job(simulator, "remove", index, receivers=(2,))

    assert_waits_for(simulator, 2, (0, 1))


def test_lost_disks_and_late_workers_do_not_start_the_job_again():
    simulator = create_simulator(create_topology([7]), 10_000, network=NETWORK)
    stop_workers(simulator, [5, 6])
    run_to_position(simulator, 20)
    stop_workers(simulator, [0, 1])
    stop_workers(simulator, [2, 3, 4], DiskLoss)

    start_workers(simulator, range(2, 7))

    assert_waits_for(simulator, 5, (0, 1))


def test_a_removal_does_not_end_the_wait_for_a_lost_disk():
    simulator = start_job(3)
    stop_workers(simulator, [0])
    run_to_position(simulator, 100)
    stop_workers(simulator, [2])
    stop_workers(simulator, [1], DiskLoss)
    start_workers(simulator, [0, 1])
    run_until(simulator, lambda: len(list_nodes(simulator)) == 2)

    amend_job(simulator, "remove", 2)

    assert_waits_for(simulator, 0, (2,))


@pytest.mark.parametrize("is_removed_first", [False, True])
def test_a_removal_does_not_end_the_wait_for_a_restored_disk(is_removed_first):
    simulator = start_job(3)
    simulator.save_backup(DiskRollback().backup, 1)
    stop_workers(simulator, [0])
    run_to_position(simulator, 100)
    stop_workers(simulator, [2])
    stop_workers(simulator, [1], DiskRollback)
    if is_removed_first:
        amend_job(simulator, "remove", 2, receivers=())
    start_workers(simulator, [0, 1])
    run_until(simulator, lambda: len(list_nodes(simulator)) == 2)
    if not is_removed_first:
        amend_job(simulator, "remove", 2, receivers=())
    for index in (0, 1):
        simulator.workers[index].apply_amendments(simulator.membership.signed_amendments)

    assert_waits_for(simulator, 0, (2,))
    start_workers(simulator, [2])
    assert_resumes(simulator, [0, 1], 99)


def test_members_dial_a_removed_worker_that_knows_none_of_them():
    simulator = start_job(1)
    stop_workers(simulator, [0])
    amend_job(simulator, "add", 1)
    amend_job(simulator, "remove", 0)
    assert_waits_for(simulator, 1, (0,))

    start_workers(simulator, [0])

    assert_resumes(simulator, [1], 9)


def test_a_published_round_survives_the_loss_of_the_leader():
    simulator = start_job(5)
    run_to_position(simulator, 37)
    leader = find_leader(simulator)
    published = max(worker.get_status().round for worker in simulator.workers.values())

    stop_workers(simulator, range(5), PowerLoss)

    states = [state for index, state in simulator.read_states().items() if index != leader]
    assert sum(state.head.plan.round >= published for state in states) >= 2


def test_members_refuse_the_final_model_of_a_superseded_membership():
    alone = start_job(1, rounds=60)
    alone.run_until_finished()
    simulator = start_job(1, rounds=60)
    for index in (1, 2):
        amend_job(simulator, "add", index)
    run_to_position(simulator, 20)
    stop_workers(simulator, [0])
    simulator.workers[0].disk = alone.workers[0].disk
    start_workers(simulator, [0])

    simulator.run_until_finished()

    assert simulator.workers[1].final_model[1] > alone.workers[0].final_model[1] == 0


def test_a_quorum_on_new_machines_waits_for_the_worker_that_has_the_rounds():
    simulator = start_job(5)
    run_to_position(simulator, 50)
    stop_workers(simulator, [4])
    stop_workers(simulator, range(4), DiskLoss)
    start_workers(simulator, range(4))
    amend_job(simulator, "allow", 0)
    assert_waits_for(simulator, 0, (4,))

    start_workers(simulator, [4])

    assert_resumes(simulator, range(5), 49)


@pytest.mark.parametrize("seed", [1, 2, 3, 15, 20])
def test_a_seed_with_restarts_and_amendments_passes(seed):
    report = check_seed(seed, create_recovery_case)
    assert report.passed, str(report)


def test_two_restored_disks_of_five_complete_no_quorum():
    simulator = start_job(5)
    for index in (2, 3):
        simulator.save_backup(DiskRollback().backup, index)
    stop_workers(simulator, [0, 1])
    run_to_position(simulator, 100)
    stop_workers(simulator, [4])
    stop_workers(simulator, [2, 3], DiskRollback)

    start_workers(simulator, range(4))

    assert_waits_for(simulator, 0, (4,))


def test_a_worker_that_is_added_beside_a_dead_one_completes_the_quorum():
    simulator = start_job(3)
    stop_workers(simulator, [0])
    run_to_position(simulator, 30)

    amend_job(simulator, "add", 3, receivers=(1, 2, 3))

    assert_resumes(simulator, [1, 2, 3], 29)


def test_the_others_report_the_last_published_round_of_a_dead_worker():
    simulator = start_job(3)
    index = (find_leader(simulator) + 1) % 3
    worker, previous = simulator.workers[index], simulator.workers[index].get_status().round
    run_until(simulator, lambda: worker.get_status().round > previous)
    published = worker.get_status().round
    stop_workers(simulator, [index])
    run_to_position(simulator, 100)

    assert simulator.workers[(index + 1) % 3].get_status().members[index].round >= published


@pytest.mark.parametrize(("action", "index"), [("remove", 4), ("add", 5)])
def test_a_change_that_no_quorum_has_logged_is_unconfirmed_and_named(action, index):
    simulator = start_job(5, rounds=60)
    isolate_workers(simulator, [0, 5])

    amend_job(simulator, action, index, receivers=(0,))

    run_until(simulator, simulator.workers[1].has_final_model)
    status, node = simulator.workers[0].get_status(), simulator.workers[1].node
    assert (status.membership_version, status.model_membership_version) == (1, 0)
    result = describe_model(node.final_model, node.committed_state, simulator.membership)
    assert index in (result.missing_workers if action == "add" else result.removed_workers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no message shows their return")
def test_a_waiver_ends_if_its_workers_train_out_of_reach():
    simulator = start_job(3)
    isolate_workers(simulator, [2])
    amend_job(simulator, "waive", 0, (0, 1))
    run_to_position(simulator, 100)
    stop_workers(simulator, [0, 1])

    for index in (0, 1):
        amend_job(simulator, "remove", index, receivers=(2,))

    simulator.queue.run_for(WAIT_SECONDS / 5)
    assert simulator.workers[2].get_status().model_membership_version == 0
