"""The audit that workers run by gossip while they train."""

from gradmesh.client.cluster import Cluster
from gradmesh.kernels.shares import FIXED_POINT_SCALE
from gradmesh.protocol.exchange.tally import WEIGHT_TOLERANCE
from gradmesh.provisioning.topology import create_topology
from gradmesh.simulation.faults import DiskLoss, Kill, MessageFaults
from tests.protocol.cluster import create_settings


def get_verdicts(cluster):
    return [status.audit for status in cluster.get_statuses().values()]


def test_online_audit_passes_throughout_a_job_with_faults():
    cluster = Cluster(
        create_scenario(
            Kill(workers=(1,), start=0.3, end=0.3),
            topology=create_topology([3, 3], outbound_only=[2, 5]),
            messages=MessageFaults(loss_rate=0.1, duplicate_rate=0.1, reorder_rate=0.1),
        )
    )
    verdicts = set()
    cluster.run(lambda: verdicts.update(get_verdicts(cluster)))
    assert not [verdict for verdict in verdicts if verdict.verdict == "failed"]
    passed = {verdict.snapshot_index for verdict in verdicts if verdict.verdict == "passed"}
    assert passed >= set(range(1, 8))
    assert {(v.verdict, v.relative_error) for v in get_verdicts(cluster)} == {("passed", 0)}


def test_online_audit_is_incomplete_while_workers_are_missing_and_names_them():
    cluster = Cluster(create_scenario(Kill(workers=(1, 3), start=0.2, end=0.6)))
    cluster.run_until(0.55)
    verdicts = {(verdict.verdict, verdict.missing_workers) for verdict in get_verdicts(cluster)}
    assert verdicts == {("incomplete", (1, 3))}
    cluster.run()
    assert {verdict.verdict for verdict in get_verdicts(cluster)} == {"passed"}


def test_lost_disk_raises_no_alarm():
    cluster = run_cluster(DiskLoss(workers=(1,), start=0.3))
    assert not any(cluster.count_events(index, "audit_alarm") for index in cluster.workers)
    assert {verdict.verdict for verdict in get_verdicts(cluster)} == {"passed"}


def run_with_balance_error(error):
    cluster = Cluster(create_scenario(core_type=IndexedCore))
    cluster.run_until(0.2)
    cluster.workers[2].core.state.ledger.balance[0] += error
    cluster.run()
    return cluster


def test_error_of_one_unit_raises_the_alarm():
    cluster = run_with_balance_error(1)
    assert any(cluster.count_events(index, "audit_alarm") for index in cluster.workers)
    assert {verdict.verdict for verdict in get_verdicts(cluster)} == {"failed"}
    assert cluster.audit().verdict == "failed"


def test_alarm_causes_a_reset_that_repairs_the_objective():
    cluster = run_with_balance_error(int(FIXED_POINT_SCALE))
    assert cluster.get_resets() == [("audit", None)]
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE


def test_second_error_is_repaired_too():
    cluster = Cluster(create_scenario(core_type=IndexedCore, settings=create_settings(600)))
    for progress in (0.1, 0.5):
        cluster.run_until(progress)
        cluster.workers[2].core.state.ledger.balance[0] += int(FIXED_POINT_SCALE)
    cluster.run()
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
