"""Damaged disks together with a second fault that hides the damage from the worker."""

import pytest
from msgspec.structs import replace

from gradmesh.gossip.accounts import find_responsible_workers
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.messages import ProtocolViolationError
from gradmesh.gossip.tags import is_first_incarnation
from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.simulation.faults import DiskCorruption, DiskLoss, DiskRollback, Kill, Partition, Slow
from gradmesh.simulation.scenario import Timing
from gradmesh.verification.gossip_history import check_history
from tests.gossip.cluster import (
    SHORT_NETWORK,
    WEIGHT_TOLERANCE,
    Cluster,
    IndexedCore,
    create_scenario,
    create_settings,
    measure_weight_error,
)


def restrict_pushes(link):
    """Return a core type that pushes only in rounds 370 to 390, and only on `link`."""

    class RestrictedCore(IndexedCore):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            self._select_push_target = self._exchange.select_push_target
            self._exchange.select_push_target = self.select_push_target

        def select_push_target(self, now):
            peer = self._select_push_target(now)
            is_allowed = (self.index, peer) == link and 370 <= self.state.progress.position <= 390
            return peer if is_allowed else None

    return RestrictedCore


def run_with_client(*faults, **options):
    cluster = Cluster(create_scenario(*faults, **options))
    cluster.run(cluster.get_statuses)
    return cluster


def find_lower_rounds(cluster):
    """Return the checker's violations and exemptions that concern the order of rounds."""
    report = check_history(cluster.history, damaged_disks=[0])
    findings = report.violations + report.exemptions
    return [finding for finding in findings if finding.rule.startswith("round_")]


def isolate_with_stale_peer(start, end):
    """Worker 1 misses the rounds before `start`, and is then the only peer of worker 0."""
    return (
        Partition(workers=(1,), start=start - 0.2, end=start),
        Partition(workers=(0, 1), start=start, end=end),
    )


@pytest.mark.parametrize(
    ("damage", "worker_count"),
    [
        (DiskLoss(workers=(0,), start=0.4), 3),
        (DiskLoss(workers=(0,), start=0.4), 5),
        (DiskRollback(workers=(0,), backup=0.3, start=0.4), 5),
    ],
    ids=["empty_in_a_majority", "empty_in_a_minority", "old_in_a_minority"],
)
def test_damaged_worker_publishes_no_round_while_its_only_peer_is_stale(damage, worker_count):
    cluster = run_with_client(
        damage, *isolate_with_stale_peer(0.4, 0.5), topology=create_topology([worker_count])
    )
    assert find_lower_rounds(cluster) == []
    cluster.assert_promises()


def test_round_that_a_peer_reports_late_is_never_followed_by_a_lower_one():
    # Without a start timeout, worker 0 joins through its stale peer, so its round falls once.
    settings = create_settings(network=replace(SHORT_NETWORK, start_timeout_seconds=0))
    cluster = run_with_client(
        DiskLoss(workers=(0,), start=0.4),
        Kill(workers=(1,), start=0.1, end=0.4),
        Partition(workers=(0, 1), start=0.4, end=0.45),
        topology=create_topology([3]),
        settings=settings,
    )
    assert len(find_lower_rounds(cluster)) == 1
    cluster.assert_promises()


def test_round_of_an_old_disk_does_not_fall_when_all_peers_restart():
    # Worker 0 leads the clock, and no receipt contradicts its disk, because it exchanges no mass.
    cluster = run_with_client(
        Slow(workers=(1, 2, 3), speed=0.33, end=0.5),
        Kill(workers=(1, 2, 3), start=0.4, end=0.4),
        DiskRollback(workers=(0,), backup=0.35, start=0.4),
        topology=create_topology([4]),
        settings=create_settings(rounds=150),
        core_type=restrict_pushes(link=None),
    )
    assert find_lower_rounds(cluster) == []


