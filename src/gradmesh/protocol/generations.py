"""When to start a new generation.

A reset under-weights slow and distant workers until the tracker has mixed again, so it needs a
cause. Only a worker that exchanged mass with the lost or absent worker in the current generation
sees one. All that do choose the same number, so simultaneous resets are one reset.
"""

from collections.abc import Iterator

from gradmesh.protocol.clock import Absence
from gradmesh.protocol.messages import Generation
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.state import WorkerState
from gradmesh.protocol.tags import INCARNATION_NONCE_BITS

_MAX_BACKOFF_EXPONENT = 5
_MIN_SUSPENSION_BACKOFF = 4
# Resets older than this many absence periods no longer count toward a worker's back-off.
_BACKOFF_MEMORY_PERIODS = 100
# A frozen gradient is tolerated for at most this part of the job while its worker may restart.
_MAX_RESTART_FRACTION = 0.2


def propose_generations(
    settings: ProtocolSettings,
    state: WorkerState,
    absences: dict[int, Absence],
    joined_position: int,
) -> Iterator[Generation]:
    """Yield the next generation once for each cause for which a reset is due.

    Args:
        absences: By worker index.
        joined_position: The position at which this process last joined the job.
    """
    ledger, position = state.ledger, state.progress.position
    config, accounts = settings.generations, ledger.accounts
    current, is_training = ledger.generation, _is_training(settings, state)

    def has_backoff_expired(worker: int | None) -> bool:
        if worker != ledger.index:
            return is_reset_allowed(settings, state, worker)
        exponent = min(_count_lost_disks(state), _MAX_BACKOFF_EXPONENT)
        return abs(position - joined_position) >= config.reset_interval_rounds << exponent

    for incident in accounts.incidents:
        is_current = incident.generation >= current.number
        if is_current and (not is_training or has_backoff_expired(incident.worker)):
            yield Generation(current.number + 1, incident.cause, incident.worker)
    if not is_training:
        return
    for worker, absence in absences.items():
        links = (accounts.outbound.get(worker), accounts.inbound.get(worker))
        has_exchanged = any(link and link.generation == current.number for link in links)
        if (
            has_exchanged
            and not _may_be_restarting(settings, absence)
            and absence.rounds > config.absence_rounds * _compute_backoff(settings, state, worker)
            and is_reset_allowed(settings, state, worker)
        ):
            yield Generation(current.number + 1, "absent", worker)


def is_reset_allowed(
    settings: ProtocolSettings, state: WorkerState, worker: int | None, *, is_proposer: bool = False
) -> bool:
    """Return whether the generation is old enough for a reset that `worker` causes or proposes."""
    current, start_position = state.ledger.accounts.history[-1]
    # The position can fall when a partition heals.
    age_rounds = abs(state.progress.position - start_position)
    backoff = _compute_backoff(settings, state, worker, is_proposer=is_proposer)
    return current.number == 0 or age_rounds >= settings.generations.reset_interval_rounds * backoff


def count_recent_resets(settings: ProtocolSettings, state: WorkerState) -> int:
    """Count by generation number, which includes the resets that this worker missed."""
    horizon, history = _compute_memory_horizon(settings, state), state.ledger.accounts.history
    forgotten = max((g.number for g, start in history if start <= horizon), default=0)
    return state.ledger.generation.number - forgotten


def is_long_absence(settings: ProtocolSettings, missed_rounds: int) -> bool:
    """Return whether a worker's weight suffers from `missed_rounds`, also in a short job."""
    limit = min(settings.generations.absence_rounds, _MAX_RESTART_FRACTION * settings.rounds)
    return missed_rounds > limit


def is_repeated_cause(settings: ProtocolSettings, state: WorkerState, worker: int | None) -> bool:
    """Return whether `worker` has caused more than two recent resets."""
    own_backoff = 1 << _count_lost_disks(state) if worker == state.ledger.index else 1
    return max(own_backoff, _compute_backoff(settings, state, worker)) > _MIN_SUSPENSION_BACKOFF


def find_suspended_workers(settings: ProtocolSettings, state: WorkerState) -> set[int]:
    """Return the workers that lose their disks so often that a further reset would have to wait.

    Nobody exchanges mass with them meanwhile, so no loss goes unrepaired for a whole back-off.
    """
    position, suspended = state.progress.position, set()
    history = state.ledger.accounts.history if _is_training(settings, state) else []
    for worker, start in {
        g.worker: start for g, start in history if g.cause == "lost_disk"
    }.items():
        backoff = _compute_backoff(settings, state, worker)
        is_waiting = abs(position - start) < settings.generations.reset_interval_rounds * backoff
        if worker is not None and is_waiting and backoff >= _MIN_SUSPENSION_BACKOFF:
            suspended.add(worker)
    return suspended


def _count_lost_disks(state: WorkerState) -> int:
    """The history of this worker's resets was on its lost disk, but its incarnation counts them."""
    return (state.incarnation >> INCARNATION_NONCE_BITS) - 1


def _is_training(settings: ProtocolSettings, state: WorkerState) -> bool:
    return state.progress.position < settings.rounds + state.progress.extension_rounds


def _may_be_restarting(settings: ProtocolSettings, absence: Absence) -> bool:
    """A restart takes seconds, however many rounds that is."""
    return (
        absence.seconds < settings.network.start_timeout_seconds
        and absence.rounds < _MAX_RESTART_FRACTION * settings.rounds
    )


def _compute_memory_horizon(settings: ProtocolSettings, state: WorkerState) -> int:
    return state.progress.position - _BACKOFF_MEMORY_PERIODS * settings.generations.absence_rounds


def _compute_backoff(
    settings: ProtocolSettings, state: WorkerState, worker: int | None, *, is_proposer: bool = False
) -> int:
    if worker is None:
        # A remainder with no responsible worker changes the objective until the next reset.
        return 1
    horizon = _compute_memory_horizon(settings, state)
    reset_count = sum(
        (generation.worker == worker or (is_proposer and generation.proposer == worker))
        and start > horizon
        for generation, start in state.ledger.accounts.history[1:]
    )
    return 1 << min(reset_count, _MAX_BACKOFF_EXPONENT)
