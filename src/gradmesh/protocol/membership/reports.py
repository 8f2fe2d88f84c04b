"""What a worker has synced, for a leader that cannot get its entry.

A term's first version must continue from every round that an earlier quorum has published. A
removed worker has no entry, and a member's entry waits for its gradient. Both sign a report
instead, which every link carries until the term has a version.
"""

from collections.abc import Iterable

from msgspec import Struct

from gradmesh.protocol.exchange.versions import VersionId
from gradmesh.protocol.membership.members import WorkerIndex
from gradmesh.protocol.settings import Count, Unsigned
from gradmesh.protocol.signatures import Signature, Signer, has_valid_signature


class StateReport(Struct, frozen=True, array_like=True):
    """Worker `index` votes in no term before `term`. The fields are those of an `Entry`."""

    index: WorkerIndex
    term: Count
    version: VersionId
    nonce: Unsigned
    signature: Signature = b""


def merge_reports(
    held: tuple[StateReport, ...], received: Iterable[StateReport], term: int, signer: Signer
) -> tuple[StateReport, ...]:
    """Keep each worker's first report of `term`. Raise ValueError for an invalid signature."""
    reports = {report.index: report for report in held}
    for report in received:
        if report.term == term and report.index not in reports:
            if not has_valid_signature(signer, report.index, report):
                raise ValueError(f"the report of worker {report.index} has no valid signature")
            reports[report.index] = report
    return tuple(reports.values())
