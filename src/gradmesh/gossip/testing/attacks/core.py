"""The core that attackers run. It skips every limit, and follows the rest of the protocol.

A worker can run one attack on its gradient, one on its ledger and one on its model at a time.
"""

import dataclasses
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector, view_bytes
from gradmesh.gossip.actions import Action, Send
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.messages import Message, Reply, Request
from gradmesh.gossip.response_table import ResponseTable
from gradmesh.gossip.steps import StepResult, StepTask
from gradmesh.gossip.testing.attacks.directions import DirectionSelector
from gradmesh.gossip.testing.attacks.gradients import GradientForger, GradientOracle, SolverFactory
from gradmesh.gossip.testing.attacks.guard import UnlimitedGuard
from gradmesh.gossip.testing.attacks.ledgers import LedgerForger
from gradmesh.gossip.testing.attacks.models import ModelForger
from gradmesh.gossip.testing.attacks.outflows import OutflowAttack, OutflowPlanner
from gradmesh.gossip.tracking import compute_smoothing
from gradmesh.kernels.shares import FIXED_POINT_SCALE, MAX_SHARE_VALUE, WHOLE_FRACTION
from gradmesh.kernels.vectors import PROJECTION_SIZE
from gradmesh.simulation import faults
from gradmesh.simulation.fault_schedule import FaultSchedule

AttackType = TypeVar("AttackType", bound=faults.Attack)


