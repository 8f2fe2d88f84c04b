"""What the final model of a case must satisfy: its weights, its repairs and the named workers."""

import math
from bisect import bisect_right
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.protocol import MEMBERS_PER_ATTACKER, TERMS_PER_VERSION, Membership
from gradmesh.verification.fuzz.cases import create_control_case
from gradmesh.verification.fuzz.trial import Trial
from gradmesh.verification.history import HistoryReport
from gradmesh.verification.history.formats import Header, RoundSum, decode_indexes
from gradmesh.worker.publication import TrainedModel, describe_model

_WEIGHT_TOLERANCE = 0.02
# A worker that could contribute for this many liveness timeouts must have been noticed.
_RECONNECTION_TIMEOUTS = 3
# A job has churn after this many first absences of at most this fraction of the contributors.
_CHURN_COUNT, _CHURN_FRACTION = 3, 0.1
# It can then name the workers that the last steps lack: 40, or as many as sum to 4 memories.
_RECENT_STEP_COUNT, _RECENT_MEMORY_COUNT = 40, 4
# It may do so only if one of this many last steps lacks a member.
_STABLE_STEP_COUNT = 32
# A model takes up to half of its schedule, or this many steps, to recover from an absence.
_MIN_RECOVERY_ROUNDS = 64
# Repayment ends up to this many steps before a job does, so a shorter one has none.
_MAX_SHORT_JOB_ROUNDS = 80


class _Step(NamedTuple):
    """`absent` has the members with rows that it lacks, and added ones after their first step."""

    round_sum: RoundSum
    absent: set[int]
    position: int


class _Result(NamedTuple):
    """`membership` lacks later amendments, which must excuse no weight in the model.

    Attributes:
        steps: All of the log. `model_steps` lacks those that a restore has discarded.
        amendment_positions: The lowest position of the job since each amendment.
    """

    trained: TrainedModel
    membership: Membership
    steps: list[_Step]
    model_steps: list[_Step]
    amendment_positions: list[int]


def check_result(trial: Trial, report: HistoryReport) -> None:
    _check_added_workers(trial, report)
    if result := find_result(trial):
        if not trial.case.scenario.settings.is_continuous:
            _check_shares(result, report)
        if trial.case.is_steered:
            # The other checks need a control job with the same schedule.
            return
        is_at_bound = _check_repairs(trial, result, report)
        # After a late addition, each parameter moves at a rate that its earlier gradients have set.
        is_moving = not set(result.trained.missing_workers).isdisjoint(result.trained.added_workers)
        _check_weights(trial, result, is_at_bound or is_moving or _has_churn(result), report)
        _check_named_workers(trial, result, is_at_bound, report)


