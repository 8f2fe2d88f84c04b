"""A restore whose checkpoint is damaged on every disk."""

import msgspec

from gradmesh.protocol import Amendment
from tests.protocol.cluster import list_events, run_to_position, run_until
from tests.protocol.operations import start_job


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
