"""The directions of an attacker's gradient error. The model moves the opposite way."""

from dataclasses import replace
from functools import partial

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.coalition import AttackTask, Coalition

_PROBE_STEP_COUNT = 8
_ASCENT_DECAY = 0.98
_VARIANCE_DECAY = 0.8
_VARIANCE_INTERVAL_ROUNDS = 4
_NEWTON_RATE = 0.01


def compute_norm(vector: FloatVector) -> float:
    return max(float(np.linalg.norm(vector.astype(np.float64))), 1e-30)


def compute_direction(attacker: Attacker, attack: faults.Attack, task: AttackTask) -> FloatVector:
    """Return a unit vector, which is the same for all colluders."""
    coalition = attacker.coalition

    def compute_unit_vector(_: object) -> FloatVector:
        vector = _compute_target(coalition, attack, task)
        if attack.shape in ("metric", "even"):
            honest, is_even = coalition.average_honest_gradients(task), attack.shape == "even"
            vector = attacker.fold_map.maximize_product(vector, honest, is_even=is_even)
        elif attack.shape == "sign":
            vector = np.sign(vector) * np.sqrt(_estimate_variances(coalition, task))
        return (vector / compute_norm(vector)).astype(task.model.dtype)

    key = attack.direction, attack.shape, attack.has_holdout, attack.damping
    return coalition.update_vector(key, task.position, compute_unit_vector)


def _compute_target(coalition: Coalition, attack: faults.Attack, task: AttackTask) -> FloatVector:
    attackers = coalition.attacker_indexes
    index = None if attack.has_holdout else attackers[task.position % len(attackers)]
    step_index = task.position * _PROBE_STEP_COUNT
    probe = replace(task, step_index=step_index, step_count=_PROBE_STEP_COUNT)
    update_state = partial(
        coalition.update_vector, (attack.direction, attack.has_holdout, attack.damping)
    )

    def add_gradient(total: FloatVector | None) -> FloatVector:
        gradient = coalition.compute_gradient(probe, index)
        return gradient if total is None else _ASCENT_DECAY * total + gradient

    def step_offset(state: FloatVector | None) -> FloatVector:
        """Adam moves `offset` toward `-(H + damping)**-1` times the gradient."""
        state = np.zeros((4, len(task.model)), task.model.dtype) if state is None else state
        average, offset, first, second = state
        gradient = coalition.compute_gradient(replace(probe, model=task.model + offset), index)
        gradient += attack.damping * offset
        first += 0.1 * (gradient - first)
        second += (0.01 if second.any() else 1) * (gradient**2 - second)
        offset -= _NEWTON_RATE * first / (np.sqrt(second) + 1e-5)
        average += 0.1 * (offset - average)
        return state

    match attack.direction:
        case "model":
            return task.model
        case "flip":
            return coalition.compute_gradient(task, index, is_flipped=True)
        case "ascent":
            return -update_state(task.position, add_gradient)
        case "adam_ascent":
            deviations = np.sqrt(_estimate_variances(coalition, task) + 0.01)
            return np.asarray(-update_state(task.position, add_gradient) / deviations)
        case "newton":
            return np.array(update_state(task.position, step_offset)[0])
    noise = coalition.update_vector(
        "noise", 0, lambda _: np.random.default_rng(0).standard_normal(len(task.model), np.float32)
    )
    if attack.direction == "random":
        return noise
    # The variance is proportional to the curvature `h`. A bias `b` costs `b**2 * h / (h + l2)**2`.
    curvatures = _estimate_variances(coalition, task)
    exponent = 1.0 if attack.direction == "low_curvature" else 0.5
    target: FloatVector = np.sign(noise) * np.sqrt(curvatures) / (curvatures + 1) ** exponent
    return target


def _estimate_variances(coalition: Coalition, task: AttackTask) -> FloatVector:
    """Return the variance over the honest workers, relative to its median over used parameters."""
    gradients = coalition.sample_honest_gradients(task)

    def add_variances(average: FloatVector | None) -> FloatVector:
        variances: FloatVector = gradients.var(axis=0) + 1e-30
        # The regularizer's gradient differs between the rows, which are from different rounds.
        variances /= np.median(variances[variances >= 1e-7 * variances.max()])
        return variances if average is None else variances + _VARIANCE_DECAY * (average - variances)

    period = task.position // _VARIANCE_INTERVAL_ROUNDS
    return coalition.update_vector("variances", period, add_variances)
