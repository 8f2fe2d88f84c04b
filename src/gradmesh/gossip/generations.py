"""The causes of a new generation. `ResetBudget` decides when it starts.

A reset under-weights slow and distant workers until the tracker has mixed again, so it needs a
cause. Only a worker that exchanged mass with the lost or absent worker in the current generation
sees one. All that do choose the same number, so simultaneous resets are one reset.
"""

from collections.abc import Iterator

from gradmesh.gossip.clock import Absence
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.messages import Generation
from gradmesh.protocol import ProtocolSettings

# In a short job, an absence is long after this part of it.
_MAX_ABSENCE_FRACTION = 0.2


def propose_generations(
    context: WorkerContext, absences: dict[int, Absence]
) -> Iterator[Generation]:
    """Yield the next generation once for each cause. `absences` is by worker index."""
    accounts, number = context.state.ledger.accounts, context.state.ledger.generation.number
    for incident in accounts.incidents:
        if incident.generation >= number:
            yield Generation(number + 1, incident.cause, incident.worker, context.index)
    if context.state.progress.position >= context.end_position:
        return
    for worker, absence in absences.items():
        links = (accounts.outbound.get(worker), accounts.inbound.get(worker))
        has_exchanged = any(link and link.generation == number for link in links)
        is_due = absence.rounds > context.settings.generations.absence_rounds
        if has_exchanged and is_due and not _may_be_restarting(context.settings, absence):
            yield Generation(number + 1, "absent", worker, context.index)


def is_long_absence(settings: ProtocolSettings, missed_rounds: int) -> bool:
    """Return whether a worker's weight suffers from `missed_rounds`, also in a short job."""
    return missed_rounds > compute_long_absence_rounds(settings)


def compute_long_absence_rounds(settings: ProtocolSettings) -> float:
    return min(settings.generations.absence_rounds, _MAX_ABSENCE_FRACTION * settings.rounds)


def is_large_part_of_job(settings: ProtocolSettings, round_count: int) -> bool:
    return round_count > _MAX_ABSENCE_FRACTION * settings.rounds


def _may_be_restarting(settings: ProtocolSettings, absence: Absence) -> bool:
    """A restart takes seconds, however many rounds that is."""
    is_recent = absence.seconds < settings.network.start_timeout_seconds
    return is_recent and not is_large_part_of_job(settings, absence.rounds)
