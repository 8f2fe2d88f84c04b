"""Damaged copies of checkpoints are replaced, and stop no job while one is intact."""

import msgspec
import pytest

from gradmesh.protocol import Amendment, CheckpointId, EntryId
from gradmesh.protocol.progress.accounts import ModelProgress
from gradmesh.protocol.progress.retention import Snapshot, is_checkpoint_due
from gradmesh.storage.store import get_checkpoint_name
from tests.protocol.cluster import list_events, run_to_position, run_until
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
