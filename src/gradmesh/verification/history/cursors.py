"""The steps that lead to the result read each worker's minibatches in order, and skip none.

A total starts at its worker's cursor, or repeats minibatches that end there.
A worker may have computed those again, but only before it had the model that they led to.
A restore returns the cursors to those of its checkpoint.
"""

from itertools import pairwise
from typing import NamedTuple

from gradmesh.verification.history.events import EntrySummary, Votes
from gradmesh.verification.history.evidence import Evidence
from gradmesh.verification.history.report import HistoryReport


class _AppliedTotal(NamedTuple):
    """`model_number` is that of the step's model. With overlap, no total has it."""

    cursor: int
    model_number: int


def check_cursors(lineage: list[EntrySummary], evidence: Evidence, report: HistoryReport) -> None:
    """Each entry's child states whether it was a step, a restore, or neither."""
    latest_totals: dict[int, _AppliedTotal] = {}
    totals_by_entry: dict[int, dict[int, _AppliedTotal]] = {}
    model_number = 0
    for entry, child in pairwise(lineage):
        round_sum, plan = entry.header.round_sum, child.header.plan
        round_input = evidence.round_inputs.get(round_sum.input_digest) if round_sum else None
        if plan.restored_index is not None:
            report.counts["restores"] += 1
            latest_totals = totals_by_entry.get(plan.restored_index, {})
        elif round_input and plan.round > entry.header.plan.round:
            votes = tuple(item for item in round_input.votes if item[0] not in evidence.attackers)
            # The lineage can begin after the job did.
            numbers = (vote.total.model_number for _, vote in votes if vote.total)
            model_number = max([model_number, *numbers])
            latest_totals = _apply_totals(entry, votes, model_number, latest_totals, report)
        has_moved = plan.position != entry.header.plan.position
        model_number += has_moved or plan.restored_index is not None
        totals_by_entry[entry.id[1]] = latest_totals


def _apply_totals(
    entry: EntrySummary,
    votes: Votes,
    model_number: int,
    latest_totals: dict[int, _AppliedTotal],
    report: HistoryReport,
) -> dict[int, _AppliedTotal]:
    totals = {index: vote.total for index, vote in votes if vote.total and vote.total.weight}
    applied = {}
    for index, total in totals.items():
        cursor, max_repeated_number = latest_totals.get(index, _AppliedTotal(0, -1))
        if total.next_step_index == cursor and total.model_number <= max_repeated_number:
            report.counts["repeated totals"] += 1
            continue
        applied[index] = _AppliedTotal(total.next_step_index, model_number)
        report.counts["applied totals"] += 1
        if total.step_index != cursor:
            message = (
                f"entry {entry.id[:2]} applies minibatches {total.step_index} to "
                f"{total.next_step_index} of worker {index} at cursor {cursor}"
            )
            report.add_finding("data_position", message)
    return latest_totals | applied
