"""Damaged copies of checkpoints are replaced, and stop no job while one is intact."""

import msgspec
import pytest

from gradmesh.protocol import Amendment, CheckpointId, EntryId, read_checkpoint
from gradmesh.protocol.progress.accounts import ModelProgress
from gradmesh.protocol.progress.retention import Snapshot, is_checkpoint_due
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from gradmesh.storage.store import ReadOnlyStore, get_checkpoint_name
from tests.protocol.cluster import (
    create_simulator,
    find_leader,
    list_events,
    run_exactly_until,
    run_to_position,
    run_until,
)
from tests.protocol.operations import assert_resumes, start_job, start_workers, stop_workers


def restore_checkpoint(simulator, checkpoint):
    membership = simulator.membership
    amendment = Amendment(
        membership.version + 1, "restore", membership.members[0], checkpoint_index=checkpoint.index
    )
    membership.apply_amendments([msgspec.msgpack.encode(amendment)])
    simulator.workers[0].apply_amendments(membership.signed_amendments)


def test_another_restore_ends_the_wait_for_a_damaged_checkpoint():
    simulator = start_job(3)
    run_to_position(simulator, 300)
    worker = simulator.workers[0]
    _, damaged, *_, intact = worker.get_status().checkpoints
    for machine in simulator.workers.values():
        [name] = (name for name in machine.disk.list_names() if damaged.digest.hex() in name)
        machine.disk.write(name, 100, b"damage")

    restore_checkpoint(simulator, damaged)
    run_until(simulator, lambda: list_events(simulator, "invalid_version"))
    run_until(simulator, lambda: worker.get_status().term.wait_reason)
    assert worker.get_status().term.wait_reason == "checkpoint"
    stalled_round = worker.get_status().round
    restore_checkpoint(simulator, intact)

    run_until(simulator, lambda: worker.get_status().round > stalled_round + 20)


def damage_checkpoint(worker, digest):
    worker.disk.write(name := get_checkpoint_name(digest), 100, b"damage")
    worker.disk.sync(name)


def test_a_damaged_base_loses_no_entry_of_the_only_worker():
    simulator = start_job(1)
    run_to_position(simulator, 300)
    worker = simulator.workers[0]
    base = worker.node.committer.durable_state.base
    stop_workers(simulator, [0])
    damage_checkpoint(worker, base.digest)

    start_workers(simulator, [0])

    assert_resumes(simulator, [0], 298)
    assert worker.log_condition == "intact"


@pytest.mark.parametrize(
    ("is_discarded", "has_later"), [(True, False), (False, True), (False, False)]
)
def test_a_checkpoint_that_all_workers_may_have_skipped_is_not_awaited(is_discarded, has_later):
    model, certified = ModelProgress(b""), CheckpointId(EntryId(), b"digest", 1000)
    snapshots = {
        0: Snapshot(0, 0, model, certified),
        64: Snapshot(64, 64, model, None, is_discarded),
    }
    snapshots[70] = Snapshot(70, 70, model, certified if has_later else None)

    assert is_checkpoint_due(snapshots, 64, 64) == (is_discarded or has_later)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_worker_whose_only_source_has_a_damaged_checkpoint_catches_up(is_deleted):
    topology = create_topology([3, 1], {0: [0], 1: [0]}, outbound_only=[3])
    network = {"reroute_rounds": 10_000}
    simulator = create_simulator(topology, 10_000, network=network)
    run_to_position(simulator, 5)
    stop_workers(simulator, [3])
    run_to_position(simulator, 200)
    leader = simulator.workers[find_leader(simulator)]
    start_workers(simulator, [3])
    run_exactly_until(simulator, lambda: simulator.workers[3].node)
    for digest in leader.node.files.digests:
        if is_deleted:
            leader.disk.delete(get_checkpoint_name(digest))
        else:
            damage_checkpoint(leader, digest)

    run_until(simulator, lambda: (simulator.workers[3].get_status().round or 0) > 250, 6)

    assert any(log.event == "invalid_version" for _, log in leader.events)


def test_damaged_checkpoints_that_nobody_reads_are_replaced():
    simulator = create_simulator(create_topology([3]), 10_000, timing=Timing(round_seconds=0.3))
    run_to_position(simulator, 70)
    worker = simulator.workers[1]
    checkpoints = worker.node.state.plan.list_certified_checkpoints()
    for checkpoint in checkpoints:
        damage_checkpoint(worker, checkpoint.digest)

    run_until(simulator, lambda: len(list_events(simulator, "invalid_version")) == 2, 30)
    simulator.queue.run_for(2)

    store = ReadOnlyStore(worker.disk)
    assert [read_checkpoint(store, item).entry.index for item in checkpoints] == [0, 64]


def test_a_damaged_reference_is_reported_to_the_learner_and_replaced():
    simulator = start_job(3)
    worker = simulator.workers[1]
    reference = worker.node.replica.find_reference(0)
    damage_checkpoint(worker, reference.digest)

    assert reference.read_parameters() is None

    run_until(simulator, lambda: list_events(simulator, "invalid_version"), 0.2)
    run_until(simulator, lambda: reference.digest in worker.node.files.digests, 1)
    assert reference.read_parameters() is not None
