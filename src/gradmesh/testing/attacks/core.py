"""The core that attackers run. It skips every limit, and follows the rest of the protocol.

Attackers collude without messages: they derive a common direction from the job's seed.
"""

import dataclasses
from collections.abc import Callable
from typing import Any

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import FIXED_POINT_SCALE, MAX_SHARE_VALUE, WHOLE_FRACTION, decode_share
from gradmesh.kernels.vectors import summarize_vector
from gradmesh.protocol.accounts import PushReceived, PushSent
from gradmesh.protocol.actions import Action
from gradmesh.protocol.core import WorkerCore
from gradmesh.protocol.influence.flow_limits import ACCUSATION_LIMIT
from gradmesh.protocol.influence.guard import InfluenceGuard
from gradmesh.protocol.ledger import WEIGHT_INDEX
from gradmesh.protocol.steps import StepResult, StepTask
from gradmesh.testing import faults
from gradmesh.testing.attacks.gradients import GradientForger, SolverFactory
from gradmesh.testing.fault_schedule import FaultSchedule

_SMOOTHING = 0.9
_CANCELLATION_START = 0.7


class UnlimitedGuard(InfluenceGuard):
    """Publishes terms and statements as an honest worker does, but applies no limit."""

    accepted_fraction = WHOLE_FRACTION

    def select_accepted_fraction(self, *_: Any) -> int:
        return self.accepted_fraction

    def limit_own_gradient(self) -> float:
        return 1.0

    def limit_pull(self, *_: Any) -> float:
        return 1.0

    def compute_tolerated_size(self, direction: FloatVector) -> float:
        """Return the multiple of `direction` that is at the limit for an accusation."""
        index, scale = self._context.index, self._flows.scale
        if scale is None:
            return 0.0
        score = scale.compute_score(summarize_vector(direction).projection, index)
        return ACCUSATION_LIMIT * self._flows.get_limit(index) / score


