"""A term has one leader, the job has one result, and that descends from every committed entry."""

from bisect import bisect_right
from itertools import combinations

from gradmesh.verification.history.cursors import check_cursors
from gradmesh.verification.history.evidence import Evidence
from gradmesh.verification.history.formats import EntryId, decode_indexes
from gradmesh.verification.history.report import HistoryReport


def check_entries(evidence: Evidence, damaged_disks: frozenset[int], report: HistoryReport) -> None:
    report.counts["entries"] = len(evidence.entries)
    report.counts["terms"] = len({term for term, _, _ in evidence.entries})
    first_ids: dict[tuple[int, int], EntryId] = {}
    leaders: dict[int, int | None] = {}
    for entry_id, entry in evidence.entries.items():
        header, author, name = entry.header, evidence.authors.get(entry_id), entry_id[:2]
        if author is None or leaders.setdefault(header.term, author) != author:
            message = f"entry {name} was not created by the one leader of its term"
            report.add_finding("entry_identity", message)
        if first_ids.setdefault(name, entry_id) != entry_id:
            # Only the leader's disk shows a term's first entry until a quorum has synced it.
            is_exempt = author in damaged_disks and (
                not header.commits_parent or _is_unsafe_fork(first_ids[name], entry_id, evidence)
            )
            message = f"worker {author} created two entries {name}"
            report.add_finding("entry_identity", message, is_exempt=is_exempt)
        voters = evidence.voters[header.term, header.parent] | evidence.attackers | {author}
        if author not in evidence.attackers and (others := decode_indexes(header.voters) - voters):
            message = f"entry {name} counts workers {sorted(others)}, which sent no vote for it"
            report.add_finding("authenticity", message)


def check_published_rounds(evidence: Evidence, report: HistoryReport) -> None:
    """A synced entry proves the round before it, and its own once a child has committed it."""
    rounds = {entry.id: entry.header.plan.round for entry in evidence.entries.values()}
    rounds |= {entry.header.parent: entry.header.plan.round for entry in evidence.entries.values()}
    for (index, head), round_number in evidence.published_rounds.items():
        if round_number > (synced := rounds.get(head, 0)):
            message = f"worker {index} published round {round_number}, but synced round {synced}"
            report.add_finding("round_durability", message)


def check_result(
    evidence: Evidence, report: HistoryReport, extension_term: int, *, expect_final: bool
) -> None:
    """In an unfinished job, the newest entry stands in for the final one."""
    report.counts["finished workers"] = len(set().union(*evidence.finals.values()))
    if expect_final and not evidence.finals:
        report.add_finding("final_agreement", "no worker has synced a final model")
    for first, second in combinations(evidence.finals, 2):
        if (first[0] < extension_term) != (second[0] < extension_term):
            continue
        if evidence.entries[first].header.result != evidence.entries[second].header.result:
            groups = " and ".join(str(sorted(evidence.finals[item])) for item in (first, second))
            message = f"workers {groups} have different final models"
            is_exempt = _is_unsafe_fork(first, second, evidence)
            report.add_finding("final_agreement", message, is_exempt=is_exempt)
    if last_id := max(evidence.finals or evidence.entries, default=None):
        lineage = evidence.list_lineage(last_id)
        if lineage[0][0]:
            report.add_finding("lineage", f"no worker has logged entry {lineage[0][:2]}")
        check_cursors([evidence.entries[entry_id] for entry_id in lineage[1:]], evidence, report)
        headers = (entry.header for entry in evidence.entries.values())
        committed = {header.parent for header in headers if header.commits_parent}
        if lost := sorted(other for other in committed - set(lineage) if other < last_id):
            message = f"{last_id[:2]} lacks the committed entries {lost[0][:2]} to {lost[-1][:2]}"
            is_exempt = all(_is_unsafe_fork(other, last_id, evidence) for other in lost)
            report.add_finding("lost_entries", message, is_exempt=is_exempt)


def _is_unsafe_fork(first: EntryId, second: EntryId, evidence: Evidence) -> bool:
    """Return whether an entry that only one of the two descends from is unsafe.

    Once a chain has passed the other entry, its later entries cannot be the cause.
    """
    if not evidence.unsafe_entries:
        return False
    chains = [set(evidence.list_lineage(entry_id)) for entry_id in sorted((first, second))]
    older, newer = chains[0] - chains[1], sorted(chains[1] - chains[0])
    # Several processes of a leader can sign in one term, so the whole term counts.
    passed_count = bisect_right(newer, min(first, second)[0], key=lambda entry_id: entry_id[0])
    return not evidence.unsafe_entries.isdisjoint([*older, *newer[: passed_count + 1]])
