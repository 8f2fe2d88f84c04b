"""The steps that lead to the result read each worker's minibatches in order, and skip none.

A total starts at its worker's cursor, or is the total that has advanced the cursor there.
A restore returns the cursors to those of its checkpoint.
"""

from itertools import pairwise

from gradmesh.verification.history.events import EntrySummary, Votes
from gradmesh.verification.history.evidence import Evidence
from gradmesh.verification.history.formats import Total
from gradmesh.verification.history.report import HistoryReport


def check_cursors(lineage: list[EntrySummary], evidence: Evidence, report: HistoryReport) -> None:
    """Each entry's child states whether it was a step, a restore, or neither."""
    latest_totals: dict[int, Total] = {}
    totals_by_entry: dict[int, dict[int, Total]] = {}
    for entry, child in pairwise(lineage):
        round_sum, plan = entry.header.round_sum, child.header.plan
        round_input = evidence.round_inputs.get(round_sum.input_digest) if round_sum else None
        if plan.restored_index is not None:
            report.counts["restores"] += 1
            latest_totals = totals_by_entry.get(plan.restored_index, {})
        elif round_input and plan.round > entry.header.plan.round:
            votes = tuple(item for item in round_input.votes if item[0] not in evidence.attackers)
            latest_totals = _apply_totals(entry, votes, latest_totals, report)
        totals_by_entry[entry.id[1]] = latest_totals


def _apply_totals(
    entry: EntrySummary, votes: Votes, latest_totals: dict[int, Total], report: HistoryReport
) -> dict[int, Total]:
    totals = {index: vote.total for index, vote in votes if vote.total and vote.total.weight}
    for index, total in totals.items():
        latest = latest_totals.get(index)
        cursor = latest.next_step_index if latest else 0
        if total.step_index == cursor:
            report.counts["applied totals"] += 1
        elif total == latest:
            report.counts["repeated totals"] += 1
        else:
            message = (
                f"entry {entry.id[:2]} applies minibatches {total.step_index} to "
                f"{total.next_step_index} of worker {index} at cursor {cursor}"
            )
            report.add_finding("data_position", message)
    return latest_totals | totals
