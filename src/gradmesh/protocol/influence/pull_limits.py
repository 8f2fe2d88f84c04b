"""Limits the displacement that one peer's models can cause.

A limit must not grow with the displacement that an attack causes, or the attack amplifies itself.
So it has two parts: the size of this worker's own local steps, which is what separates honest
models, and the distance toward the median model, which lets a distant worker or site catch up.
Limiting a pull slows the mixing, and never changes the objective.
"""

import math
from collections import Counter

from gradmesh.arrays import FloatVector
from gradmesh.kernels.vectors import summarize_vector
from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.influence.declared_models import DeclaredModels
from gradmesh.protocol.influence.scale import Projection

# One pull moves the model by at most this multiple of `influence.limit` rounds of local steps.
_STEP_LIMIT = 1 / 3
_STEP_SAMPLE_INTERVAL_ROUNDS = 4
_STEP_SMOOTHING = 0.5
# These two are multiples of the distance that an honest model is expected to stay within.
_REFUSAL_DISTANCE = 8
_CONSENSUS_BUDGET = 8
# A peer with a distant model exhausts its budget in this many pulls.
_MIN_CONSENSUS_PULL_COUNT = 4
_REPORTED_REFUSAL_COUNT = 12


class PullLimiter:
    """Decides which fraction of the difference to a pulled model is mixed."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self.declared_models = DeclaredModels(context)
        self._round_count = 0
        self._step_start: Projection | None = None
        self._step_norm = 0.0
        self._refusal_counts: Counter[int] = Counter()
        self._consensus_totals: dict[int, float] = {}
        self._consensus_budget = 0.0

    @property
    def step_radius(self) -> float:
        """The distance up to which a model in any direction has its full mixing weight."""
        settings = self._context.settings
        displacement = _STEP_LIMIT * settings.influence.limit * self._step_norm
        return displacement / settings.tracking.mixing_weight

    def start_steps(self, model: FloatVector) -> None:
        is_sampled = self._round_count % _STEP_SAMPLE_INTERVAL_ROUNDS == 0
        self._step_start = summarize_vector(model).projection if is_sampled else None
        self._round_count += 1
        self._consensus_totals, self._consensus_budget = {}, 0.0

    def finish_steps(self, model: FloatVector, direction_scale: float) -> None:
        """Measure the steps without their damping, which the peers' steps may not have."""
        if self._step_start is not None:
            step = summarize_vector(model).projection - self._step_start
            norm = math.sqrt(step.dot(step)) / direction_scale
            self._step_norm = max(norm, norm + _STEP_SMOOTHING * (self._step_norm - norm))

    def limit_pull(self, peer: int, model: FloatVector) -> float:
        """Return the factor for the mixing weight of `peer`'s model."""
        context = self._context
        if peer in context.sole_sources:
            return 1.0
        difference = summarize_vector(model, context.state.model)
        distance, radius = math.sqrt(difference.squared_norm), self.step_radius
        honest_distance = radius + self.declared_models.spread
        is_refused = not distance <= _REFUSAL_DISTANCE * honest_distance
        self._count_refusal(peer, is_refused=is_refused)
        if context.state.progress.position >= context.end_position:
            # No snapshot follows, so the spread cannot grow. But no gradient undoes a displacement.
            radius = honest_distance
            is_refused |= not self._charge_budget(peer, distance, honest_distance)
        elif distance > radius and not is_refused:
            radius += self.declared_models.measure_median_distance(difference.projection / distance)
        if is_refused:
            return 0.0
        return 1.0 if distance <= radius else radius / distance

    def has_exhausted_budget(self, peer: int) -> bool:
        """Return whether the consensus phase no longer mixes the models of `peer`."""
        return self._consensus_totals.get(peer, 0.0) > self._consensus_budget

    def _charge_budget(self, peer: int, distance: float, honest_distance: float) -> bool:
        """Count a pull of the consensus phase, and return whether any budget was left for it."""
        self._consensus_budget = max(self._consensus_budget, _CONSENSUS_BUDGET * honest_distance)
        if self.has_exhausted_budget(peer):
            return False
        max_charge = self._consensus_budget / _MIN_CONSENSUS_PULL_COUNT
        charge = min(max_charge, self._context.mixer.mixing_weight * distance)
        self._consensus_totals[peer] = self._consensus_totals.get(peer, 0.0) + charge
        return True

    def _count_refusal(self, peer: int, *, is_refused: bool) -> None:
        if not is_refused:
            self._refusal_counts.pop(peer, None)
            return
        self._refusal_counts[peer] += 1
        if self._refusal_counts[peer] == _REPORTED_REFUSAL_COUNT:
            message = f"worker {peer}: its models are far from the other workers' and are not mixed"
            self._context.log("refused_model", message, is_warning=True)
