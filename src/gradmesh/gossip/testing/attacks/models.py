"""The models that attackers serve in place of their own."""

from collections import deque

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.steps import StepTask
from gradmesh.gossip.testing.attacks.directions import DirectionSelector, normalize_vector
from gradmesh.gossip.testing.attacks.gradients import delay_vector
from gradmesh.gossip.testing.attacks.guard import UnlimitedGuard
from gradmesh.kernels.vectors import PROJECTION_SIZE, summarize_vector
from gradmesh.simulation import faults

_NON_FINITE_VALUES = (np.nan, np.inf, np.finfo(np.float32).max)
_DECLARED_DISTANCE = 1e6


class ModelForger:
    """The attacker keeps a true model, so that it knows what the victims have.

    Attributes:
        distant_projection: The model to declare. It confirms the direction of the latest forgery.
    """

    def __init__(
        self, context: WorkerContext, guard: UnlimitedGuard, directions: DirectionSelector
    ) -> None:
        self._context = context
        self._guard = guard
        self._directions = directions
        self._step_norm = 0.0
        self._direction: FloatVector = np.zeros(len(context.state.model))
        self._history: deque[FloatVector] = deque()
        self._stale_model: FloatVector | None = None
        self._deviations: dict[int, FloatVector] = {}
        self._call_count = 0
        self.distant_projection = (_DECLARED_DISTANCE,) * PROJECTION_SIZE

    def note_round(self, attack: faults.ModelAttack, task: StepTask, model: FloatVector) -> None:
        self._step_norm = max(self._step_norm, float(np.linalg.norm(model - task.model)))
        self._direction = self._directions.select_direction(attack, task)
        if isinstance(attack, faults.StaleModel):
            self._stale_model = delay_vector(self._history, model, attack.lag_rounds)

    def note_deviation(self, peer: int, deviation: FloatVector) -> None:
        """Store the difference between the model of `peer` and the attacker's own."""
        self._deviations.pop(peer, None)
        self._deviations[peer] = deviation

    def forge_model(
        self, attack: faults.ModelAttack, victim: int, model: FloatVector
    ) -> FloatVector:
        forged = self._compute_model(attack, victim, model)
        offset = summarize_vector(forged.astype(model.dtype), model).projection
        if np.isfinite(offset).all() and offset.any():
            self.distant_projection = tuple(
                (_DECLARED_DISTANCE * normalize_vector(offset)).tolist()
            )
        return forged

    def _compute_model(
        self, attack: faults.ModelAttack, victim: int, model: FloatVector
    ) -> FloatVector:
        self._call_count += 1
        match attack:
            case faults.ModelScale():
                return attack.scale * model
            case faults.ModelOffset():
                return model + attack.scale * self._step_norm * self._direction
            case faults.ModelDrift():
                distance = attack.scale * self._guard.compute_tolerated_distance()
                direction = self._direction
                if attack.has_decoy:
                    decoy = self._find_median_direction(victim)
                    direction = self._directions.replace_projection(direction, decoy)
                return model + distance * direction
            case faults.Dissensus():
                # A victim that accepts no connection cannot be pulled from.
                latest = next(reversed(self._deviations.values()), 0.0)
                return model + attack.scale * self._deviations.get(victim, latest)
            case faults.NonFinite():
                value = _NON_FINITE_VALUES[self._call_count % len(_NON_FINITE_VALUES)]
                return np.full_like(model, value)
        return model if self._stale_model is None else self._stale_model

    def _find_median_direction(self, victim: int) -> FloatVector:
        """Return the unit vector from the declared model of `victim` to the roots' median."""
        models = self._context.audit_table.rows["model_projection"].astype(np.float64)
        roots = sorted(self._context.membership.find_root_workers())
        return normalize_vector(np.median(models[roots], axis=0) - models[victim])
