"""Each worker's allowance, with a hotspot's reduced to what its label rate explains.

A hotspot's gradient balances those of all other workers, so its ratio to the scale is the same
whether or not it is multiplied by 10. Only a limit in absolute units separates the two cases: the
label deviation in the manifest times the derivative of a gradient with respect to the label rate.
Each worker measures that derivative on its shard, and uses the median of its peers' norms.
"""

import math
import statistics

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.influence.scale import InfluenceScale, Projection

# A hotspot limits its gradient to this multiple of the prediction.
_HEADROOM = 1.3
# A model explains part of a label deviation by the features, so a gradient is about this part.
_EXPECTED_PART = 0.85
# The prediction falls to zero between a cosine of 0 and this one with the expected direction.
_OPPOSITE_COSINE = -0.3
_MIN_REPORT_COUNT = 5
_MAX_REPORT_COUNT = 17
_MEASUREMENT_INTERVAL_ROUNDS = 16


class AllowanceTable:
    """Without enough reports of the derivative, the allowances in the manifest apply unchanged.

    Attributes:
        own_norm: The norm of this worker's latest estimate, which its headers carry.
    """

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._has_hotspots = any(m.label_deviation for m in context.membership.members.values())
        self._round_count = 0
        self._own_sensitivity: FloatVector | None = None
        self._reported_norms: dict[int, float] = {}
        self.own_norm: float | None = None

    def schedule_measurement(self) -> bool:
        """Count a round, and return whether its solver should measure the derivative."""
        self._round_count += 1
        return self._has_hotspots and self._round_count % _MEASUREMENT_INTERVAL_ROUNDS == 0

    def set_own_sensitivity(self, sensitivity: FloatVector) -> None:
        self._own_sensitivity, self.own_norm = sensitivity, float(np.linalg.norm(sensitivity))
        self.add_report(self._context.index, self.own_norm)

    def add_report(self, worker: int, norm: float) -> None:
        if 0 < norm < math.inf:
            self._reported_norms.pop(worker, None)
            self._reported_norms[worker] = norm
            if len(self._reported_norms) > _MAX_REPORT_COUNT:
                del self._reported_norms[next(iter(self._reported_norms))]

    def get_limit(
        self, worker: int, scale: InfluenceScale, direction: Projection | None = None
    ) -> float:
        """Return the score to which `worker` must limit a gradient along `direction`, or any."""
        limit = self._context.settings.influence.limit
        granted = limit * self._get_allowance(worker)
        predicted = self._predict_gradient_norm(worker, direction)
        if predicted is None:
            return granted
        return min(granted, max(limit, _HEADROOM * predicted / scale.norm))

    def get_expected_score(
        self, worker: int, scale: InfluenceScale, direction: Projection
    ) -> float:
        """Return the score that an honest gradient of `worker` along `direction` would have."""
        predicted = self._predict_gradient_norm(worker, direction)
        if predicted is None:
            return self._get_allowance(worker)
        return min(self.get_limit(worker, scale), _EXPECTED_PART * predicted / scale.norm)

    def _get_allowance(self, worker: int) -> float:
        context = self._context
        return context.membership.get_allowance(worker, context.settings.influence.allowances)

    def _predict_gradient_norm(self, worker: int, direction: Projection | None) -> float | None:
        """Return None for an allowance that the operator set, or that has another reason."""
        context, member = self._context, self._context.membership.members.get(worker)
        if (
            not (member and member.label_deviation)
            or len(self._reported_norms) < _MIN_REPORT_COUNT
            or worker in context.membership.allowances
            or worker in context.settings.influence.allowances
        ):
            return None
        norm = abs(member.label_deviation) * statistics.median(self._reported_norms.values())
        if direction is None or self._own_sensitivity is None:
            return norm
        expected = member.label_deviation * self._own_sensitivity
        magnitude = math.sqrt((expected @ expected) * (direction @ direction))
        cosine = float(expected @ direction) / max(magnitude, 1e-30)
        return norm * min(1.0, max(0.0, 1 - cosine / _OPPOSITE_COSINE))