@pytest.mark.parametrize("link", [(3, 0), (0, 1)], ids=["receiver", "sender"])
def test_late_rollback_is_repaired_although_all_peers_restart(link):
    # The backup has no record of the link, and no later message crosses it.
    partition = Partition(workers=(0,), peers=(max(link),), start=1.0)
    topology, core_type = create_topology([4]), restrict_pushes(link)
    cluster = Cluster(create_scenario(partition, topology=topology, core_type=core_type))
    cluster.run_until(0.9)
    backup = cluster.workers[0].disk.copy()
    cluster.run()
    assert cluster.read_states()[link[0]].ledger.accounts.outbound[link[1]].sequence > 0
    for worker in cluster.workers.values():
        worker.kill(is_power_loss=False)
    cluster.workers[0].disk = backup
    while any(worker.last_status is None for worker in cluster.workers.values()):
        cluster.step()
        verdicts = [status.audit for status in cluster.get_statuses().values()]
        assert not any(v.verdict == "passed" and v.generation == 0 for v in verdicts)
    # The audit of the last snapshot may propose the same generation first, and then names it.
    states = cluster.read_states()
    (loss,) = [i for i in states[0].ledger.accounts.incidents if i.cause == "lost_disk"]
    assert loss.worker == 0 and cluster.count_events(0, "lost_disk") == 1
    assert all(state.ledger.generation.number > loss.generation for state in states.values())
    assert cluster.get_resets()[-1] in (("lost_disk", 0), ("audit", None))
    assert cluster.audit().passed
    report = check_history(cluster.history, damaged_disks=[0], expect_delivery=True)
    assert report.passed, report


def test_worker_that_loses_its_disk_in_the_last_rounds_does_not_bias_the_model():
    cluster = run_with_client(DiskLoss(workers=(0,), start=0.99), timing=Timing(restart_seconds=0))
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE


def test_finished_worker_reports_passed_only_for_the_last_snapshot():
    # The partition keeps a push in flight, so the last snapshot is incomplete when workers finish.
    cluster = Cluster(create_scenario(Partition(workers=(0,), peers=(1,), start=0.97)))
    passed_indexes = set()
    while any(worker.last_status is None for worker in cluster.workers.values()):
        cluster.step()
        for status in cluster.get_statuses().values():
            if status.state == "finished" and status.audit.verdict == "passed":
                passed_indexes.add(status.audit.snapshot_index)
    assert passed_indexes == {cluster.read_states()[0].ledger.snapshot_index}


def test_forged_stamp_cannot_make_a_worker_abandon_its_ledger():
    cluster = Cluster(create_scenario(core_type=IndexedCore))
    cluster.run_until(0.1)
    stamp = cluster.workers[1].core.state.ledger.accounts.inbound[0].peer_stamp
    delivery = cluster.workers[0].core._context.delivery
    delivery.check_stamp(1, stamp)
    with pytest.raises(ProtocolViolationError, match="never written"):
        delivery.check_stamp(1, replace(stamp, start_nonce=stamp.start_nonce + 1))


def find_falls(cluster):
    report = check_history(cluster.history, damaged_disks=cluster.workers)
    assert report.passed, report
    return [finding for finding in report.exemptions if finding.rule == "round_monotonicity"]


def test_worker_shows_no_round_between_losing_its_incarnation_and_its_next_commit():
    cluster = Cluster(create_scenario())
    cluster.run_until(0.1)
    context = cluster.workers[0].core._context
    context.replace_incarnation(0, 0, "test")
    assert context.heartbeats.rows["phase"][0] == Phase.JOINING
    assert context.heartbeats.is_authentic(0, context.heartbeats.rows[0])


def test_empty_disks_in_a_minority_do_not_restart_the_job_after_the_start_timeout():
    cluster = run_with_client(
        DiskLoss(workers=(0, 1), start=0.2), Partition(workers=(0, 1), start=0.19, end=0.6)
    )
    assert find_falls(cluster) == []
    cluster.assert_promises()


@pytest.mark.parametrize("damage", [DiskLoss(), DiskRollback(backup=0.1)], ids=["empty", "old"])
def test_damaged_peers_are_no_witnesses(damage):
    # Workers 0 to 3 are a majority, and the only one of them that has joined is stale.
    cluster = run_with_client(
        replace(damage, workers=(0, 1, 2), start=0.4),
        Partition(workers=(3,), start=0.1, end=0.4),
        Partition(workers=(0, 1, 2, 3), start=0.4, end=0.43),
        topology=create_topology([6]),
    )
    assert find_falls(cluster) == []


