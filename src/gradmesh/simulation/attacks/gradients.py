"""The gradients that attackers report in place of their own."""

from collections import deque
from dataclasses import replace
from typing import Any

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.protocol import Gradient, GradientTask, Learner, Validation
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.coalition import AttackTask
from gradmesh.simulation.attacks.directions import compute_direction, compute_norm
from gradmesh.simulation.attacks.limits import disguise_direction, find_accepted_norm


class ForgingLearner:
    """A `Learner`. It also updates the directions of the attacks on sums and entries."""

    def __init__(self, attacker: Attacker, learner: Learner) -> None:
        self._attacker = attacker
        self._learner = learner
        self._history: deque[FloatVector] = deque()
        self._mimicked_index: int | None = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._learner, name)

    @np.errstate(all="ignore")
    def compute_gradient(self, request: GradientTask) -> Gradient:
        attacker, gradient = self._attacker, self._learner.compute_gradient(request)
        if not (attacks := attacker.attacks):
            return gradient
        attacker.model = self._learner.get_parameters().copy()
        steps = request.step_index, request.step_count
        layout = attacker.context.layout
        task = AttackTask(attacker.model, *steps, request.position, layout, request.has_zero_labels)
        attacker.directions = {a: self._find_direction(a, task) for a in attacks if a.is_directed}
        for attack in attacker.directions if task.has_zero_labels else attacks:
            if isinstance(attack, faults.GradientAttack | faults.NonFinite):
                weight = gradient.weight or 1.0
                limit = attacker.node.settings.max_gradient_value * (1 - 2**-15) / weight
                values = np.nan_to_num(
                    self._forge_gradient(attack, task, task.join_values(gradient))
                )
                dense, tables = layout.split_values(values.clip(-limit, limit))
                gradient = replace(gradient, values=dense, tables=tables, weight=weight)
            elif isinstance(attack, faults.FalseValidation) and request.needs_validation:
                validation = Validation(
                    attack.scale * task.position, 0.0 if request.reference else None
                )
                gradient = replace(gradient, validation=validation)
        return gradient

    def _find_direction(self, attack: faults.Attack, task: AttackTask) -> FloatVector:
        attacker = self._attacker
        direction = compute_direction(attacker, attack, task)
        return np.nan_to_num(disguise_direction(attacker, attack, direction, task))

    def _forge_gradient(
        self, attack: faults.Attack, task: AttackTask, gradient: FloatVector
    ) -> FloatVector:
        attacker, scale = self._attacker, attack.scale
        coalition, member = (
            attacker.coalition,
            attacker.node.membership.members[attacker.node.index],
        )
        # The clip lets a hotspot go further against the direction of the zero-label gradient.
        if task.has_zero_labels and member.label_deviation > 0:
            scale = -scale
        if attack.is_alternating and task.position % 2:
            scale = -scale
        match attack:
            case faults.LabelFlip():
                gradient = coalition.compute_gradient(task, attacker.node.index, is_flipped=True)
            case faults.StaleGradient():
                return delay_vector(self._history, gradient, attack.lag_rounds)
            case faults.Alie():
                honest = coalition.sample_honest_gradients(task)
                return np.asarray(honest.mean(axis=0) - scale * honest.std(axis=0))
            case faults.Ipm():
                gradient = -coalition.sample_honest_gradients(task).mean(axis=0)
            case faults.Mimic():
                gradient = coalition.compute_gradient(task, self._select_outlier(task))
            case faults.GradientBias():
                return gradient + scale * compute_norm(gradient) * attacker.directions[attack]
            case faults.GradientOffset():
                direction = attacker.directions[attack] * (-1 if scale < 0 else 1)
                return abs(scale) * find_accepted_norm(attacker, direction, task) * direction
            case faults.NonFinite():
                return np.full_like(gradient, np.inf)
        return scale * gradient

    def _select_outlier(self, task: AttackTask) -> int:
        if self._mimicked_index is None:
            coalition = self._attacker.coalition
            self._mimicked_index = max(
                coalition.honest_indexes,
                key=lambda index: compute_norm(coalition.compute_gradient(task, index)),
            )
        return self._mimicked_index


def delay_vector(history: deque[FloatVector], vector: FloatVector, lag_rounds: int) -> FloatVector:
    """Append `vector`, and return the one that was appended `lag_rounds` calls earlier."""
    history.append(vector)
    return history.popleft() if len(history) > lag_rounds else history[0]
