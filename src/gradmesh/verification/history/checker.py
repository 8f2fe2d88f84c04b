"""Checks a whole history."""

from collections.abc import Iterable
from pathlib import Path

import msgspec

from gradmesh.verification.history.conservation import check_conservation
from gradmesh.verification.history.entries import (
    check_entries,
    check_published_rounds,
    check_result,
)
from gradmesh.verification.history.events import Event
from gradmesh.verification.history.evidence import Evidence
from gradmesh.verification.history.files import read_histories
from gradmesh.verification.history.formats import EntryId
from gradmesh.verification.history.recorder import History
from gradmesh.verification.history.report import HistoryReport
from gradmesh.verification.history.worker import WorkerChecker

_decode_event = msgspec.msgpack.Decoder(Event).decode


def check_history(
    history: History | Iterable[Path | str],
    *,
    damaged_disks: Iterable[int] = (),
    attackers: Iterable[int] = (),
    unsafe_entries: Iterable[EntryId] = (),
    expect_final: bool = False,
    extension_term: int = 0,
) -> HistoryReport:
    """Check every start of every worker, from empty disks on.

    Args:
        history: A simulation's history, or the directories of `FileRecorder`s. If a worker moved
            to another machine, its earlier directory must come first.
        damaged_disks: The workers whose disk the test erased, corrupted or rolled back.
        attackers: The workers that may lie. What they sent counts only as the input of others.
        unsafe_entries: Those that were signed without an intact disk from every quorum. Only a
            fork at one of them may discard committed entries, or end the job a second time. Only
            after one may a worker with a damaged disk publish a lower round than before.
        expect_final: Whether the job ran to its end.
        extension_term: The first term after an extension of the finished job, which has another
            result from then on.
    """
    events = (
        history.events if isinstance(history, History) else read_histories(history, _decode_event)
    )
    evidence, report, damaged = (
        Evidence(frozenset(attackers), frozenset(unsafe_entries)),
        HistoryReport(),
        frozenset(damaged_disks),
    )
    report.counts["workers"] = len(events)
    for index in sorted(events):
        checker = WorkerChecker(index, evidence, report, is_damaged=index in damaged)
        checker.check_events(events[index])
    check_conservation(evidence, report)
    check_entries(evidence, damaged, report)
    check_published_rounds(evidence, report)
    check_result(evidence, report, extension_term, expect_final=expect_final)
    return report
