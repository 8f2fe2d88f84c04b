"""How a job ends with equal weights: whether a closed round takes a step, and at which position.

Each worker needs a number of final rounds in which the model forgets its absence, its departure
or, if it leads, the loss of the optimizer's state. If fewer remain, the schedule goes back as far
as that worker's budget allows.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.protocol.exchange import schedule
from gradmesh.protocol.exchange.budget import Budget
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.stopping import is_plateau, judge_version
from gradmesh.protocol.exchange.tally import Presence, Tally, restore_tally
from gradmesh.protocol.exchange.versions import Delta, Progress, RoundTimes
from gradmesh.protocol.learning import RestartableOptimizer, RootOptimizer
from gradmesh.protocol.membership.roster import create_mask, encode_mask
from gradmesh.protocol.settings import ProtocolSettings

# An early repeat is shorter, but the next fault spoils it. After this part of the job has been
# repeated, all further faults share one repeat from the last part.
_EARLY_REPEAT_FRACTION = 0.05


class Step(NamedTuple):
    """With `target`, it leads to that model, and all earlier contributions lose their weight."""

    position: int
    target: FloatVector | None = None


class RoundPlan(NamedTuple):
    """`delta` does not have the step yet, and the other fields are those of the next header."""

    delta: Delta
    step: Step | None
    progress: Progress
    max_age: int
    is_proposal: bool = False


def plan_round(
    settings: ProtocolSettings, optimizer: RootOptimizer, closed: ClosedRound
) -> RoundPlan:
    header = closed.parent.header
    if header.is_proposal:
        return RoundPlan(Delta(), None, header.progress, header.max_age, is_proposal=True)
    progress, budget = header.progress, Budget(settings, closed.parent, closed.roster)
    if closed.term not in (header.term, header.next_term) and progress.position:
        progress = replace(progress, recovery_rounds=schedule.RECOVERY_ROUNDS)
    planner = _Planner(settings, optimizer, closed, budget)
    plan = (
        planner.plan_wait(progress) or planner.plan_restart(progress) or planner.plan_step(progress)
    )
    times, charged_times = closed.times, plan.delta.times
    seconds = (
        budget.round_seconds if progress.idle_count else times.seconds - times.overtime_seconds
    )
    progress = replace(
        plan.progress,
        regular_seconds=progress.regular_seconds + seconds,
        overtime_seconds=progress.overtime_seconds + charged_times.overtime_seconds,
    )
    return plan._replace(progress=progress)


def may_hand_over(settings: ProtocolSettings, progress: Progress) -> bool:
    """A handover can lose the optimizer's state, and the model could not recover in time."""
    return progress.position < settings.rounds - schedule.RECOVERY_ROUNDS


