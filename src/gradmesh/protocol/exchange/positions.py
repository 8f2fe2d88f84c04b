"""Where in the schedule a closed round continues."""

from typing import NamedTuple

from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.protocol.exchange import schedule
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.stopping import Validation, judge_version, needs_restart
from gradmesh.protocol.exchange.tally import RECOVERY_ROUNDS, count_recovery_rounds
from gradmesh.protocol.exchange.versions import Delta, Progress, Version
from gradmesh.protocol.learning import RestartableOptimizer, RootOptimizer
from gradmesh.protocol.membership.roster import list_indexes
from gradmesh.protocol.settings import ProtocolSettings


class RoundPlan(NamedTuple):
    """What a round does before its step. There is no step at the job's last position.

    Attributes:
        delta: The outcome of validation.
        progress: Has the position of the step.
        target: The model that the step must lead to, in place of the optimizer's choice.
    """

    delta: Delta
    progress: Progress
    target: FloatVector | None = None


def plan_round(
    settings: ProtocolSettings, optimizer: RootOptimizer, closed: ClosedRound
) -> RoundPlan:
    validation = judge_version(
        settings,
        closed.parent,
        closed.progress,
        closed.totals,
        closed.compute_weight_error,
        closed.row_count,
    )
    progress = _select_position(settings, optimizer, closed, validation)
    if progress.position == settings.rounds:
        return RoundPlan(validation.delta, progress)
    return RoundPlan(validation.delta, *_plan_restart(optimizer, closed.parent, progress))


def may_hand_over(settings: ProtocolSettings, progress: Progress) -> bool:
    """A handover can fail, and the model could not recover from the loss of the state in time."""
    return progress.position < settings.rounds - RECOVERY_ROUNDS


def _select_position(
    settings: ProtocolSettings,
    optimizer: RootOptimizer,
    closed: ClosedRound,
    validation: Validation,
) -> Progress:
    progress, rounds, header = closed.progress, settings.rounds, closed.parent.header
    if validation.delta.keeps_parent:
        progress = replace(progress, best_position=progress.position)
    progress = replace(progress, position=progress.position + validation.skipped_rounds)
    has_budget = schedule.compute_remaining_budget(settings, progress) > 0
    if validation.delta.restores_best or not has_budget:
        return progress
    start = progress.position
    if start < rounds and closed.term not in (header.term, header.next_term):
        start = min(start, max(0, rounds - RECOVERY_ROUNDS))
    if start >= (last_part_start := schedule.compute_last_part_start(settings)):
        tally, get_rate_factor = closed.parent.state.tally, optimizer.get_rate_factor
        error = closed.compute_weight_error(tally)
        start = schedule.find_repeat_position(settings, get_rate_factor, error, start)
        recovery_rounds = count_recovery_rounds(tally, list_indexes(closed.connected_mask))
        start = min(start, max(0, rounds - recovery_rounds))
    if start == rounds and progress.departure_position > last_part_start and closed.lacks_worker:
        # The model is between the optima with and without that worker.
        start = last_part_start
    progress = replace(progress, departure_position=min(progress.departure_position, start))
    repeated_rounds = progress.repeated_rounds + progress.position - start
    return replace(progress, position=start, repeated_rounds=repeated_rounds)


def _plan_restart(
    optimizer: RootOptimizer, parent: Version, progress: Progress
) -> tuple[Progress, FloatVector | None]:
    """Return position 0 and the initial model, if starting again is shorter than a repeat."""
    if not needs_restart(parent, progress) or not isinstance(optimizer, RestartableOptimizer):
        return progress, None
    repeated_rounds = progress.repeated_rounds + progress.position
    progress = replace(progress, position=0, best_position=0, repeated_rounds=repeated_rounds)
    return progress, optimizer.create_initial_model()
