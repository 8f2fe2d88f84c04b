"""Verifies the reports that workers have relayed to a command."""

from collections.abc import Sequence
from contextlib import suppress

from gradmesh.client.cluster import Cluster
from gradmesh.monitoring.quality import QualityBoard, WorkerReport
from gradmesh.worker.query_handler import Answer
from gradmesh.worker.signer import CertificateSigner


def collect_reports(cluster: Cluster, answers: Sequence[Answer]) -> tuple[WorkerReport, ...]:
    """Return the newest report that each worker has signed, from any of `answers`."""
    kit, board = cluster.kit, QualityBoard()
    signer = CertificateSigner(kit.manifest.job_id, kit.credentials, cluster.membership)
    for answer in answers:
        reports = (x for x in answer.signed_reports if x.index in cluster.membership.members)
        with suppress(ValueError):
            board.merge_reports(reports, signer)
    return board.list_reports()
