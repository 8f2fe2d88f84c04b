"""How a job ends with equal weights: whether a closed round takes a step, and at which position.

A rollback repairs a worker's absence or removal. Without one, a worker needs a number of final
rounds that outweigh its absence, its departure or, if it leads, the loss of the optimizer's state.
If fewer remain, the schedule goes back as far as that worker's budget allows.
"""

from typing import NamedTuple, cast

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.protocol.exchange import schedule
from gradmesh.protocol.exchange.allowances import compute_allowance_rates
from gradmesh.protocol.exchange.budget import Budget
from gradmesh.protocol.exchange.prior_rates import estimate_prior_rates
from gradmesh.protocol.exchange.rollback import (
    Rollback,
    find_new_members,
    find_repairable_rows,
    find_rollback,
    plan_savepoint,
)
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.stopping import encode_savepoint_losses, judge_version
from gradmesh.protocol.exchange.tally import WEIGHT_TOLERANCE, StepRates, sum_wrong_rates
from gradmesh.protocol.exchange.versions import Delta, Progress, RoundTimes, SavepointAction
from gradmesh.protocol.learning import (
    RestartableOptimizer,
    RootOptimizer,
    compute_rate_ratio,
    has_moments,
    has_unscheduled_rates,
)
from gradmesh.protocol.membership.roster import create_mask, decode_mask, encode_mask
from gradmesh.protocol.settings import ProtocolSettings

# A rollback that another worker may need again is shorter if it is early. Beyond this part of the
# job, all such workers share one rollback at the end.
_EARLY_REPEAT_FRACTION = 0.05
# The job relies on only this part of the remaining rates, because those of some parameters may
# decay faster than the schedule.
_EXPECTED_RATE_FRACTION = 0.5
# The tally's columns have 64 bits, and must hold the rates of repeated rounds too.
_MAX_RATE_SUM = 2**59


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
    settings: ProtocolSettings,
    optimizer: RootOptimizer,
    rate_table: schedule.RateTable,
    closed: ClosedRound,
) -> RoundPlan:
    header = closed.parent.header
    if header.is_proposal:
        return RoundPlan(Delta(), None, header.progress, header.max_age, is_proposal=True)
    progress, budget = header.progress, Budget(settings, closed.parent, closed.roster)
    is_failover = closed.term not in (header.term, header.next_term)
    if is_failover and progress.position and not closed.has_inherited_state:
        progress = replace(progress, recovery_rounds=schedule.RECOVERY_ROUNDS)
    planner = _Planner(settings, optimizer, rate_table, closed, budget)
    plan = (
        planner.plan_upgrade(progress)
        or planner.plan_allowance(progress)
        or planner.plan_wait(progress)
        or planner.plan_rollback(progress)
        or planner.plan_step(progress)
    )
    times, charged_times = closed.times, plan.delta.times
    seconds = (
        budget.round_seconds if progress.idle_count else times.seconds - times.overtime_seconds
    )
    # An added or empty worker's first rows can arrive after other repairs have spent the budget.
    is_renewed = plan.step and closed.has_first_rows_of_new_member(budget.tally)
    overtime_seconds = budget.renewed_seconds if is_renewed else budget.overtime_seconds
    progress = replace(
        plan.progress,
        regular_seconds=progress.regular_seconds + seconds,
        overtime_seconds=overtime_seconds + charged_times.overtime_seconds,
    )
    return plan._replace(progress=progress)


def may_hand_over(settings: ProtocolSettings, progress: Progress) -> bool:
    """A handover can lose the optimizer's state, and the model could not recover in time.

    A wait has no bound in versions, so an idle one may end a term before the workers complain.
    """
    return progress.idle_count > 0 or progress.position < settings.rounds - schedule.RECOVERY_ROUNDS