class AttackerCore(WorkerCore):
    """Trains honestly whenever the schedule has no active attack for its worker."""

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
        self._get_schedule = get_schedule
        self._attackers = get_schedule().attacker_indexes
        self._honest_indexes = sorted(set(context.membership.members) - self._attackers)
        oracle = GradientOracle(self._honest_indexes, create_solver)
        self._directions = DirectionSelector(
            context.index, oracle, context.settings.seed, len(model)
        )
        self._gradients = GradientForger(context.index, oracle)
        self._step_count = 1
        self._outflows = OutflowPlanner(context, self._guard, self._directions)
        self._ledgers = LedgerForger(context, self._guard, self._attackers)
        self._models = ModelForger(context, self._guard, self._directions)
        self._gradient_error = np.zeros_like(model)
        self._gradient_norm = 0.0
        self._pending_task: StepTask | None = None
        vars(context.response_table)["write_own_row"] = self._write_response

    def handle_message(self, peer: int, message: Message, now: float) -> None:
        super().handle_message(peer, message, now)
        context = self._context
        if not self._find_attack(faults.Dissensus) or peer in self._attackers:
            return
        if isinstance(message, Reply):
            if message.model and (pulled := context.mixer.pulled_models.get(peer)):
                self._models.note_deviation(peer, pulled.parameters - context.state.model)
        elif message.is_pull and peer in context.neighborhood.links:
            self._exchange._send_request(peer, now, is_pull=True)

    def start_round(self, now: float) -> StepTask | None:
        task = super().start_round(now)
        if task is None:
            return None
        self._pending_task = dataclasses.replace(task, model=task.model.copy())
        if self._find_attack(faults.NonFinite):
            return dataclasses.replace(task, correction=np.zeros_like(task.correction))
        # The attacker steps along its tracker, as if the reported gradient were its own.
        return dataclasses.replace(task, correction=task.correction + self._gradient_error)

    def finish_round(self, result: StepResult, now: float) -> None:
        task, true_gradient = self._pending_task, result.gradient
        assert task is not None
        self._step_count = result.step_count
        if not (self._find_attack(faults.Attack) and self._gradient_norm):
            self._gradient_norm = float(np.linalg.norm(self._get_smoothed_gradient()))
        gradient = self._forge_gradient(task, true_gradient).astype(true_gradient.dtype)
        gradient = gradient.clip(-MAX_SHARE_VALUE / 2, MAX_SHARE_VALUE / 2)
        self._gradient_error += self._update_rate * (
            gradient - true_gradient - self._gradient_error
        )
        if weight_attack := self._find_attack(faults.FalseWeight):
            self._ledgers.create_weight(weight_attack.scale)
        mass_attack = self._find_attack(faults.ForgedShare)
        if mass_attack and not (mass_attack.is_throttled and self._is_balance_suspicious()):
            self._ledgers.create_mass(self._compute_offset(mass_attack, task))
        if model_attack := self._find_attack(faults.ModelAttack):
            self._models.note_round(model_attack, task, result.model)
        if self._find_attack(faults.FalseAccusation):
            for index in self._honest_indexes:
                self._guard.accuse_falsely(index)
        hoarding = self._find_attack(faults.HoardedShare)
        self._guard.push_factor = hoarding.push_factor if hoarding else 1.0
        super().finish_round(dataclasses.replace(result, gradient=gradient), now)
        if gradient_attack := self._find_attack(faults.GradientAttack):
            self._outflows.push_to_more_peers(gradient_attack.extra_pushes)

    def poll(self, now: float) -> list[Action]:
        ledger_attack = self._find_attack(faults.LedgerAttack)
        is_refusing = isinstance(ledger_attack, faults.FalseRefund)
        self._guard.accepted_fraction = 0 if is_refusing else WHOLE_FRACTION
        self._ledgers.misbook_pushes(ledger_attack)
        if ledger_attack:
            self._ledgers.conceal_mass(ledger_attack)
        gradient_attack = self._find_attack(faults.GradientAttack)
        snapshot = self._context.state.ledger.accounts.snapshot
        if gradient_attack and gradient_attack.hides_gradient and snapshot:
            snapshot.declaration = replace(snapshot.declaration, effective_weight=0.01)
        model_attack = self._find_attack(faults.ModelAttack)
        if model_attack:
            self._declare_distant_model()
        actions = super().poll(now)
        for action in actions:
            if ledger_attack and ledger_attack.withholds_receipts and isinstance(action, Send):
                self._ledgers.remove_receipts(action.message)
            if model_attack and isinstance(action, Send) and action.peer not in self._attackers:
                self._replace_model(model_attack, action.peer, action.message)
        return actions

    @property
    def _update_rate(self) -> float:
        return 1 - compute_smoothing(self._context.settings.tracking, self._step_count)

    def _get_smoothed_gradient(self) -> FloatVector:
        state = self._context.state
        return state.smoothed_gradient[: len(state.model)]

    def _find_attack(self, attack_type: type[AttackType]) -> AttackType | None:
        attack = self._get_schedule().find_active(attack_type, self._context.index)
        if attack and attack.period_rounds:
            phase = self._context.state.progress.position % attack.period_rounds
            return attack if 2 * phase < attack.period_rounds else None
        return attack

    def _is_balance_suspicious(self) -> bool:
        """Return whether the balance is above half the limit for an accusation."""
        state = self._context.state
        balance = state.ledger.balance[: len(state.model)] / FIXED_POINT_SCALE
        return self._guard.compute_tolerated_outflow(balance) < 2

    def _compute_offset(self, attack: faults.Attack, task: StepTask) -> FloatVector:
        return attack.scale * self._gradient_norm * self._directions.select_direction(attack, task)

    def _forge_gradient(self, task: StepTask, gradient: FloatVector) -> FloatVector:
        if self._find_attack(faults.NonFinite):
            return np.sign(gradient) * MAX_SHARE_VALUE
        attack = self._find_attack(faults.GradientAttack)
        if isinstance(attack, faults.GradientBias):
            if attack.cancel_rounds and self._outflows.is_snapshot_within(attack.cancel_rounds):
                return gradient
            return gradient + self._compute_offset(attack, task)
        if isinstance(attack, OutflowAttack):
            # This gradient moves the moving average to the planned value in one round.
            smoothed = self._get_smoothed_gradient()
            planned = self._outflows.plan_gradient(attack, task)
            return smoothed + (planned - smoothed) / self._update_rate
        return self._gradients.forge(attack, task, gradient) if attack else gradient

    def _write_response(self, values: tuple[object, ...]) -> None:
        if self._find_attack(faults.FalseResponse):
            false_projection = np.resize([np.inf, np.nan, -1e38, 1e38], PROJECTION_SIZE)
            values = tuple(false_projection if isinstance(v, np.ndarray) else v for v in values)
        ResponseTable.write_own_row(self._context.response_table, values)

    def _declare_distant_model(self) -> None:
        """Use up the outliers that the spread ignores, which raises the limit on pulls."""
        if snapshot := self._context.state.ledger.accounts.snapshot:
            snapshot.declaration = replace(
                snapshot.declaration, model_projection=self._models.distant_projection
            )

    def _replace_model(self, attack: faults.ModelAttack, victim: int, message: Message) -> None:
        if message.model is None or self.published is None:
            return
        model = self.published.model
        with np.errstate(over="ignore", invalid="ignore"):
            forged = self._models.forge_model(attack, victim, model).astype(model.dtype)
        message.model = view_bytes(forged)
        if not isinstance(message, Request):
            message.has_residues = False
