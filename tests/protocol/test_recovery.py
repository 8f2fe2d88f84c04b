"""Published rounds survive amendments and damaged disks, and a job waits no longer than needed."""

import pytest

from gradmesh.protocol import Amendment, Member
from gradmesh.simulation.faults import DiskCorruption, DiskLoss, DiskRollback, Kill, PowerLoss
from gradmesh.simulation.weight_test import create_topology
from gradmesh.verification.fuzz.checks import check_seed
from gradmesh.verification.fuzz.recovery_cases import create_recovery_case
from gradmesh.worker.publication import describe_version
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    isolate_workers,
    list_cores,
    list_events,
    run_to_position,
    run_until,
)

NETWORK = {"liveness_timeout_seconds": 0.5, "start_timeout_seconds": 2}
WAIT_SECONDS = 10


def start_job(worker_count, rounds=10_000):
    topology = create_topology([worker_count])
    simulator = create_simulator(
        topology, rounds, network=NETWORK, amendments=[], added_worker_count=5
    )
    run_to_position(simulator, 10)
    return simulator


def stop_workers(simulator, indexes, fault_type=Kill):
    faults = [fault_type(workers=(index,), end=1.0) for index in indexes]
    for fault in faults:
        simulator.inject_fault(fault)


def start_workers(simulator, indexes):
    for fault in list(simulator.schedule.injected_faults):
        if fault.workers[0] in indexes:
            simulator.remove_fault(fault)


def amend_job(simulator, action, index, waived_indexes=(), receivers=None):
    membership = simulator.membership
    member = Member(index, next(iter(membership.sites)))
    amendment = Amendment(membership.version + 1, action, member, waived_indexes=waived_indexes)
    simulator.scenario.amendments.append((-1, amendment))
    simulator.step()
    for receiver in simulator.membership.members if receivers is None else receivers:
        simulator.workers[receiver].apply_amendments(simulator.membership.signed_amendments)


def get_number(simulator):
    return max(core.relay.version.id.number for core in list_cores(simulator))


def assert_waits_for(simulator, index, expected):
    simulator.queue.run_for(WAIT_SECONDS / 2)
    number, worker = get_number(simulator), simulator.workers[index]
    simulator.queue.run_for(WAIT_SECONDS)
    run_until(simulator, lambda: worker.get_status().term.wait_reason == "recovery", WAIT_SECONDS)
    assert (get_number(simulator), worker.get_status().term.required_workers) == (number, expected)


