"""Imported models in a job that has amendments, or that has had signed versions before."""

import dataclasses

import msgspec
import pytest

from gradmesh.protocol import WorkerCore, create_state, import_model
from gradmesh.simulation.faults import DiskLoss
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    create_settings,
    create_simulator,
    isolate_workers,
    run_to_position,
    run_until,
)
from tests.protocol.test_recovery import (
    NETWORK,
    amend_job,
    assert_resumes,
    start_workers,
    stop_workers,
)


def start_upgraded_job(worker_count, rounds=10_000):
    """A worker in the returned dictionary imports a model of that round at its next start."""
    numbers = {}

    def create_core(settings, membership, state, *arguments):
        if number := numbers.pop(state.owner.index, None):
            model, amendments = state.version.state.model, tuple(membership.signed_amendments)
            state = create_state(state.owner.job_id, state.owner.index, model, 30, number)
            state = dataclasses.replace(state, amendments=amendments)
            options = {"number": number, "position": min(number, rounds - 1), "is_final": False}
            state = import_model(state, model, membership.members, **options)
        return WorkerCore(settings, membership, state, *arguments)

    settings = msgspec.structs.replace(create_settings(rounds, **NETWORK), accepts_imports=True)
    options = {"core_type": create_core, "amendments": [], "added_worker_count": 3}
    simulator = create_simulator(create_topology([worker_count]), settings=settings, **options)
    run_to_position(simulator, 10)
    return simulator, numbers


def test_an_import_needs_no_quorum_of_the_provisioned_members():
    simulator, numbers = start_upgraded_job(2)
    for index in (2, 3, 4):
        amend_job(simulator, "add", index)
    run_to_position(simulator, 20)
    stop_workers(simulator, range(5), DiskLoss)
    numbers.update(dict.fromkeys(range(5), 500))

    start_workers(simulator, range(1, 5))

    assert_resumes(simulator, range(1, 5), 500)


@pytest.mark.parametrize("stale_index", range(4))
def test_a_second_upgrade_prefers_its_imports_to_a_version_of_the_first(stale_index):
    simulator, numbers = start_upgraded_job(4)
    stop_workers(simulator, range(4))
    numbers.update({index: 5000 + index for index in range(4) if index != stale_index})

    start_workers(simulator, range(4))

    assert_resumes(simulator, range(4), 5000)


def test_a_forged_import_leaves_no_trace_at_a_worker_that_has_lost_its_disk():
    simulator, numbers = start_upgraded_job(5, rounds=300)
    amend_job(simulator, "allow", 0)
    run_to_position(simulator, 20)
    stop_workers(simulator, [3, 4], DiskLoss)
    isolate_workers(simulator, [3, 4])
    numbers[4], victim = 10**6, simulator.workers[3]
    start_workers(simulator, [3, 4])
    run_until(simulator, lambda: victim.core and victim.core.committer.durable.version.id.number)
    stop_workers(simulator, [4])

    isolate_workers(simulator, [])

    run_until(simulator, victim.has_final_model)
    run_until(simulator, simulator.workers[0].has_final_model)
    states = simulator.read_states()
    assert (states[3].final, states[3].round) == (states[0].final, 300)


@pytest.mark.xfail(strict=True, reason="releases up to 0.3.0 signed no models")
def test_one_member_cannot_choose_the_model_of_an_upgrade():
    simulator, numbers = start_upgraded_job(5)
    stop_workers(simulator, range(5), DiskLoss)
    numbers.update(dict.fromkeys(range(4), 500) | {4: 9000})

    start_workers(simulator, range(5))

    assert_resumes(simulator, range(5), 500)
    assert simulator.workers[0].get_position() < 9000
