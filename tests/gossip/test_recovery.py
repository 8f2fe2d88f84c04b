"""Crashes, damaged disks and the cost of durability."""

import itertools

import pytest

from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.protocol import ProtocolSettings, TrackingConfig
from gradmesh.simulation.faults import (
    DiskCorruption,
    DiskFull,
    DiskLoss,
    DiskRollback,
    Kill,
    PowerLoss,
)
from gradmesh.simulation.scenario import Timing
from gradmesh.storage.segments import FILE_NAMES
from tests.gossip.cluster import (
    WEIGHT_TOLERANCE,
    Cluster,
    create_scenario,
    create_settings,
    measure_weight_error,
    run_cluster,
)

DISK_FAULTS = {
    "empty": DiskLoss(workers=(0,), start=0.3),
    "old": DiskRollback(workers=(0,), backup=0.1, start=0.3),
    "corrupt": DiskCorruption(workers=(0,), start=0.3),
}
TOPOLOGIES = {
    "dialable": create_topology([4]),
    "outbound_only": create_topology([4], outbound_only=[0]),
    "only_dialable": create_topology([4], outbound_only=[1, 2, 3]),
}


@pytest.mark.parametrize("role", TOPOLOGIES)
@pytest.mark.parametrize("disk", DISK_FAULTS)
def test_worker_with_a_damaged_disk_rejoins_after_one_reset(disk, role):
    cluster = Cluster(create_scenario(DISK_FAULTS[disk], topology=TOPOLOGIES[role]))
    rounds = []

    def query_round():
        if (status := cluster.workers[0].get_status()) and status.round is not None:
            rounds.append(status.round)

    cluster.run(query_round)
    assert rounds == sorted(rounds)
    assert cluster.get_resets() == [("lost_disk", 0)]
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


@pytest.mark.parametrize(
    "fault",
    [
        PowerLoss(workers=tuple(range(5)), start=0.3, end=0.3),
        DiskFull(workers=(2,), start=0.3, end=0.35),
    ],
    ids=["power_loss_everywhere", "full_disk"],
)
def test_restart_with_an_intact_disk_causes_no_reset(fault):
    cluster = run_cluster(fault)
    assert cluster.get_resets() == []
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


@pytest.mark.parametrize("index", [0, 2], ids=["dialable", "outbound_only"])
def test_power_loss_at_every_write_and_sync_keeps_the_promises(index):
    # 64-bit shares fill the log fast enough for a compaction within the run.
    tracking = TrackingConfig(share_bits=64, consensus_tolerance=0.1)
    scenario = create_scenario(
        settings=create_settings(rounds=24, tracking=tracking),
        topology=create_topology([3], outbound_only=[2]),
    )
    for operation_index in itertools.count():
        cluster = Cluster(scenario)
        cluster.workers[index].disk.crash_after(operation_index)
        cluster.run()
        cluster.queue.run_for(1)
        cluster.assert_promises()
        assert len(cluster.get_final_models()) == 3
        assert cluster.get_resets() == []
        if cluster.start_counts[index] == 1:
            break
    assert operation_index > 3 * scenario.settings.rounds


def test_a_round_takes_one_sync():
    cluster = Cluster(create_scenario())

    def count_extra_syncs():
        return [worker.disk.sync_count - worker.round_count for worker in cluster.workers.values()]

    cluster.run_until(0.1)
    initial_counts = count_extra_syncs()
    cluster.run_until(0.9)
    # A round in progress has not synced yet, and its predecessor's sync may be in flight.
    assert count_extra_syncs() == pytest.approx(initial_counts, abs=1)


def test_log_size_does_not_grow_with_the_rounds():
    cluster = Cluster(
        create_scenario(settings=create_settings(2500), topology=TOPOLOGIES["dialable"])
    )
    sizes = []
    # Both files must have been rewritten since the checkpoint reached its full size in round 200.
    for progress in (0.4, 0.99):
        cluster.run_until(progress)
        sizes.append(sum(map(cluster.workers[0].disk.get_size, FILE_NAMES)))
    assert sizes[1] < 1.05 * sizes[0]


def test_workers_that_restart_together_do_not_wait_for_each_other():
    cluster = run_cluster(
        Kill(workers=(0, 3), start=0.45, end=0.47),
        settings=ProtocolSettings(rounds=1500),
        topology=create_topology([4]),
        seed=4,
        timing=Timing(round_seconds=0.005),
    )
    assert min(worker.round_count for worker in cluster.workers.values()) > 1420
