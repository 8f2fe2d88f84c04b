"""Each worker's allowance, with a hotspot's reduced to what its label rate explains.

A hotspot's gradient balances those of all other workers, so its ratio to the scale is the same
whether or not it is multiplied by 10. Only a limit in absolute units separates the two cases: the
label deviation in the manifest times the derivative of a gradient with respect to the label rate.
Each worker measures that derivative on its shard, and combines the estimates of its peers.
"""

import math
from typing import NamedTuple

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.influence.scale import InfluenceScale, Projection
from gradmesh.kernels.vectors import PROJECTION_SIZE

# A hotspot limits its gradient to this multiple of the prediction.
_HEADROOM = 1.3
# A model explains part of a label deviation by the features, so a gradient is about this part.
_EXPECTED_PART = 0.85
# The prediction rises from zero to its full size between these cosines with the expected direction.
_LIMIT_COSINES = (-0.3, 0.0)
# An honest outflow usually has a cosine above 0.5, but an oscillating model can turn it for a time.
_THROTTLE_COSINES = (0.1, 0.5)
# `upper_norm` is this multiple of the upper quartile of the reports.
_PEER_MARGIN = 1.15
# An outflow conveys the label rate if its component along the derivative is this part of the
# prediction. A throttled one grows after it is declared, so less suffices if terms are rare.
_ALIGNED_PART = 0.5
# `capped_norm` grows by at most this factor at each measurement.
_MAX_NORM_GROWTH = 1.02
_MIN_REPORT_COUNT = 7
_MAX_REPORT_COUNT = 17
_MEASUREMENT_INTERVAL_ROUNDS = 16
_REPORT_TYPE = np.dtype("<f2")


class _Sensitivity(NamedTuple):
    """Workers hear different reports, so each judges the others by `upper_norm`.

    An attack can drive a model to a larger derivative, so a throttle uses `capped_norm`.
    """

    direction: Projection
    median_norm: float
    upper_norm: float
    capped_norm: float


