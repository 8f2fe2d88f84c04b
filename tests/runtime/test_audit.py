"""How `gradmesh audit` combines the workers' online verdicts."""

from types import SimpleNamespace

import pytest

from gradmesh.protocol.status import AuditVerdict, MemberStatus
from gradmesh.runtime import audit

WORKER_COUNT = 5


def create_answer(index, verdict, quarantined_index):
    members = [
        MemberStatus(
            *(member, "default", 100, "training", 0, 0.0),
            quarantine_reason="excessive_outflow" if member == quarantined_index else None,
        )
        for member in range(WORKER_COUNT)
    ]
    status = SimpleNamespace(
        index=index, audit=AuditVerdict(verdict, 1, 0, 0.0), members=members, findings=()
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
        membership=SimpleNamespace(members=range(WORKER_COUNT)),
        query_members=lambda: SimpleNamespace(answers=answers),
    )
    monkeypatch.setattr(audit, "open_cluster", lambda _: cluster)
    assert audit.audit_job(tmp_path, wait_seconds=0).verdict == expected