class _Planner(NamedTuple):
    settings: ProtocolSettings
    optimizer: RootOptimizer
    rate_table: schedule.RateTable
    closed: ClosedRound
    budget: Budget

    def plan_upgrade(self, progress: Progress) -> RoundPlan | None:
        """An idle version adds the rate columns to the tallies that an earlier release stored."""
        settings, _, table, closed, budget = self
        parent, position, best_rates = closed.parent, progress.position, b""
        if not position or budget.tally["reported_rate"].any():
            return None
        expected_rate = self._compute_rates(position - 1).expected_rate
        empty_indexes = closed.roster.membership.list_workers_without_rows()
        rates = estimate_prior_rates(
            settings, table, parent.state.tally, position, expected_rate, empty_indexes
        )
        if not rates:
            return None
        if best := parent.best:
            best_rates = estimate_prior_rates(
                settings, table, best.tally, progress.best_position, 0, empty_indexes
            )
        # Release 0.4.0 set `is_empty` from a worker's report alone.
        nonempty_mask = create_mask(closed.roster.membership.list_workers_with_rows())
        if not settings.accepts_imports:
            # An import gives a `weight` also to workers without rows.
            nonempty_mask |= create_mask(np.flatnonzero(budget.tally["weight"]).tolist())
        delta = Delta(prior_rates=(rates, best_rates), nonempty=encode_mask(nonempty_mask))
        progress = replace(progress, idle_count=progress.idle_count + 1)
        return RoundPlan(delta, None, progress, parent.header.max_age + 1)

    def plan_allowance(self, progress: Progress) -> RoundPlan | None:
        """An idle version adds the deficits of allowed workers, which the savepoint lacks."""
        if not (rates := compute_allowance_rates(self.settings, self.closed)):
            return None
        delta = Delta(prior_rates=rates, savepoint_action=SavepointAction.RELEASE)
        progress = replace(progress, idle_count=progress.idle_count + 1)
        return RoundPlan(delta, None, progress, self.closed.parent.header.max_age + 1)

    def plan_wait(self, progress: Progress) -> RoundPlan | None:
        """An idle version charges a wait to the late workers, and shows that the leader lives."""
        closed, budget = self.closed, self.budget
        timeout = self.settings.network.link_timeout_seconds
        late_mask = budget.find_stragglers(closed.totals)
        late_mask &= late_mask and ~budget.find_timed_out_workers() | decode_mask(closed.times.late)
        late_mask &= closed.connected_mask | budget.find_restarting_workers(closed.connected_mask)
        late_mask &= late_mask and budget.select_members(budget.spare_seconds > timeout)
        if not late_mask:
            return None
        seconds = max(closed.times.seconds, timeout)
        times = RoundTimes(seconds, seconds, encode_mask(late_mask))
        progress = replace(progress, idle_count=progress.idle_count + 1)
        return RoundPlan(Delta(times=times), None, progress, closed.parent.header.max_age + 1)

    def plan_step(self, progress: Progress) -> RoundPlan:
        settings, _, _, closed, budget = self
        delta, skipped_rounds = judge_version(settings, closed, budget)
        progress = replace(progress, position=progress.position + skipped_rounds, idle_count=0)
        if delta.keeps_parent:
            progress = replace(progress, best_position=progress.position)
        if not progress.repeated_rounds:
            progress = replace(progress, skipped_rounds=progress.skipped_rounds + skipped_rounds)
        delta, step = replace(delta, times=closed.times), None
        counts = self._count_repeated_rounds(progress)
        if count := int(counts.max()):
            # A calibration round also leaves the model equal to the best one.
            is_result = closed.parent.is_restored and progress.position == settings.rounds
            times = self._charge_rounds(count, counts == count)
            delta = replace(delta, times=times, restores_best=False)
            progress = replace(
                progress,
                position=progress.position - count,
                repeated_rounds=progress.repeated_rounds + count,
                is_repeating=True,
            )
            if is_result and count <= 2 * schedule.count_last_part_rounds(settings):
                # Such a repair cannot overfit, but noise could make it lose to the best version.
                progress = replace(progress, best_position=0)
        if delta.restores_best and not progress.restored_position:
            progress = replace(progress, restored_position=progress.best_position)
        if progress.position < settings.rounds:
            step, rounds = Step(progress.position), max(0, progress.recovery_rounds - 1)
            progress = replace(progress, position=step.position + 1, recovery_rounds=rounds)
            rates = self._compute_rates(step.position)
            action = plan_savepoint(closed, rates, keeps_parent=delta.keeps_parent)
            if has_unscheduled_rates(self.optimizer) and budget.tally["expected_rate"].any():
                # Earlier versions have excused absences by rates that will not be applied.
                action = SavepointAction.RELEASE
            delta = replace(delta, rates=rates, savepoint_action=action)
        # A quorum must have a version of this term first. A leader that then loses its disk learns
        # from that version that it must not propose again in the term.
        is_proposal = not (step or delta.restores_best) and closed.parent.id.term == closed.term
        max_age = budget.compute_max_age(progress.position)
        return RoundPlan(delta, step, progress, max_age, is_proposal)

    def plan_rollback(self, progress: Progress) -> RoundPlan | None:
        optimizer, budget, rollback = self.optimizer, self.budget, self._find_rollback()
        if not (rollback and self._is_rollback_due(rollback, progress)):
            return None
        savepoint, count, is_late, _ = rollback
        position = savepoint.position if savepoint else 0
        progress = replace(
            progress,
            position=position,
            repeated_rounds=progress.repeated_rounds + count,
            best_position=progress.best_position if progress.best_position < position else 0,
            restored_position=0,
            recovery_rounds=schedule.RECOVERY_ROUNDS if savepoint else 0,
            idle_count=0,
            is_repeating=False,
        )
        times = self._charge_rounds(budget.count_charged_rounds(count, is_late), is_late)
        delta = Delta(times=times, savepoint_action=SavepointAction.ROLL_BACK, rewinds_data=True)
        if savepoint:
            present_mask = create_mask(np.flatnonzero(self.closed.find_present_rows()).tolist())
            losses = encode_savepoint_losses(savepoint, self.closed.row_count)
            delta = replace(delta, validation_losses=losses, reported=encode_mask(present_mask))
            return RoundPlan(delta, None, progress, max_age=0)
        rates = StepRates(0, 0, prior_rate=0)
        delta = replace(delta, rates=rates, savepoint_action=SavepointAction.RELEASE)
        step = Step(0, cast(RestartableOptimizer, optimizer).create_initial_model())
        return RoundPlan(delta, step, progress, max_age=0)

    def _find_rollback(self) -> Rollback | None:
        can_restart = hasattr(self.optimizer, "create_initial_model")
        return find_rollback(self.closed, self.budget, can_restart=can_restart)

    def _is_rollback_due(self, rollback: Rollback, progress: Progress) -> bool:
        settings, (savepoint, count, is_late, is_complete) = self.settings, rollback
        remaining_rounds = settings.rounds - progress.position
        early_count = _EARLY_REPEAT_FRACTION * settings.rounds
        is_new = find_new_members(self.closed, self.budget.tally) & is_late
        is_removed = ~np.isin(np.arange(len(is_late)), list(self.closed.roster.members)) & is_late
        if count <= early_count and (is_new | is_removed).any():
            return True
        if is_new.any() and self._may_outweigh_steps(progress.position):
            # After a new member's first step, the tally could tolerate the earlier ones.
            return True
        is_immediate = is_complete or progress.repeated_rounds + count <= early_count
        if has_unscheduled_rates(self.optimizer):
            # Nothing shows whether the later rates will outweigh the absence.
            return is_immediate or not (savepoint and remaining_rounds)
        if settings.validation_rounds:
            # Until the job has first ended, enough steps may follow to outweigh the absence.
            return not remaining_rounds or (is_immediate and progress.repeated_rounds > 0)
        if is_immediate or remaining_rounds:
            return is_immediate
        max_counts = self.budget.count_affordable_rounds().clip(max=count - 1)
        return bool((self._count_outweighing_rounds() > max_counts)[is_late].any())

    def _may_outweigh_steps(self, position: int) -> bool:
        """Return whether the steps so far could end within the tolerance, with a wide margin."""
        rate = int(self.budget.tally["reported_rate"].max())
        total_rate = rate + self.rate_table.sum_remaining_rates(position)
        return has_unscheduled_rates(self.optimizer) or rate <= _EARLY_REPEAT_FRACTION * total_rate

    def _compute_rates(self, position: int) -> StepRates:
        """Expect no later step if any version can be the result, or its rate is unknown."""
        before, after = map(self.rate_table.sum_remaining_rates, (position, position + 1))
        is_unknown = self.settings.validation_rounds or has_unscheduled_rates(self.optimizer)
        fraction = 0 if is_unknown else _EXPECTED_RATE_FRACTION
        prior_rate = None if self.budget.tally["reported_rate"].any() else 0
        # A repeat continues the optimizer's moments, so its first gradients do not dominate them.
        is_repeating = self.closed.parent.header.progress.is_repeating
        is_averaged = has_moments(self.optimizer) and not is_repeating
        averaged_rate = self.rate_table.get_averaged_rate(position) if is_averaged else 0
        rate = max(before - after, averaged_rate) * compute_rate_ratio(self.optimizer, position)
        max_rate = _MAX_RATE_SUM // self.settings.rounds
        # A ratio of NaN gives the least rate.
        rate = min(max(1, rate), max_rate)
        # An absent worker's relative error is 1, but that of the present ones can be larger.
        excess_rate = min(rate * max(0, self.closed.compute_excess_weight() - 1), max_rate)
        return StepRates(int(rate), int(fraction * after), prior_rate, True, int(excess_rate))

    def _count_repeated_rounds(self, progress: Progress) -> NDArray[np.int64]:
        """Return how far the schedule goes back for each worker, without a rollback."""
        settings, _, _, closed, budget = self
        if not schedule.is_last_part(settings, progress.position):
            return np.zeros(1, np.int64)
        remaining_rounds = settings.rounds - progress.position
        if remaining_rounds and self._find_rollback():
            # The repair at the last round would discard this repeat, and needs its budget.
            return np.zeros(1, np.int64)
        counts = self._count_decay_rounds(remaining_rounds)
        if not (remaining_rounds or settings.validation_rounds):
            counts = np.maximum(counts, self._count_outweighing_rounds())
        counts *= budget.count_affordable_rounds() > 0
        if not remaining_rounds:
            # A long job's last rates are too small to reach the optimum without a departed worker.
            length = schedule.count_last_part_rounds(settings)
            absences = budget.tally["absent_rounds"] * (budget.tally["weight"] > 0)
            counts = np.maximum(counts, length * ((absences > 0) & (absences < length)))
        if remaining_rounds or counts.any():
            leader = closed.roster.get_leader(closed.term)
            counts[leader] = max(counts[leader], progress.recovery_rounds)
        # A job that is too short is repeated whole, so it must reach its end first.
        counts *= not remaining_rounds or counts.max() <= settings.rounds
        return (counts - remaining_rounds).clip(0, budget.count_affordable_rounds())

    def _count_outweighing_rounds(self) -> NDArray[np.int64]:
        """Return the final rounds that end each repairable deficit, and 0 for any other row."""
        tally = self.budget.tally
        wrong_rates, suffix_rates = sum_wrong_rates(tally, self.closed.roster.members)
        rates = wrong_rates / WEIGHT_TOLERANCE - suffix_rates
        rates *= find_repairable_rows(self.closed) & (rates > tally["expected_rate"].max())
        return self.rate_table.count_final_rounds(rates / _EXPECTED_RATE_FRACTION)

    def _count_decay_rounds(self, remaining_rounds: int) -> NDArray[np.int64]:
        """Return 0 for a recent error that decays in time. A repeat aims at half of the limit."""
        is_final = not remaining_rounds
        ratios = self.closed.compute_error_ratios(self.budget.tally, is_final=is_final)[1]
        counts = schedule.count_decay_rounds(np.stack([ratios, 2 * ratios * (ratios > 1)]))
        return np.where(counts[0] > remaining_rounds, counts[1], 0)

    def _charge_rounds(self, count: int, is_late: NDArray[np.bool_]) -> RoundTimes:
        times, late_mask = self.closed.times, create_mask(np.flatnonzero(is_late).tolist())
        overtime_seconds = times.overtime_seconds + count * self.budget.round_seconds
        return RoundTimes(times.seconds, overtime_seconds, encode_mask(late_mask))