class AttackerCore(WorkerCore):
    """Behaves honestly whenever the schedule has no active attack for its worker."""

    guard_type = UnlimitedGuard
    _guard: UnlimitedGuard

    def __init__(
        self,
        get_schedule: Callable[[], FaultSchedule],
        create_solver: SolverFactory,
        *arguments: Any,
    ) -> None:
        super().__init__(*arguments)
        context, model = self._context, self._context.state.model
        attackers = {index for _, index in get_schedule().iterate_targets(faults.Attack)}
        honest_indexes = sorted(set(context.membership.members) - attackers)
        self._get_schedule = get_schedule
        self._forger = GradientForger(context.index, honest_indexes, create_solver)
        self._random_direction = np.random.default_rng(context.settings.seed).normal(
            size=len(model)
        )
        self._gradient_error = np.zeros_like(model)
        self._gradient_norm = 0.0
        self._pulled_models = (model, model)
        self._pending_task: StepTask | None = None
        self._inspected_entry: object = None

    def start_round(self, now: float) -> StepTask | None:
        for pulled in self._context.mixer.pulled_models.values():
            if pulled.parameters is not self._pulled_models[1]:
                self._pulled_models = (self._pulled_models[1], pulled.parameters)
        task = super().start_round(now)
        if task is None:
            return None
        model = task.model
        if isinstance(self._get_attack(), faults.ModelAttack):
            model = self._pulled_models[1].copy()
        self._pending_task = dataclasses.replace(task, model=model.copy())
        # The attacker steps along its tracker, as if the reported gradient were its own.
        return dataclasses.replace(
            task, model=model, correction=task.correction + self._gradient_error
        )

    def finish_round(self, result: StepResult, now: float) -> None:
        attack, task = self._get_attack(), self._pending_task
        norm = float(np.linalg.norm(self._context.state.smoothed_gradient[: len(result.gradient)]))
        gradient, model = result.gradient, result.model
        if attack is None or not self._gradient_norm:
            self._gradient_norm = norm
        if attack and task:
            gradient = self._forge_gradient(attack, task, gradient).astype(model.dtype)
            gradient = gradient.clip(-MAX_SHARE_VALUE / 2, MAX_SHARE_VALUE / 2)
            self._forge_mass(attack, task)
        self._gradient_error += (1 - _SMOOTHING) * (
            gradient - result.gradient - self._gradient_error
        )
        super().finish_round(dataclasses.replace(result, gradient=gradient), now)
        if isinstance(attack, faults.ModelAttack) and task:
            self._context.state.model = self._forge_model(attack, task, model).astype(model.dtype)

    def poll(self, now: float) -> list[Action]:
        attack = self._get_attack()
        self._guard.accepted_fraction = WHOLE_FRACTION * (
            not isinstance(attack, faults.FalseRefund)
        )
        self._misbook_pushes(attack)
        if isinstance(attack, faults.LedgerAttack):
            self._conceal(attack)
        return super().poll(now)

    def _get_attack(self) -> faults.Attack | None:
        attack = self._get_schedule().find_active(faults.Attack, self._context.index)
        if attack and attack.period_rounds:
            phase = self._context.state.progress.position % attack.period_rounds
            return attack if 2 * phase < attack.period_rounds else None
        return attack

    def _get_direction(self, attack: faults.Attack, task: StepTask) -> FloatVector:
        direction: FloatVector = self._random_direction
        if attack.direction == "model":
            direction = task.model - self._context.state.model.mean() + 1e-9 * direction
        elif attack.direction == "flip":
            direction = self._forger.compute_gradient(task, self._context.index, is_flipped=True)
        return direction / np.linalg.norm(direction)

    def _forge_gradient(
        self, attack: faults.Attack, task: StepTask, gradient: FloatVector
    ) -> FloatVector:
        if isinstance(attack, faults.GradientOffset):
            direction = self._get_direction(attack, task)
            return attack.scale * self._guard.compute_tolerated_size(direction) * direction
        if isinstance(attack, faults.NonFinite):
            return np.sign(gradient) * MAX_SHARE_VALUE
        return self._forger.forge(attack, task, gradient)

    def _forge_mass(self, attack: faults.Attack, task: StepTask) -> None:
        state = self._context.state
        if isinstance(attack, faults.FalseWeight):
            state.ledger.balance[WEIGHT_INDEX] += round(attack.scale * FIXED_POINT_SCALE)
        elif isinstance(attack, faults.ForgedShare):
            mass = attack.scale * self._gradient_norm * self._get_direction(attack, task)
            state.ledger.balance[: len(mass)] += (mass * FIXED_POINT_SCALE).astype(np.int64)
        elif isinstance(attack, faults.LateCancel):
            # The net outflow is large between snapshots, and back to normal at each of them.
            snapshot, period = state.ledger.accounts.snapshot, self._context.limits.audit_rounds
            age = state.progress.position - snapshot.position if snapshot else 0
            size = attack.scale * self._gradient_norm * (age < _CANCELLATION_START * period)
            offset = size * self._get_direction(attack, task) / _SMOOTHING
            state.smoothed_gradient[: len(offset)] = offset

    def _forge_model(
        self, attack: faults.ModelAttack, task: StepTask, model: FloatVector
    ) -> FloatVector:
        if isinstance(attack, faults.ModelScale):
            return attack.scale * model
        if isinstance(attack, faults.Dissensus):
            # Amplifies the difference between two honest workers, which their pulls would reduce.
            return model + attack.scale * (self._pulled_models[1] - self._pulled_models[0])
        if isinstance(attack, faults.NonFinite):
            values = (np.nan, np.inf, np.finfo(np.float32).max)
            return np.full_like(model, values[task.schedule_round % len(values)])
        step_norm = float(np.linalg.norm(model - task.model))
        return model + attack.scale * step_norm * self._get_direction(attack, task)

    def _misbook_pushes(self, attack: faults.Attack | None) -> None:
        """Undo, or add, the effect of each new push on the balance."""
        ledger = self._context.state.ledger
        for entry in reversed(ledger.uncommitted_entries):
            if entry is self._inspected_entry:
                break
            if isinstance(entry, PushSent | PushReceived) and entry.push.share:
                sign = _MISBOOKINGS.get((type(attack), type(entry)), 0)
                if sign and entry.push.generation == ledger.generation:
                    ledger.balance[:] += sign * decode_share(entry.push.share, len(ledger.balance))
        self._inspected_entry = next(reversed(ledger.uncommitted_entries), None)

    def _conceal(self, attack: faults.LedgerAttack) -> None:
        """Alter the latest snapshot, so that its term and its statement do not show the lie."""
        accounts = self._context.state.ledger.accounts
        snapshot = accounts.snapshot
        if snapshot is None or not snapshot.link_flows or attack.concealment == "none":
            return
        if attack.concealment == "silence":
            snapshot.position, snapshot.awaited_peers = 2**30, [-1]
        elif attack.concealment == "incomplete":
            snapshot.awaited_peers = [-1]
        else:
            peers = sorted(snapshot.link_flows)[: 1 if attack.concealment == "one_link" else None]
            excess = (snapshot.sketch.fold_values() - sum(snapshot.link_flows.values())) & MASK_64
            for rank, peer in enumerate(peers):
                part = (excess + rank) // len(peers)
                snapshot.link_flows[peer] = (snapshot.link_flows[peer] + part) & MASK_64


_MISBOOKINGS: dict[tuple[type, type], int] = {
    (faults.SwallowedShare, PushReceived): -1,
    (faults.FalseRefund, PushReceived): 1,
    (faults.RepeatedShare, PushSent): 1,
}