def assert_resumes(simulator, indexes, min_position):
    """Each worker's first new version must have that position, or roll back from it."""
    versions = (state.version for state in simulator.read_states().values())
    earlier_count = max((v.header.progress.repeated_rounds for v in versions), default=0)
    number = get_number(simulator) if list_cores(simulator) else 0
    workers = [simulator.workers[index] for index in indexes]

    def has_resumed():
        versions = {worker.core and worker.core.relay.version.id for worker in workers}
        is_new = len(versions) == 1 and None not in versions and versions.pop().number != number
        return is_new and all(worker.get_position() for worker in workers)

    run_until(simulator, has_resumed, WAIT_SECONDS)
    progresses = [worker.core.relay.version.header.progress for worker in workers]
    assert all(
        p.position + max(0, p.repeated_rounds - earlier_count) >= min_position for p in progresses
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
    run_until(simulator, lambda: len(list_cores(simulator)) == worker_count - removed_count, 1)


def test_the_removal_of_finished_workers_gives_no_second_final_model():
    simulator = start_job(3, rounds=60)
    stop_workers(simulator, [2])
    run_until(simulator, lambda: not list_cores(simulator))
    start_workers(simulator, [2])
    run_until(simulator, lambda: list_cores(simulator))
    for index in (0, 1):
        amend_job(simulator, "remove", index)

    assert_waits_for(simulator, 2, (0, 1))
    simulator.workers[0].kill(is_power_loss=False)
    run_until(simulator, simulator.workers[2].has_final_model)
    assert simulator.workers[2].get_status().final_digest == (
        simulator.workers[1].last_status.final_digest
    )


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


@pytest.mark.parametrize("fault_type", [Kill, DiskRollback])
def test_a_restart_beside_a_lost_disk_requires_the_dead_one_of_five_workers(fault_type):
    """With `DiskRollback`, only worker 4 has the published rounds. No report shows that fault."""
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
    assert get_number(simulator) < 20
    start_workers(simulator, [4])
    assert_resumes(simulator, range(5), 99 if is_restored else 9)


@pytest.mark.parametrize(("worker_count", "absent_count"), [(5, 1), (9, 3), (20, 3)])
def test_a_job_starts_and_restarts_with_members_absent(worker_count, absent_count):
    simulator = create_simulator(create_topology([worker_count]), 10_000, network=NETWORK)
    stop_workers(simulator, range(absent_count))
    run_to_position(simulator, 20)
    stop_workers(simulator, present := range(absent_count, worker_count), PowerLoss)

    start_workers(simulator, present)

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
    stop_workers(simulator, [0, 1])
    start_workers(simulator, [0, 1])
    assert_waits_for(simulator, 0, (2,))
    start_workers(simulator, [2])
    assert_resumes(simulator, range(3), 9)
    assert get_number(simulator) < 200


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
    run_until(simulator, lambda: len(list_cores(simulator)) == 3)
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
    run_until(simulator, lambda: len(list_cores(simulator)) == 2)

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
    run_until(simulator, lambda: len(list_cores(simulator)) == 2)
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
    assert sum(state.version.header.progress.position >= published for state in states) >= 2


def test_members_refuse_the_final_model_of_a_superseded_membership():
    alone = start_job(1, rounds=60)
    alone.run_until_finished()
    final = alone.read_states()[0].final
    simulator = start_job(1, rounds=60)
    for index in (1, 2):
        amend_job(simulator, "add", index)
    run_to_position(simulator, 20)
    stop_workers(simulator, [0])
    simulator.workers[0].disk = alone.workers[0].disk
    start_workers(simulator, [0])

    simulator.run_until_finished()

    assert simulator.read_states()[1].final.header.digest != final.header.digest
    assert "lacks rounds" in list_events(simulator, "invalid_message")[0]


def test_a_worker_keeps_its_rounds_when_a_quorum_has_lost_its_machines():
    simulator = start_job(5)
    run_to_position(simulator, 50)
    stop_workers(simulator, [4])
    stop_workers(simulator, range(4), DiskLoss)
    for index in range(4):
        simulator.workers[index]._has_trained = False
    start_workers(simulator, range(4))
    amend_job(simulator, "allow", 0)
    run_to_position(simulator, 5)

    start_workers(simulator, [4])

    run_until(simulator, lambda: list_events(simulator, "outdated_version"), WAIT_SECONDS)
    assert simulator.read_states()[4].version.id.number >= 49


@pytest.mark.parametrize("seed", [1, 2, 3, 15, 20])
def test_a_seed_with_restarts_and_amendments_passes(seed):
    report = check_seed(seed, create_recovery_case)
    assert report.passed, str(report)


@pytest.mark.xfail(strict=True, reason="nothing shows that a second disk was restored")
def test_two_restored_disks_of_five_complete_no_quorum():
    simulator = start_job(5)
    for index in (2, 3):
        simulator.save_backup(DiskRollback().backup, index)
    stop_workers(simulator, [0, 1])
    run_to_position(simulator, 100)
    stop_workers(simulator, [4])
    stop_workers(simulator, [2, 3], DiskRollback)

    start_workers(simulator, range(4))

    simulator.queue.run_for(2 * NETWORK["start_timeout_seconds"])
    assert not list_events(simulator, "start_timeout")


@pytest.mark.xfail(strict=True, reason="the added worker looks like one on a replaced machine")
def test_a_worker_that_is_added_beside_a_dead_one_completes_the_quorum():
    simulator = start_job(3)
    stop_workers(simulator, [0])
    run_to_position(simulator, 30)

    amend_job(simulator, "add", 3, receivers=(1, 2, 3))

    assert_resumes(simulator, [1, 2, 3], 29)


@pytest.mark.parametrize("action", ["remove", "waive"])
def test_the_operator_ends_the_wait_after_an_addition_beside_a_dead_worker(action):
    simulator = start_job(3)
    stop_workers(simulator, [0])
    run_to_position(simulator, 30)
    amend_job(simulator, "add", 3, receivers=(1, 2, 3))
    assert_waits_for(simulator, 1, (0,))

    amend_job(simulator, action, 0, (0,) * (action == "waive"), receivers=(1, 2, 3))

    assert_resumes(simulator, [1, 2, 3], 29)


@pytest.mark.xfail(strict=True, reason="it cannot be told from the first start of the job")
def test_the_only_provisioned_worker_waits_without_its_disk_and_its_amendments():
    simulator = start_job(1)
    for index in (1, 2):
        amend_job(simulator, "add", index)
    run_to_position(simulator, 20)
    stop_workers(simulator, [0], DiskLoss)
    isolate_workers(simulator, [0])
    simulator.workers[0]._amendment_count = 0

    start_workers(simulator, [0])

    simulator.queue.run_for(1)
    assert simulator.workers[0].get_position() is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a worker publishes before it pushes")
def test_the_others_report_the_last_published_round_of_a_dead_worker():
    simulator = start_job(3)
    index = (find_leader(simulator) + 1) % 3
    worker, previous = simulator.workers[index], simulator.workers[index].get_status().round
    run_until(simulator, lambda: worker.get_status().round > previous)
    published = worker.get_status().round
    stop_workers(simulator, [index])
    run_to_position(simulator, 100)

    assert simulator.workers[(index + 1) % 3].get_status().members[index].round >= published


def finish_without_the_operator(action, index):
    """Worker 0 gets the amendment while it is cut off, and the others finish."""
    simulator = start_job(5, rounds=60)
    isolate_workers(simulator, [0, 5])
    amend_job(simulator, action, index, receivers=(0,))
    core = simulator.workers[1].core
    run_until(simulator, lambda: core.is_finished)
    return simulator, core


@pytest.mark.parametrize(("action", "index"), [("remove", 4), ("add", 5)])
def test_a_final_model_names_a_change_that_it_lacks(action, index):
    simulator, core = finish_without_the_operator(action, index)
    state = core.committer.durable

    assert (
        index in describe_version(state.version, state.final, simulator.membership).missing_workers
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no message has reached that quorum")
def test_a_quorum_that_is_cut_off_names_a_confirmed_removal():
    _, core = finish_without_the_operator("remove", 4)
    state = core.committer.durable

    assert 4 in describe_version(state.version, state.final, core.membership).missing_workers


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
    assert simulator.workers[2].core.relay.version.header.membership_version == 0