class AllowanceTable:
    """Without enough reports of the derivative, the allowances in the manifest apply unchanged.

    Attributes:
        own_report: This worker's latest estimate, which its headers carry.
    """

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._has_hotspots = any(m.is_hotspot for m in context.membership.members.values())
        self._round_count = 0
        self._reports: dict[int, bytes] = {}
        self._sensitivity: _Sensitivity | None = None
        self.own_report = b""

    def start_round(self) -> bool:
        """Return whether the round's solver should measure the derivative."""
        self._round_count += 1
        is_due = self._has_hotspots and self._round_count % _MEASUREMENT_INTERVAL_ROUNDS == 0
        if is_due:
            self._combine_reports()
        return is_due

    def set_own_sensitivity(self, sensitivity: FloatVector) -> None:
        largest = np.finfo(_REPORT_TYPE).max
        self.own_report = sensitivity.clip(-largest, largest).astype(_REPORT_TYPE).tobytes()
        self.add_report(self._context.index, self.own_report)

    def add_report(self, worker: int, report: bytes) -> None:
        if len(report) == PROJECTION_SIZE * _REPORT_TYPE.itemsize:
            self._reports.pop(worker, None)
            self._reports[worker] = report
            if len(self._reports) > _MAX_REPORT_COUNT:
                del self._reports[next(iter(self._reports))]

    def get_limit(
        self, worker: int, scale: InfluenceScale, direction: Projection | None = None
    ) -> float:
        """Return the score to which `worker` must limit a gradient along `direction`, or any."""
        limit = self._context.settings.influence.limit
        granted = limit * self._get_allowance(worker)
        if granted == limit or (sensitivity := self._get_sensitivity(worker)) is None:
            return granted
        norm = sensitivity.median_norm if worker == self._context.index else sensitivity.upper_norm
        predicted = norm * self._get_deviation(worker, sensitivity, direction, _LIMIT_COSINES)
        return min(granted, max(limit, _HEADROOM * predicted / scale.norm))

    def get_peer_margin(self, worker: int, scale: InfluenceScale) -> float:
        """Return the factor by which `get_limit` may exceed the limit that `worker` applies."""
        if (sensitivity := self._get_sensitivity(worker)) is None:
            return 1.0
        largest = self.get_limit(worker, scale) / self._context.settings.influence.limit
        return min(sensitivity.upper_norm / sensitivity.median_norm, largest)

    def get_expected_score(
        self, worker: int, scale: InfluenceScale, direction: Projection
    ) -> float:
        """Return the score that an honest gradient of `worker` along `direction` would have."""
        if (sensitivity := self._get_sensitivity(worker)) is None:
            return self._get_allowance(worker)
        deviation = self._get_deviation(worker, sensitivity, direction, _THROTTLE_COSINES)
        predicted = sensitivity.capped_norm * deviation
        return min(self.get_limit(worker, scale), _EXPECTED_PART * predicted / scale.norm)

    def compute_missing_deviation(
        self, worker: int, scale: InfluenceScale, outflow: Projection
    ) -> float:
        """Return the part of a hotspot's label deviation that its net `outflow` does not convey."""
        if (sensitivity := self._get_sensitivity(worker)) is None:
            return 0.0
        direction, norm = sensitivity.direction, sensitivity.median_norm
        largest = self.get_limit(worker, scale) * scale.norm / norm
        deviation = min(
            max(self._context.membership.members[worker].label_deviation, -largest), largest
        )
        base_rounds = self._context.settings.generations.audit_rounds
        part = _ALIGNED_PART * math.sqrt(base_rounds / self._context.limits.audit_rounds)
        conveyed = float(outflow @ direction / np.linalg.norm(direction)) / (part * norm)
        return deviation * (1 - min(max(conveyed / deviation, 0.0), 1.0))

    def _combine_reports(self) -> None:
        values = np.frombuffer(b"".join(self._reports.values()), _REPORT_TYPE)
        reports = values.reshape(-1, PROJECTION_SIZE).astype(np.float64)
        reports = reports[np.isfinite(reports).all(axis=1) & reports.any(axis=1)]
        if len(reports) >= _MIN_REPORT_COUNT:
            norms = np.linalg.norm(reports, axis=1)
            direction = (reports / norms[:, None]).sum(axis=0)
            median, upper = np.sort(norms)[[len(norms) // 2, 3 * len(norms) // 4]].tolist()
            cap = _MAX_NORM_GROWTH * self._sensitivity.capped_norm if self._sensitivity else median
            self._sensitivity = _Sensitivity(
                direction, median, _PEER_MARGIN * upper, min(cap, median)
            )

    def _get_allowance(self, worker: int) -> float:
        context = self._context
        return context.membership.get_allowance(worker, context.settings.influence.allowances)

    def _get_sensitivity(self, worker: int) -> _Sensitivity | None:
        """Return None for an allowance that the operator set, or that has another reason."""
        membership, config = self._context.membership, self._context.settings.influence
        member = membership.members.get(worker)
        is_derived = worker not in membership.allowances and worker not in config.allowances
        return self._sensitivity if is_derived and member and member.is_hotspot else None

    def _get_deviation(
        self,
        worker: int,
        sensitivity: _Sensitivity,
        direction: Projection | None,
        cosines: tuple[float, float],
    ) -> float:
        """Return the size of the label deviation, or less if it cannot explain `direction`."""
        deviation = self._context.membership.members[worker].label_deviation
        expected, (low, high) = deviation * sensitivity.direction, cosines
        if direction is None or not (squared := (expected @ expected) * (direction @ direction)):
            return abs(deviation)
        cosine = float(expected @ direction) / math.sqrt(squared)
        return abs(deviation) * min(max((cosine - low) / (high - low), 0.0), 1.0)