class _Planner(NamedTuple):
    settings: ProtocolSettings
    optimizer: RootOptimizer
    closed: ClosedRound
    budget: Budget

    def plan_wait(self, progress: Progress) -> RoundPlan | None:
        """An idle version charges a wait to the late workers, and shows that the leader lives."""
        closed, budget = self.closed, self.budget
        timeout = self.settings.network.link_timeout_seconds
        late_mask = budget.find_stragglers(closed.totals)
        late_mask &= closed.connected_mask | budget.find_restarting_workers(closed.connected_mask)
        late_mask &= late_mask and budget.select_members(budget.spare_seconds > timeout)
        if not late_mask:
            return None
        seconds = max(closed.times.seconds, timeout)
        times = RoundTimes(seconds, seconds, encode_mask(late_mask))
        progress = replace(progress, idle_count=progress.idle_count + 1)
        return RoundPlan(Delta(times=times), None, progress, closed.parent.header.max_age + 1)

    def plan_restart(self, progress: Progress) -> RoundPlan | None:
        """Start again if repairing the best model takes more rounds than it has had."""
        settings, optimizer, closed, budget = self
        best = closed.parent.best if progress.best_position else None
        is_result = closed.parent.is_restored or is_plateau(settings, progress)
        if not (best and is_result and isinstance(optimizer, RestartableOptimizer)):
            return None
        counts = self._count_needed_rounds(restore_tally(budget.tally, best.tally), 0)[0]
        is_late = counts > max(0, progress.best_position - progress.repeated_rounds)
        is_late &= budget.tally["presence"] != Presence.CONNECTED.value
        if not is_late.any() or budget.shared_seconds <= 0:
            return None
        count = max(progress.best_position, progress.position - progress.skipped_rounds)
        progress = replace(
            progress,
            position=0,
            repeated_rounds=progress.repeated_rounds + count,
            skipped_rounds=settings.rounds - count,
            best_position=0,
            restored_position=0,
            idle_count=0,
            is_repeating=False,
        )
        delta = Delta(times=self._charge_rounds(count, is_late))
        step = Step(0, optimizer.create_initial_model())
        return RoundPlan(delta, step, progress, budget.compute_max_age(0))

    def plan_step(self, progress: Progress) -> RoundPlan:
        settings, _, closed, budget = self
        delta, skipped_rounds = judge_version(settings, closed, budget)
        progress = replace(progress, position=progress.position + skipped_rounds, idle_count=0)
        if delta.keeps_parent:
            progress = replace(progress, best_position=progress.position)
        if not progress.repeated_rounds:
            progress = replace(progress, skipped_rounds=progress.skipped_rounds + skipped_rounds)
        delta, step = replace(delta, times=closed.times), None
        counts = self._count_repeated_rounds(progress)
        if count := int(counts.max()):
            times = self._charge_rounds(count, counts == count)
            delta = replace(delta, times=times, restores_best=False)
            progress = replace(
                progress,
                position=progress.position - count,
                repeated_rounds=progress.repeated_rounds + count,
                is_repeating=True,
            )
            if closed.parent.is_restored and count <= 2 * schedule.count_last_part_rounds(settings):
                # Such a repair cannot overfit, but noise could make it lose to the best version.
                progress = replace(progress, best_position=0)
        if delta.restores_best and not progress.restored_position:
            progress = replace(progress, restored_position=progress.best_position)
        if progress.position < settings.rounds:
            step, rounds = Step(progress.position), max(0, progress.recovery_rounds - 1)
            progress = replace(progress, position=step.position + 1, recovery_rounds=rounds)
        # A quorum must have a version of this term first. A leader that then loses its disk learns
        # from that version that it must not propose again in the term.
        is_proposal = not (step or delta.restores_best) and closed.parent.id.term == closed.term
        max_age = budget.compute_max_age(progress.position)
        return RoundPlan(delta, step, progress, max_age, is_proposal)

    def _count_repeated_rounds(self, progress: Progress) -> NDArray[np.int64]:
        """Return how far the schedule goes back for each worker."""
        settings, _, closed, budget = self
        remaining_rounds = settings.rounds - progress.position
        counts: NDArray[np.int64] = self._count_needed_rounds(budget.tally, remaining_rounds).max(0)
        if not schedule.is_last_part(settings, progress.position):
            # A repeat waits for a stalled worker, which can still recover while the others train.
            counts *= budget.tally["presence"] != Presence.CONNECTED.value
            counts *= progress.repeated_rounds < _EARLY_REPEAT_FRACTION * settings.rounds
        if not remaining_rounds:
            # A long job's last rates are too small to reach the optimum without a departed worker.
            length = schedule.count_last_part_rounds(settings)
            absences = budget.tally["absent_rounds"]
            counts = np.maximum(counts, length * ((absences > 0) & (absences < length)))
        if remaining_rounds or counts.any():
            leader = closed.roster.get_leader(closed.term)
            counts[leader] = max(counts[leader], progress.recovery_rounds)
        # A job that is too short is repeated whole, so it must reach its end first.
        counts *= not remaining_rounds or counts.max() <= settings.rounds
        return (counts - remaining_rounds).clip(0, budget.count_affordable_rounds())

    def _count_needed_rounds(self, tally: Tally, remaining_rounds: int) -> NDArray[np.int64]:
        """Return 0 for each error that decays in time. A repeat aims at half of the limit."""
        settings, optimizer, closed, budget = self
        ratios = closed.compute_error_ratios(tally, is_final=not remaining_rounds)
        ratios *= budget.count_affordable_rounds() > 0
        ratios = np.stack([ratios, 2 * ratios * (ratios > 1)], axis=-1)
        counts = schedule.count_decay_rounds(settings, optimizer.get_rate_factor, ratios)
        return np.where(counts[..., 0] > remaining_rounds, counts[..., 1], 0)

    def _charge_rounds(self, count: int, is_late: NDArray[np.bool_]) -> RoundTimes:
        times, late_mask = self.closed.times, create_mask(np.flatnonzero(is_late).tolist())
        overtime_seconds = times.overtime_seconds + count * self.budget.round_seconds
        return RoundTimes(times.seconds, overtime_seconds, encode_mask(late_mask))
