"""What the audit reports about a disk that lost synced commits."""

import pytest

from gradmesh.cli.output import print_audit
from gradmesh.client.audit import convert_verdict
from gradmesh.client.cluster import Cluster
from gradmesh.protocol import AuditVerdict, Finding
from gradmesh.simulation.faults import DiskCorruption, DiskLoss, DiskRollback, PowerLoss


def get_findings(report):
    return [(finding.worker, finding.kind) for finding in report.findings]


@pytest.mark.parametrize(
    "fault",
    [
        DiskRollback(workers=(2,), backup=0.2, start=0.3),
        DiskLoss(workers=(2,), start=0.3),
        DiskCorruption(workers=(2,), start=0.3),
    ],
    ids=["backup", "empty", "corrupt"],
)
def test_damaged_disk_is_reported_and_the_audit_passes(fault):
    report = run_cluster(fault).audit()
    assert report.passed
    assert get_findings(report) == [(2, "lost_commits")]
    is_empty = "restarted with 0 commits" in report.findings[0].message
    assert is_empty != isinstance(fault, DiskRollback)


def test_power_loss_names_only_the_disk_that_ignores_syncs(monkeypatch, capsys):
    cluster = Cluster(create_scenario(PowerLoss(workers=(1, 2, 3), start=0.3, end=0.3)))
    cluster.run_until(0.25)
    with monkeypatch.context() as patch:
        patch.setattr(cluster.workers[2].disk, "sync", lambda _: None)
        cluster.run_until(0.3)
    cluster.run()
    report = cluster.audit()
    assert get_findings(report) == [(2, "lost_commits")]
    assert cluster.get_statuses()[2].findings == report.findings
    print_audit(report)
    output = capsys.readouterr().out
    assert "worker 2 lost synced commits" in output
    assert "fsync" in output


def test_online_report_names_the_worker_that_published_early():
    findings = (Finding(1, "lost_commits", "old log"), Finding(3, "early_round", "round 7"))
    report = convert_verdict(AuditVerdict("failed"), set(), findings)
    assert (report.violations, report.findings) == (("worker 3: round 7",), findings)
