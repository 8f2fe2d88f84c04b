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
from gradmesh.protocol.exchange.stopping import judge_version
from gradmesh.protocol.exchange.tally import Presence
from gradmesh.protocol.exchange.versions import Delta, Progress, RoundTimes
from gradmesh.protocol.learning import RestartableOptimizer, RootOptimizer
from gradmesh.protocol.membership.roster import create_mask, encode_mask
from gradmesh.protocol.settings import ProtocolSettings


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
    plan = planner.plan_wait(progress) or planner.plan_step(progress)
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
        late_mask = budget.find_stragglers(closed.totals) & closed.connected_mask
        late_mask |= budget.find_restarting_workers(closed.connected_mask)
        late_mask &= late_mask and budget.select_members(budget.spare_seconds > timeout)
        if not late_mask:
            return None
        seconds = max(closed.times.seconds, timeout)
        times = RoundTimes(seconds, seconds, encode_mask(late_mask))
        progress = replace(progress, idle_count=progress.idle_count + 1)
        return RoundPlan(Delta(times=times), None, progress, closed.parent.header.max_age + 1)

    def plan_step(self, progress: Progress) -> RoundPlan:
        settings, closed = self.settings, self.closed
        delta, skipped_rounds = judge_version(settings, closed, self.budget)
        delta = replace(delta, times=closed.times)
        progress = replace(
            progress,
            position=progress.position + skipped_rounds,
            best_position=progress.position if delta.keeps_parent else progress.best_position,
            idle_count=0,
        )
        if not progress.repeated_rounds:
            progress = replace(progress, skipped_rounds=progress.skipped_rounds + skipped_rounds)
        step = None
        if (lacking_rounds := self._count_lacking_rounds(progress)).any():
            delta, progress, step = self._plan_repeat(delta, progress, lacking_rounds)
        if step is None and progress.position < settings.rounds:
            step, recovery_rounds = Step(progress.position), max(0, progress.recovery_rounds - 1)
            progress = replace(
                progress, position=step.position + 1, recovery_rounds=recovery_rounds
            )
        # A quorum must have a version of this term first. A leader that then loses its disk learns
        # from that version that it must not propose again in the term.
        is_proposal = not (step or delta.restores_best) and closed.parent.id.term == closed.term
        max_age = self.budget.compute_max_age(progress.position)
        return RoundPlan(delta, step, progress, max_age, is_proposal)

    def _count_lacking_rounds(self, progress: Progress) -> NDArray[np.int64]:
        """Return the rounds to repeat for each value of `compute_error_ratios`."""
        settings, budget = self.settings, self.budget
        lacking_rounds = np.zeros((2, len(budget.tally)), np.int64)
        remaining_rounds = settings.rounds - progress.position
        is_funded = budget.count_affordable_rounds() > 0
        ratios = self.closed.compute_error_ratios(budget.tally, is_final=not remaining_rounds)
        if not schedule.is_last_part(settings, progress.position):
            # A repeat waits for a stalled worker, which can still recover while the others train.
            ratios *= budget.tally["presence"] != Presence.CONNECTED.value
        if (ratios := ratios * is_funded).max() > 1:
            # A repeat aims at half the limit.
            ratios = np.stack([ratios, 2 * ratios], axis=-1)
            counts = schedule.count_decay_rounds(settings, self.optimizer.get_rate_factor, ratios)
            counts -= remaining_rounds
            lacking_rounds = np.where(counts[..., 0] > 0, counts[..., 1], 0)
        leader = self.closed.pushes[0].entries[0].index
        if (remaining_rounds or lacking_rounds.any()) and is_funded[leader]:
            recovery_rounds = progress.recovery_rounds - remaining_rounds
            lacking_rounds[1, leader] = max(lacking_rounds[1, leader], recovery_rounds)
        # A job that is too short is repeated whole, so it must reach its end first.
        return lacking_rounds * (not remaining_rounds or lacking_rounds.max() <= progress.position)

    def _plan_repeat(
        self, delta: Delta, progress: Progress, lacking_rounds: NDArray[np.int64]
    ) -> tuple[Delta, Progress, Step | None]:
        """A restored model starts again, if repeats would give it more rounds than it has had."""
        budget, optimizer, step = self.budget, self.optimizer, None
        counts = lacking_rounds.max(axis=0).clip(0, budget.count_affordable_rounds())
        count = int(counts.max())
        late_mask = create_mask(np.flatnonzero(counts == count).tolist())
        progress = replace(progress, position=progress.position - count, is_repeating=True)
        weight_rounds = lacking_rounds[0].max()
        if (
            isinstance(optimizer, RestartableOptimizer)
            and self.closed.parent.is_restored
            and weight_rounds > max(0, progress.best_position - progress.repeated_rounds)
            and budget.shared_seconds > 0
        ):
            count = self.settings.rounds - progress.skipped_rounds
            progress = replace(progress, position=0, best_position=0, is_repeating=False)
            step = Step(0, optimizer.create_initial_model())
        overtime_seconds = delta.times.overtime_seconds + count * budget.round_seconds
        times = RoundTimes(delta.times.seconds, overtime_seconds, encode_mask(late_mask))
        progress = replace(progress, repeated_rounds=progress.repeated_rounds + count)
        return replace(delta, times=times, restores_best=False), progress, step
