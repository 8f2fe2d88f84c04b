"""The model's quality while the job runs, and the present state of each worker's shard.

Workers gossip one small signed report each, outside the log. No decision of a worker depends on
them. journal/live-quality.md compares the alternatives.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Annotated

from msgspec import Meta, Struct

from gradmesh.protocol import Envelope, MemberStatus, Signer, decode_statement, verify_envelopes

# The limits only keep sums finite, because a mean can exceed its range by rounding.
_Count = Annotated[int, Meta(ge=0, le=2**48)]
_Value = Annotated[float, Meta(ge=0, le=1000)]

# A larger job reports less often, so a link carries at most about 30 kB a second.
_REPORTS_PER_SECOND = 100
# No honest report is this far ahead of any worker's round.
_MAX_ROUND_LEAD = 2**40


class Quality(Struct, frozen=True, array_like=True):
    """Those of the `Metrics` that `gradmesh status` shows, on validation rows."""

    row_count: Annotated[int, Meta(ge=1, le=2**48)]
    log_loss: _Value
    roc_auc: _Value | None
    recall_at_1_percent: _Value | None
    calibration_error: _Value
    predicted_rate: _Value
    positive_rate: _Value


class SiteQuality(Quality, frozen=True, array_like=False):
    site: str
    worker_count: int

    def get_quality(self) -> Quality:
        return Quality(*(getattr(self, name) for name in Quality.__struct_fields__))


class FileSample(Struct, frozen=True, array_like=True):
    """The `ShardFingerprint` of a shard's files, and the amendments at their last change."""

    membership_version: _Count
    digests: Annotated[
        tuple[tuple[_Count, Annotated[str, Meta(pattern="^[0-9a-f]{16}$")]], ...],
        Meta(max_length=4),
    ]


class WorkerReport(Struct, frozen=True, array_like=True):
    """A report with a higher `round` replaces this one.

    Attributes:
        round: That in which its values last changed, or one above that of the previous report.
        newest_row_time: In seconds since 1970. None without `data.time_column`.
        row_count: The rows of its shard, within the window.
        window: The `DataConfig.window_ages` with which it has counted them.
    """

    index: _Count
    round: _Count
    newest_row_time: Annotated[float, Meta(ge=-1e13, le=1e13)] | None = None
    quality: Quality | None = None
    row_count: _Count | None = None
    files: FileSample | None = None
    window: tuple[float, float | None] = (0.0, None)


class QualityBoard:
    """The latest report of each member, and its signed form, by index."""

    def __init__(self) -> None:
        self.reports: dict[int, WorkerReport] = {}
        self.envelopes: dict[int, Envelope] = {}

    def list_reports(self) -> tuple[WorkerReport, ...]:
        return tuple(self.reports.values())

    def merge_reports(
        self, envelopes: Iterable[Envelope], signer: Signer, job_round: float = math.inf
    ) -> None:
        """Raise ValueError, and accept none, if a new report is malformed or forged.

        The highest accepted round rises with `job_round`, so a later report can replace any.
        """
        candidates = [
            (decode_statement(item.content, WorkerReport), item)
            for item in envelopes
            if item != self.envelopes.get(item.index)
        ]
        if any(report.index != item.index for report, item in candidates):
            raise ValueError("a worker has signed a report with another worker's index")
        max_round = job_round + _MAX_ROUND_LEAD
        candidates = [x for x in candidates if x[0].round <= max_round and self._is_newer(*x)]
        verify_envelopes(signer, [item for _, item in candidates], WorkerReport)
        for report, item in candidates:
            if self._is_newer(report, item):
                self.reports[report.index], self.envelopes[report.index] = report, item

    def remove_report(self, index: int) -> None:
        del self.reports[index], self.envelopes[index]

    def _is_newer(self, report: WorkerReport, envelope: Envelope) -> bool:
        """The content orders two reports of one round, which a restart can give."""
        if (held := self.reports.get(report.index)) is None:
            return True
        return (report.round, envelope.content) > (held.round, self.envelopes[held.index].content)


def compute_report_interval(member_count: int) -> float:
    """Return the least time between two reports of a worker, in seconds."""
    return max(member_count / _REPORTS_PER_SECOND, 1.0)


def summarize_sites(
    reports: Iterable[WorkerReport], members: Sequence[MemberStatus]
) -> list[SiteQuality]:
    """Combine the reports of the reachable members, in the order of the sites' names."""
    sites = {member.index: member.site for member in members if member.state != "unreachable"}
    groups = defaultdict(list)
    for report in reports:
        if report.quality and report.index in sites:
            groups[sites[report.index]].append(report.quality)
    return [_combine_qualities(site, items) for site, items in sorted(groups.items())]


def compute_row_ages(reports: Iterable[WorkerReport], now: float) -> dict[int, float]:
    """Return the seconds from each worker's newest row to `now`."""
    return {r.index: now - r.newest_row_time for r in reports if r.newest_row_time is not None}


def _combine_qualities(site: str, items: Sequence[Quality]) -> SiteQuality:
    """Each worker ranks its own rows, so a ranking metric is a mean over all positives."""

    def compute_mean(name: str) -> float:
        return math.fsum(getattr(item, name) * item.row_count for item in items) / row_count

    def compute_ranking_mean(name: str) -> float | None:
        ranked = [item for item in items if getattr(item, name) is not None]
        weights = [item.row_count * item.positive_rate for item in ranked]
        terms = (getattr(item, name) * w for item, w in zip(ranked, weights, strict=True))
        return math.fsum(terms) / math.fsum(weights) if any(weights) else None

    row_count = sum(item.row_count for item in items)
    return SiteQuality(
        row_count=min(row_count, 2**48),
        log_loss=compute_mean("log_loss"),
        roc_auc=compute_ranking_mean("roc_auc"),
        recall_at_1_percent=compute_ranking_mean("recall_at_1_percent"),
        calibration_error=compute_mean("calibration_error"),
        predicted_rate=compute_mean("predicted_rate"),
        positive_rate=compute_mean("positive_rate"),
        site=site,
        worker_count=len(items),
    )