def find_result(trial: Trial) -> _Result | None:
    """Return None if every copy of the final model was destroyed."""
    for index, model in trial.simulator.get_final_models().items():
        if stored := trial.simulator.workers[index].read_state():
            state, lineage = stored.committed, [trial.archive.entries[stored.committed.entry][0]]
            while entry := trial.archive.entries.get(lineage[-1].parent):
                lineage.append(entry[0])
            version = state.entry.term // TERMS_PER_VERSION
            membership = trial.simulator.scenario.create_membership(version)
            steps = _list_steps(lineage[::-1], membership, trial.case.empty_workers)
            trained = describe_model(model[: trial.case.weight_count], state, membership)
            versions = [header.term // TERMS_PER_VERSION for header in lineage[::-1]]
            counts = [len(lineage) - bisect_right(versions, index) for index in range(version)]
            positions = [min(item.plan.position for item in lineage[:count]) for count in counts]
            return _Result(trained, membership, *steps, positions)
    return None


def _list_steps(
    lineage: list[Header], membership: Membership, empty_workers: frozenset[int]
) -> tuple[list[_Step], list[_Step]]:
    members = [set(membership.copy_version(i).members) for i in range(membership.version + 1)]
    expected, steps = members[0] - empty_workers, []
    histories: list[list[_Step]] = [[]]
    for header, child in pairwise(lineage):
        history = histories[-1 if child.plan.restored_index is None else child.plan.restored_index]
        if header.round_sum:
            expected |= (contributors := decode_indexes(header.round_sum.contributors))
            if child.plan.round > header.plan.round:
                absent = expected & members[header.term // TERMS_PER_VERSION] - contributors
                steps.append(_Step(header.round_sum, absent, header.plan.position))
                history = [*history, steps[-1]]
        histories.append(history)
    return steps, histories[-1]


def _compute_shares(result: _Result) -> dict[int, float]:
    """Return each member's share of the learning rate in the log."""
    debts, total = dict.fromkeys(result.trained.applied_weights, 0.0), 0.0
    for round_sum, absent, _ in result.model_steps:
        total += (share := round_sum.rate / round_sum.weight)
        for index in debts:
            debts[index] += share * ((index in absent) + 1 - round_sum.weight_factors.get(index, 1))
    return {index: 1 - debt / (total or 1.0) for index, debt in debts.items()}


def _check_shares(result: _Result, report: HistoryReport) -> None:
    weights, shares = result.trained.applied_weights, _compute_shares(result)
    if indexes := [index for index in shares if weights[index] > shares[index] + 1e-9]:
        report.add_finding("shares", f"workers {indexes} have less than their weights {weights}")


def _has_churn(result: _Result) -> bool:
    departed: set[int] = set()
    count = 0
    for round_sum, absent, _ in result.steps:
        count += 0 < len(absent - departed) <= _CHURN_FRACTION * round_sum.weight
        departed |= absent
    return count >= _CHURN_COUNT


def _list_unnamed_workers(trial: Trial, result: _Result) -> list[int]:
    excluded = trial.case.empty_workers.union(result.trained.missing_workers)
    return sorted(result.membership.members.keys() - excluded)


def _measure_weights(trial: Trial, result: _Result) -> FloatVector:
    """Return those of the members with rows that the result does not name. Each should be 1.

    After a named or removed worker, the others share equally what that has left.
    """
    weights = result.trained.model[_list_unnamed_workers(trial, result)]
    is_partial = result.trained.missing_workers or result.trained.removed_workers
    return weights * len(weights) / (weights.sum() if is_partial else 1)


def _check_weights(trial: Trial, result: _Result, is_repaid: bool, report: HistoryReport) -> None:
    """With `is_repaid`, absences get no further repair, and only the loss is promised."""
    if np.abs(_measure_weights(trial, result) - 1).max(initial=0) <= _WEIGHT_TOLERANCE:
        report.counts["results within 2%"] += 1
        return
    starts = _list_amendment_starts(result, trial.case.scenario.settings.rounds)
    # After a repair, the first step of the model can have the added workers.
    is_restarted = bool(result.membership.list_added_workers()) and not result.trained.added_workers
    control = Trial(create_control_case(trial.case, starts, is_provisioned=is_restarted))
    control.run_until_finished()
    control_result = find_result(control)
    assert control_result is not None
    model, expected = result.trained.model, control_result.trained.model
    indexes = _list_unnamed_workers(trial, result)
    error = np.abs(_measure_weights(trial, result) - 1).max()
    control_error = np.abs(_measure_weights(control, control_result) - 1).max()
    is_converged = abs(expected.sum() - 1) <= _WEIGHT_TOLERANCE
    if not is_converged:
        # Its model retains every step, and the result says from which round these have trained.
        indexes = [index for index in indexes if index not in result.trained.added_workers]
    if not indexes:
        return
    weights = model[indexes]
    is_equal = _measure_spread(weights) <= _WEIGHT_TOLERANCE + _measure_spread(expected[indexes])
    # A removed worker keeps its share of a model that does not converge.
    count = len(result.trained.applied_weights)
    expected_weights = expected[indexes] * count / (count + len(result.trained.removed_workers))
    has_progress = (
        not is_converged and (expected_weights - weights).max() * count <= _WEIGHT_TOLERANCE
    )
    if is_equal and (has_progress or error <= control_error + _WEIGHT_TOLERANCE):
        report.counts["results with equal weights that do not converge"] += 1
    elif has_progress and len(result.model_steps) > len(control_result.model_steps):
        # An extension trains all workers, and a repayment is exact only if nothing is forgotten.
        report.counts["results with each worker's fault-free progress"] += 1
    elif is_repaid and _compute_loss_ratio(model, expected, indexes) <= 1.02:
        report.counts["results with each worker's fault-free loss"] += 1
    else:
        message = f"a weight is {error:.1%} off the optimum, against {control_error:.1%} without"
        report.add_finding("weights", f"{message} faults; workers {indexes} have {weights * count}")


def _list_amendment_starts(result: _Result, rounds: int) -> list[float]:
    """Return the progress at which each changes the steps. An addition does so with a gradient."""
    positions = [0]
    pairs = zip(result.membership.amendments, result.amendment_positions, strict=True)
    for amendment, position in pairs:
        if amendment.action == "add" and amendment.member.index in result.trained.added_workers:
            position = next(
                step.position
                for step in result.model_steps
                if amendment.member.index in decode_indexes(step.round_sum.contributors)
            )
        if amendment.action != "waive":
            positions.append(max(position, positions[-1]))
    return [position / rounds for position in positions[1:]]


def _measure_spread(weights: FloatVector) -> float:
    return float(np.abs(weights - weights.mean()).max() / max(abs(weights.mean()), 1e-30))


def _compute_loss_ratio(model: FloatVector, expected: FloatVector, indexes: list[int]) -> float:
    losses, expected_losses = (x @ x - 2 * x[indexes] + 1 for x in (model, expected))
    return float((losses / expected_losses).max())


def _check_repairs(trial: Trial, result: _Result, report: HistoryReport) -> bool:
    """Return whether repairs have reached their limit or, in a large job, repeated all of it."""
    rounds = trial.case.scenario.settings.rounds
    # A worker that has never reported its empty shard counts as absent from every step.
    unreported = trial.case.empty_workers.intersection(result.trained.missing_workers)
    absences = [step.absent | unreported for step in result.steps]
    added_rounds, membership = result.trained.round - rounds, result.membership
    report.counts["results with a repair"] += added_rounds > 0
    sizes = [len(membership.copy_version(i).members) for i in range(membership.version + 1)]
    departure_count = sum(bool(later - earlier) for earlier, later in pairwise([set(), *absences]))
    limit = sum(map(bool, absences)) + departure_count * max(_MIN_RECOVERY_ROUNDS, rounds // 2)
    # A small job prefers a restore, which is exact, to a shorter extension.
    if min(sizes) < MEMBERS_PER_ATTACKER:
        limit += sum(map(bool, absences))
    if added_rounds > min(2 * rounds, limit):
        message = f"repairs added {added_rounds} rounds, but the absences allow only {limit}"
        report.add_finding("repair_length", message)
    is_exempt = sizes[-1] < MEMBERS_PER_ATTACKER and not _has_churn(result)
    return added_rounds >= (2 * rounds if is_exempt else rounds)


def _check_added_workers(trial: Trial, report: HistoryReport) -> None:
    """The control job copies each one's first step, so no other check would notice a late one."""
    scenario = trial.case.scenario
    timeout = scenario.settings.network.liveness_timeout_seconds
    max_seconds = _RECONNECTION_TIMEOUTS * timeout + scenario.timing.restart_seconds
    for amendment in trial.simulator.membership.amendments:
        if amendment.action != "add":
            continue
        index, available_at = amendment.member.index, math.inf
        for time, _, header, unavailable in trial.entries:
            if not header.round_sum or header.term // TERMS_PER_VERSION < amendment.version:
                continue
            if index in decode_indexes(header.round_sum.contributors):
                break
            available_at = math.inf if index in unavailable else min(available_at, time)
            if time > available_at + max_seconds:
                message = f"the added worker {index} could contribute from {available_at:.2f} s on"
                report.add_finding("late_start", f"{message}, but has not at {time:.2f} s")
                break


def _check_named_workers(
    trial: Trial, result: _Result, is_at_bound: bool, report: HistoryReport
) -> None:
    named = set(result.trained.missing_workers)
    report.counts["results that name a worker"] += bool(named)
    timeout = trial.case.scenario.settings.network.liveness_timeout_seconds
    last = next(item for item in reversed(trial.entries) if item.header.round_sum)
    # An addition applies only to the steps after it.
    unexplained = named.difference(result.membership.list_added_workers())
    # Without a restore or a repayment, an extension only dilutes a debt.
    is_short = trial.case.scenario.settings.rounds <= _MAX_SHORT_JOB_ROUNDS
    if is_short and (result.trained.removed_workers or result.steps[-1].absent):
        shares = _compute_shares(result)
        debtors = {index for index in shares if shares[index] < 1 - _WEIGHT_TOLERANCE}
        unexplained -= debtors - result.steps[-1].absent
    if is_at_bound:
        unexplained.difference_update(*(step.absent for step in result.model_steps))
    elif _has_churn(result) and any(step.absent for step in result.steps[-_STABLE_STEP_COUNT:]):
        steps = result.model_steps[::-1]
        rates = np.array([step.round_sum.rate for step in steps])
        memory = np.clip(trial.case.scenario.settings.rounds / 40, 2, 5) * rates.max()
        count = int(np.searchsorted(rates.cumsum(), _RECENT_MEMORY_COUNT * memory)) + 1
        unexplained.difference_update(*(s.absent for s in steps[: max(count, _RECENT_STEP_COUNT)]))
    for time, _, _, indexes in reversed(trial.entries):
        if time <= last.time:
            unexplained -= indexes
        if time < last.time - _RECONNECTION_TIMEOUTS * timeout:
            break
    if unexplained:
        message = f"the result names workers {sorted(unexplained)}, which could contribute"
        report.add_finding("named_without_cause", f"{message} at {last.time:.2f} s")
