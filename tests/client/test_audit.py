"""How `gradmesh audit` combines the workers' online verdicts."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gradmesh.client import audit
from gradmesh.client.cluster import Cluster
from gradmesh.protocol import AuditVerdict, Finding, MemberStatus
from gradmesh.provisioning.topology import create_topology
from tests.monitoring.fixtures import create_manifest
from tests.protocol.cluster import create_settings

WORKER_COUNT = 5
KIT = SimpleNamespace(manifest=create_manifest({"default": WORKER_COUNT}))


def create_answer(index, verdict, quarantined_index):
    members = [
        MemberStatus(
            *(member, "default", 100, "training", 0, 0.0),
            quarantine_reason="excessive_outflow" if member == quarantined_index else None,
        )
        for member in range(WORKER_COUNT)
    ]
    status = SimpleNamespace(
        index=index, audit=AuditVerdict(verdict, 1, 0, 0.0), members=members, findings=(), term=None
    )
    return SimpleNamespace(status=status)


@pytest.mark.parametrize(
    ("accuser_indexes", "expected"),
    [((), "failed"), ((1, 2), "failed"), ((1, 2, 3), "passed")],
)
def test_failed_verdict_counts_unless_a_majority_has_quarantined_its_worker(
    monkeypatch, tmp_path, accuser_indexes, expected
):
    answers = [
        create_answer(index, "passed" if index else "failed", 0 if index in accuser_indexes else -1)
        for index in range(WORKER_COUNT)
    ]
    cluster = SimpleNamespace(
        run=None,
        kit=KIT,
        membership=SimpleNamespace(members=range(WORKER_COUNT)),
        query_members=lambda: SimpleNamespace(answers=answers),
    )
    monkeypatch.setattr(audit, "open_cluster", lambda _: cluster)
    assert audit.audit_job(tmp_path, wait_seconds=0).verdict == expected


@pytest.fixture(scope="module")
def statuses():
    """The statuses of 20 workers in training, before and after a ledger error at one of them."""
    cluster = Cluster(
        create_scenario(settings=create_settings(400), topology=create_topology([20]))
    )
    cluster.run_until(0.25)
    before = cluster.get_statuses()
    cluster.workers[7].core._context.state.ledger.balance[0] += 1 << 20
    cluster.run_until(0.4)
    return SimpleNamespace(healthy=before, broken=cluster.get_statuses())


def audit_statuses(monkeypatch, statuses, sample_size=5):
    """Worker 0 is in the sample that the audit asks first."""
    answers = [SimpleNamespace(status=status) for status in statuses.values()]
    cluster = SimpleNamespace(
        run=None,
        kit=KIT,
        membership=SimpleNamespace(members=range(20)),
        get_addresses=dict,
        query_members=lambda: SimpleNamespace(answers=answers[:sample_size]),
    )
    monkeypatch.setattr(audit, "open_cluster", lambda _: cluster)
    monkeypatch.setattr(audit, "query_all_workers", lambda *_: SimpleNamespace(answers=answers))
    return audit.audit_job(None, wait_seconds=0)


def set_verdict(statuses, indexes, verdict, findings=()):
    claim = AuditVerdict(verdict, 10**6, 0, 1.0)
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


@pytest.mark.parametrize(("worker", "expected"), [(0, "failed"), (1, "passed")])
def test_finding_counts_only_against_its_author(monkeypatch, statuses, worker, expected):
    finding = Finding(worker, "early_push", "it sent a push")
    report = audit_statuses(monkeypatch, set_verdict(statuses.healthy, [0], "failed", (finding,)))
    assert (report.verdict, finding in report.findings) == (expected, worker == 0)
