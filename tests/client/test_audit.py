"""How `gradmesh audit` combines the workers' online verdicts."""

from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gradmesh.client import audit
from gradmesh.client.cluster import Cluster
from gradmesh.protocol import AuditVerdict, Finding, create_status
from gradmesh.simulation.weight_test import create_topology
from tests.monitoring.fixtures import create_manifest
from tests.protocol.cluster import create_simulator, list_nodes, run_to_position

WORKER_COUNT = 5
KIT = SimpleNamespace(manifest=create_manifest({"default": WORKER_COUNT}), signed_amendments=())


@pytest.fixture(scope="module")
def statuses():
    """The statuses of 20 workers in training, without and with an alarm."""
    simulator = create_simulator(create_topology([20]))
    run_to_position(simulator, 10)
    healthy = {node.index: create_status(node) for node in list_nodes(simulator)}
    return SimpleNamespace(healthy=healthy, broken=set_verdict(healthy, healthy, "failed"))


def audit_statuses(monkeypatch, statuses, sample_size=5):
    """Worker 0 is in the sample that the audit asks first."""
    answers = [
        SimpleNamespace(status=status, amendment_digests=b"") for status in statuses.values()
    ]
    cluster = SimpleNamespace(
        run=None,
        kit=KIT,
        membership=SimpleNamespace(members=range(20), amendments=[], version=0),
        get_addresses=dict,
        query_members=lambda: SimpleNamespace(answers=answers[:sample_size]),
    )
    cluster.count_false_answers = partial(Cluster.count_false_answers, cluster)
    monkeypatch.setattr(audit, "open_cluster", lambda _: cluster)
    monkeypatch.setattr(audit, "update_membership", lambda _: cluster)
    monkeypatch.setattr(audit, "query_all_workers", lambda *_: SimpleNamespace(answers=answers))
    return audit.audit_job(None, wait_seconds=0)


def set_verdict(statuses, indexes, verdict, findings=()):
    claim = AuditVerdict(verdict, 10**6, 1.0)
    return statuses | {i: replace(statuses[i], audit=claim, findings=findings) for i in indexes}


@pytest.mark.parametrize("sample_size", [1, 5])
@pytest.mark.parametrize(("indexes", "expected"), [([0], "passed"), ([0, 19], "failed")])
def test_failure_needs_more_witnesses_than_there_can_be_liars(
    monkeypatch, statuses, sample_size, indexes, expected
):
    claims = set_verdict(statuses.healthy, indexes, "failed")
    assert audit_statuses(monkeypatch, claims, sample_size).verdict == expected


@pytest.mark.parametrize("claim", ["failed", "passed"])
def test_true_alarm_fails_whatever_a_liar_reports(monkeypatch, statuses, claim):
    assert audit_statuses(monkeypatch, set_verdict(statuses.broken, [0], claim)).verdict == "failed"


def test_failure_counts_if_no_other_worker_can_be_asked(monkeypatch, statuses):
    claims = set_verdict({0: statuses.healthy[0]}, [0], "failed")
    assert audit_statuses(monkeypatch, claims).verdict == "failed"


@pytest.mark.parametrize("worker", [0, 1])
def test_finding_counts_only_against_its_author(monkeypatch, statuses, worker):
    finding = Finding(worker, "lost_commits", "its log ended in round 0")
    report = audit_statuses(monkeypatch, set_verdict(statuses.healthy, [0], "failed", (finding,)))
    assert (report.verdict, finding in report.findings) == ("passed", worker == 0)