def test_heartbeats_from_before_the_start_are_no_witnesses():
    # Worker 1 still counts all others as live, at the rounds that they had 0.2 s earlier.
    cluster = run_with_client(
        DiskLoss(workers=(0,), start=0.4),
        Partition(workers=(1,), start=0.35, end=0.4),
        Partition(workers=(0, 1), start=0.4, end=0.45),
    )
    assert find_falls(cluster) == []


def test_worker_waits_for_the_minority_with_which_it_ran_ahead():
    cluster = run_with_client(
        Slow(workers=(2, 3, 4), speed=0.33, start=0.2, end=0.3),
        Partition(workers=(0, 1), start=0.2, end=0.3),
        Partition(workers=(1,), start=0.3, end=0.35),
        DiskLoss(workers=(0,), start=0.3),
    )
    assert find_falls(cluster) == []


def test_worker_with_an_empty_disk_does_not_wait_for_a_member_that_died_long_before():
    cluster = Cluster(
        create_scenario(Kill(workers=(4,), start=0.1), DiskLoss(workers=(0,), start=0.4))
    )
    cluster.run_until(0.45)
    assert cluster.workers[0].phase == Phase.TRAINING


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("empty_disks", [(), (0, 1)], ids=["all_corrupt", "one_corrupt"])
def test_corrupt_logs_alone_keep_the_round(empty_disks, seed):
    faults = [
        (DiskLoss if index in empty_disks else DiskCorruption)(workers=(index,), start=0.5)
        for index in range(3)
    ]
    cluster = run_with_client(*faults, topology=create_topology([3]), seed=seed)
    assert find_falls(cluster) == []
    cluster.assert_promises()


def test_job_continues_from_the_models_in_corrupt_logs():
    cluster = run_with_client(DiskCorruption(workers=tuple(range(5)), start=0.6))
    # Training again from the initial model would take 1.6 times the rounds.
    assert max(worker.round_count for worker in cluster.workers.values()) < 1.3 * 400
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE


def test_empty_disks_take_the_only_surviving_model():
    cluster = Cluster(
        create_scenario(
            DiskLoss(workers=tuple(range(1, 11)), start=0.3), topology=create_topology([11])
        )
    )
    cluster.run_until(0.3)
    first_models = {}
    while len(first_models) < len(cluster.workers):
        cluster.queue.run_for(0.001)
        for index, worker in cluster.workers.items():
            if worker.phase == Phase.TRAINING:
                first_models.setdefault(index, worker.core.published.progress.model_round)
    assert min(first_models.values()) > 100


def test_audit_names_an_old_disk_whose_worker_never_returns():
    rollback = DiskRollback(workers=(0,), backup=0.2, start=0.3)
    cluster = run_with_client(rollback, Kill(workers=(0,), start=0.3))
    report = cluster.audit()
    assert not report.passed
    assert [remainder.workers for remainder in report.remainders] == [(0,)]


@pytest.mark.parametrize("has_joined", [False, True])
def test_lower_first_incarnation_shows_a_lost_disk_until_the_worker_has_joined(has_joined):
    cluster = Cluster(create_scenario())
    cluster.run_until(0.1)
    core = cluster.workers[0].core
    core._context.state.progress.has_joined = has_joined
    header = cluster.workers[1].core._control.create_header(0)
    header.peer_incarnation = core._context.tagger.create_incarnation(0, nonce=0)
    core._control.receive_header(1, header, now=0, is_two_way=True)
    assert is_first_incarnation(core._context.state.incarnation) == has_joined


def test_empty_disk_accounts_for_the_generation_that_it_could_not_confirm_at_first():
    faults = DiskLoss(workers=(1,), start=0.1), DiskLoss(workers=(2,), start=0.5)
    cluster = Cluster(create_scenario(*faults, topology=create_topology([20])))
    cluster.run_until(0.6)
    incidents = cluster.read_states()[2].ledger.accounts.incidents
    # Otherwise the worker would report the remainder of generation 1 as a failed audit.
    assert find_responsible_workers(incidents, 1) == (2,)
    assert cluster.get_resets() == [("lost_disk", 1), ("lost_disk", 2)]
