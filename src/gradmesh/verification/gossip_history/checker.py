"""Checks a whole history."""

from collections.abc import Callable, Collection, Iterable
from pathlib import Path

from gradmesh.verification.gossip_history.conservation import check_conservation
from gradmesh.verification.gossip_history.files import read_histories
from gradmesh.verification.gossip_history.links import check_link
from gradmesh.verification.gossip_history.recorder import History
from gradmesh.verification.gossip_history.replay import Evidence
from gradmesh.verification.gossip_history.report import HistoryReport
from gradmesh.verification.gossip_history.worker import WorkerChecker


def check_history(
    history: History | Iterable[Path | str],
    *,
    damaged_disks: Iterable[int] = (),
    liars: Collection[int] = (),
    expect_delivery: bool = False,
    can_dial: Callable[[int, int], bool] | None = None,
) -> HistoryReport:
    """Check every start of every worker, from empty disks on.

    Args:
        history: A simulation's history, or the directories of `FileRecorder`s. If a worker moved
            to another machine, its earlier directory must come first.
        damaged_disks: The workers whose disk the test erased, corrupted or rolled back.
        liars: The workers that ran changed code. Their logs count, but their own order of events
            is not checked, and they may claim to have lost their disks.
        expect_delivery: Whether the job ran to its end with all members in contact. Then every
            push must be settled, and a reset must have repaired every loss.
        can_dial: Called with a dialer and a target. It must allow every link that was used.
    """
    events = history.events if isinstance(history, History) else read_histories(history)
    evidence = Evidence(frozenset((*damaged_disks, *liars)))
    report, ledgers, used_links = evidence.report, {}, set()
    unconfirmed_indexes = []
    unchecked_indexes = set(events)
    for index in sorted(events):
        evidence.report = HistoryReport() if index in liars else report
        checker = WorkerChecker(index, evidence)
        checker.check_events(events[index])
        evidence.report = report
        ledgers[index] = checker.ledger
        used_links |= checker.used_links
        if checker.has_published_alone:
            unconfirmed_indexes.append(index)
        unchecked_indexes.remove(index)
        # Dropping each link once both its ends are known halves the peak memory.
        for key in [key for key in evidence.links if unchecked_indexes.isdisjoint(key[::2])]:
            check_link(key, evidence.links.pop(key), report)
    check_conservation(ledgers, evidence, expect_delivery=expect_delivery)
    report.counts["workers"] = len(ledgers)
    for index in unconfirmed_indexes:
        if ledgers.keys() - evidence.removed_workers - {index}:
            report.add_finding("recovery", f"worker {index} published before it heard from a peer")
    if can_dial:
        _check_dial_rules(used_links, can_dial, report)
    return report


def _check_dial_rules(
    used_links: set[tuple[int, int]], can_dial: Callable[[int, int], bool], report: HistoryReport
) -> None:
    report.counts["links"] = len(used_links)
    for dialer, target in sorted(used_links):
        if not can_dial(dialer, target):
            message = f"worker {dialer} used a link to worker {target}, which it may not dial"
            report.add_finding("dial_rules", message)
