"""Each identifier has one version, the job has one result, and that has used each row once."""

from bisect import bisect_right
from collections import defaultdict
from itertools import combinations

from gradmesh.verification.history.evidence import Evidence
from gradmesh.verification.history.formats import VersionId
from gradmesh.verification.history.report import HistoryReport

# By worker index: each possible data position, and the number of the version that advanced to it.
_DataPositions = dict[int, dict[int, int]]
_INITIAL_POSITION = {0: 0}


def check_versions(
    evidence: Evidence, damaged_disks: frozenset[int], report: HistoryReport
) -> None:
    report.counts["versions"] = len(evidence.versions)
    report.counts["terms"] = len({term for term, _, _ in evidence.versions})
    first_ids: dict[tuple[int, int], VersionId] = {}
    leaders: dict[int, int | None] = {}
    for version_id, forms in evidence.versions.items():
        (term, number, _), author = version_id, evidence.authors.get(version_id)
        headers = {form.header for form in forms}
        models = {form.model_digest for form in forms} - {None}
        steps = {form.step_digest for form in forms} - {None}
        if max(len(headers), len(models), len(steps)) > 1:
            report.add_finding("version_identity", f"version {version_id} has several contents")
        if author is None or leaders.setdefault(term, author) != author:
            message = f"version {version_id} was not created by the one leader of its term"
            report.add_finding("version_identity", message)
        if first_ids.setdefault((term, number), version_id) != version_id:
            message = f"worker {author} signed two versions {number} in term {term}"
            # Only the leader's disk shows a term's first version until a quorum has synced it.
            is_first = all(header.parent[0] < term for header in headers)
            is_exempt = author in damaged_disks and (
                is_first or _is_unsafe_fork(first_ids[term, number], version_id, evidence)
            )
            report.add_finding("version_identity", message, is_exempt=is_exempt)
        if steps and version_id not in evidence.root_inputs:
            report.add_finding("conservation", f"the step of {version_id} has no logged input")
        if indexes := evidence.unsynced_versions.get(version_id, set()) - evidence.attackers:
            message = f"workers {sorted(indexes)} acknowledged {version_id} before their sync"
            rule = "final_durability" if headers.pop().is_proposal else "version_durability"
            report.add_finding(rule, message)


def check_result(evidence: Evidence, report: HistoryReport, *, expect_final: bool) -> None:
    """In an unfinished job, the newest version stands in for the final one."""
    report.counts["finished workers"] = len(set().union(*evidence.finals.values()))
    if expect_final and not evidence.finals:
        report.add_finding("final_agreement", "no worker has synced a final model")
    if len({final.header.digest for final in evidence.finals}) > 1:
        groups = {final.header.id: sorted(indexes) for final, indexes in evidence.finals.items()}
        message = f"the workers have different final models: {groups}"
        is_exempt = all(
            _is_unsafe_fork(first.header.id, second.header.id, evidence)
            for first, second in combinations(evidence.finals, 2)
            if first.header.digest != second.header.digest
        )
        report.add_finding("final_agreement", message, is_exempt=is_exempt)
    version_ids = [final.header.id for final in evidence.finals] or list(evidence.versions)
    if version_ids:
        lineage = list_lineage(max(version_ids), evidence)
        _check_data_positions(lineage, evidence, report)
        # A quorum has acknowledged each version that has a child in its own term.
        headers = (form.header for forms in evidence.versions.values() for form in forms)
        committed = {header.parent for header in headers if header.parent[0] == header.term}
        if lost := sorted(other for other in committed - set(lineage) if other < lineage[-1]):
            message = f"{lineage[-1]} lacks the committed versions {lost[0]} to {lost[-1]}"
            is_exempt = all(_is_unsafe_fork(other, lineage[-1], evidence) for other in lost)
            report.add_finding("lost_versions", message, is_exempt=is_exempt)


def _is_unsafe_fork(first: VersionId, second: VersionId, evidence: Evidence) -> bool:
    """Return whether a version that only one of the two descends from is unsafe.

    Once a chain has passed the other version, its later versions cannot be the cause.
    """
    if not evidence.unsafe_versions:
        return False
    chains = [set(list_lineage(version_id, evidence)) for version_id in sorted((first, second))]
    older, newer = chains[0] - chains[1], sorted(chains[1] - chains[0])
    # Several lives of a leader can sign in one term, so the whole term counts.
    passed_count = bisect_right(newer, min(first, second)[0], key=lambda version_id: version_id[0])
    return not evidence.unsafe_versions.isdisjoint([*older, *newer[: passed_count + 1]])


def list_lineage(version_id: VersionId, evidence: Evidence) -> list[VersionId]:
    """Return the ancestors, oldest first, and `version_id`. The first is in no worker's history."""
    lineage = [version_id]
    while forms := evidence.versions.get(lineage[-1]):
        lineage.append(next(iter(forms)).header.parent)
    return lineage[::-1]


def _check_data_positions(
    lineage: list[VersionId], evidence: Evidence, report: HistoryReport
) -> None:
    """A total starts at its worker's data position, or repeats the rows that end there.

    A repeated total must have been computed at a version that had not applied those rows.
    A rollback returns the data positions to those of an ancestor at its schedule position.
    """
    if [number for _, number, _ in lineage] != list(range(len(lineage))):
        report.add_finding("lineage", f"the lineage from {lineage[0]} to {lineage[-1]} has gaps")
    forked_numbers = {number for _, number, _ in evidence.versions.keys() - set(lineage)}
    positions: _DataPositions = {}
    ancestors: dict[int, list[_DataPositions]] = defaultdict(list)
    repeated_rounds = 0
    for version_id in lineage[1:]:
        positions, root_input = dict(positions), evidence.root_inputs.get(version_id)
        for entry in root_input.entries if root_input else ():
            if (
                (total := entry.total) is None
                or not total.weight
                or entry.index in evidence.attackers
            ):
                continue
            candidates = positions.get(entry.index, _INITIAL_POSITION)
            is_forked = total.version_number in forked_numbers
            number = candidates.get(total.next_step_index)
            if total.step_index in candidates:
                report.counts["applied totals"] += 1
                positions[entry.index] = {total.next_step_index: version_id[1]}
            elif number is not None and (total.version_number < number or is_forked):
                report.counts["repeated totals"] += 1
            else:
                message = (
                    f"version {version_id} applies minibatches {total.step_index} to "
                    f"{total.next_step_index} of worker {entry.index} at data position "
                    f"{max(candidates)}"
                )
                report.add_finding("data_position", message)
        progress = next(iter(evidence.versions[version_id])).header.progress
        if progress.repeated_rounds > repeated_rounds and not progress.is_repeating:
            report.counts["rollbacks"] += 1
            positions = _merge_positions(ancestors[progress.position] if progress.position else [])
        repeated_rounds = progress.repeated_rounds
        ancestors[progress.position].append(positions)


def _merge_positions(ancestors: list[_DataPositions]) -> _DataPositions:
    """After a repeat, several ancestors have one schedule position. Each can be the savepoint."""
    merged: _DataPositions = {index: {} for positions in ancestors for index in positions}
    for index, candidates in merged.items():
        for positions in ancestors:
            candidates.update(positions.get(index, _INITIAL_POSITION))
    return merged
