"""When to start a new generation.

A reset under-weights slow and distant workers until the tracker has mixed again, so it needs a
cause. Only a worker that exchanged mass with the lost or absent worker in the current generation
sees one. All that do choose the same number, so simultaneous resets are one reset.
"""

from gradmesh.protocol.context import INCARNATION_NONCE_BITS
from gradmesh.protocol.messages import Generation
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.state import WorkerState

_MAX_BACKOFF_EXPONENT = 5
# Resets older than this many absence periods no longer count toward a worker's back-off.
_BACKOFF_MEMORY_PERIODS = 100


def propose_generation(
    settings: ProtocolSettings, state: WorkerState, absences: dict[int, int], joined_position: int
) -> Generation | None:
    """Return the next generation if a reset is due.

    Args:
        absences: The missed rounds of each absent worker.
        joined_position: The position at which this process last joined the job.
    """
    ledger, position = state.ledger, state.progress.position
    config, accounts = settings.generations, ledger.accounts
    current, start_position = accounts.history[-1]
    # The position can fall when a partition heals.
    age_rounds = abs(position - start_position)
    is_training = position < settings.rounds

    def compute_backoff(worker: int | None) -> int:
        oldest_position = position - _BACKOFF_MEMORY_PERIODS * config.absence_rounds
        reset_count = sum(
            generation.worker == worker and start > oldest_position
            for generation, start in accounts.history[1:]
        )
        return 1 << min(reset_count, _MAX_BACKOFF_EXPONENT)

    def is_reset_allowed(backoff: int) -> bool:
        return current.number == 0 or age_rounds >= config.reset_interval_rounds * backoff

    def has_backoff_expired(worker: int | None) -> bool:
        if worker != ledger.index:
            return is_reset_allowed(compute_backoff(worker))
        # The history of this worker's resets was on its lost disk, but its incarnation counts them.
        exponent = min((state.incarnation >> INCARNATION_NONCE_BITS) - 1, _MAX_BACKOFF_EXPONENT)
        return abs(position - joined_position) >= config.reset_interval_rounds << exponent

    for incident in accounts.incidents:
        is_current = incident.generation >= current.number
        if is_current and (not is_training or has_backoff_expired(incident.worker)):
            return Generation(current.number + 1, incident.cause, incident.worker)
    if not (is_training and is_reset_allowed(1)):
        return None
    for worker, missed_rounds in absences.items():
        links = (accounts.outbound.get(worker), accounts.inbound.get(worker))
        has_exchanged = any(link and link.generation == current.number for link in links)
        if has_exchanged and missed_rounds > config.absence_rounds * compute_backoff(worker):
            return Generation(current.number + 1, "absent", worker)
    return None
