"""Measures the outflow that the audit terms do not show, and damps the correction by it.

A response to a challenge counts only up to the size that its author may have. What a worker has
hidden is in the others' balances, so the responses then do not sum to zero, whether it lies, is
silent or responds truthfully.

The sum names nobody. Every worker therefore scales its correction down, which scales the hidden
bias by as much. The ledger is unchanged. See journal/hidden-outflow.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.gossip import Rows
from gradmesh.gossip.influence.challenges import Responses
from gradmesh.gossip.influence.flow_limits import ACCUSATION_LIMIT
from gradmesh.gossip.influence.scale import InfluenceScale, select_quantile
from gradmesh.gossip.term_vectors import copy_balance
from gradmesh.kernels.sketches import Sketch

_Array = NDArray[np.float64]

# A response counts up to the limit without an allowance, or up to this multiple of its term's norm.
_NORM_MARGIN = 1.2
# Two projections of one vector differ in norm by about an eighth. For a hotspot or a sum, that can
# exceed the tolerance, so this margin applies.
_WIDE_NORM_MARGIN = 1.6
# Samples count up to this part of the tracker sum twice, or not at all.
_IN_FLIGHT_PART = 0.65
# A sum may be this part of the limit for each tolerated liar.
_TOLERANCE = 1 / 3
# The correction is unused from this multiple of the tolerance on. Larger sums cannot be measured.
_MAX_EXCESS = 10.0
# The factor grows by at most this much for each snapshot, so a pause in an attack gains little.
_RECOVERY_STEP = 0.125
# Colluders can have one of them quarantined on purpose, so that restores the factor only rarely.
_INITIAL_EXCUSE_COUNT = 2
_SNAPSHOTS_PER_EXCUSE = 16
_MIN_NORM = 1e-30


class CorrectionDamper:
    """Sets `Progress.correction_factor`."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._measured_index = self._excused_index = self._excuse_count = 0
        self._measured_factor = self._max_factor = context.state.progress.correction_factor
        self._checked_sketch, self._private_norm = Sketch(), 0.0

    def note_quarantine(self) -> None:
        """Attribute the evidence so far to the quarantined worker, whose mass a reset removes."""
        state, index = self._context.state, self._context.state.ledger.snapshot_index
        max_count = _INITIAL_EXCUSE_COUNT + index // _SNAPSHOTS_PER_EXCUSE
        if index > self._excused_index and self._excuse_count < max_count:
            self._excused_index, self._excuse_count = index, self._excuse_count + 1
            self._measured_factor = self._max_factor = state.progress.correction_factor = 1.0

    def update_factor(self, responses: Responses, scale: InfluenceScale, now: float) -> None:
        """A decrease applies at once. An increase waits until no more responses can count."""
        progress, index = self._context.state.progress, responses.snapshot_index
        if index < self._measured_index or index <= self._excused_index:
            return
        excess = min(max(self._compute_excess(responses, scale), 1.0), _MAX_EXCESS)
        # One forged row can cause an excess, and a sample of the rows would often miss it.
        if excess > 1 and not self._context.response_table.verify_rows(responses.workers, now):
            return
        if index > self._measured_index:
            self._max_factor = min(
                self._measured_factor, progress.correction_factor + _RECOVERY_STEP
            )
        self._measured_index = index
        self._measured_factor = (_MAX_EXCESS / excess - 1) / (_MAX_EXCESS - 1)
        self._apply_factor(f"snapshot {index}")

    def check_own_balance(self, scale: InfluenceScale, private_seed: int) -> None:
        """Drop a correction that is mostly hidden, before a challenge can measure it."""
        ledger, limit = self._context.state.ledger, self._context.settings.influence.limit
        # This also runs in every tick, of which a long round has hundreds.
        if ledger.balance_sketch != self._checked_sketch:
            private = copy_balance(ledger.balance, ledger.support).compute_projection(private_seed)
            self._checked_sketch = ledger.balance_sketch
            self._private_norm = math.sqrt(private @ private)
        public = ledger.balance_sketch.convert_values()[:-1]
        explained = _WIDE_NORM_MARGIN * math.sqrt(public @ public)
        if self._private_norm > explained + limit * scale.norm:
            self._measured_factor = self._max_factor = 0.0
            self._apply_factor("this worker's balance")

    def adjust_label_shift(self, shift: float) -> float:
        """As far as the correction is unused, move the shard's label rate to the job's instead."""
        context, factor = self._context, self._context.state.progress.correction_factor
        if factor == 1 or not context.is_member:
            return shift
        members = context.membership.members
        mean_deviation = sum(member.label_deviation for member in members.values()) / len(members)
        own_shift = mean_deviation - members[context.index].label_deviation
        return factor * shift + (1 - factor) * own_shift

    def _apply_factor(self, source: str) -> None:
        progress = self._context.state.progress
        if self._measured_factor < 1 and progress.correction_factor == 1:
            message = f"{source} has mass that no audit term shows; damping the correction"
            self._context.log_event("hidden_outflow", message, is_warning=True)
        progress.correction_factor = factor = min(self._measured_factor, self._max_factor)
        progress.min_correction_factor = min(progress.min_correction_factor, factor)

    def _compute_excess(self, responses: Responses, scale: InfluenceScale) -> float:
        """Return the sum that honest workers cannot explain, divided by the tolerance."""
        context, config = self._context, self._context.settings.influence
        workers = range(len(context.heartbeats.rows))
        allowances = np.array(
            [context.membership.get_allowance(w, config.allowances) for w in workers]
        )
        public_terms = _sanitize_vectors(responses.public_terms)
        public_norms = _compute_norms(public_terms)
        limit = config.limit * max(scale.norm, float(select_quantile(public_norms)))
        # A falling scale can leave an honest term far above the limit, where no liar can stay.
        is_large = (allowances[responses.workers] > 1) | (public_norms > ACCUSATION_LIMIT * limit)
        margins = np.where(is_large, _WIDE_NORM_MARGIN, _NORM_MARGIN)
        max_norms = np.maximum(margins * public_norms, limit)
        terms = _clip_vectors(_sanitize_vectors(responses.rows["term"]), max_norms)
        # The workers that have not responded are missing from both sums.
        remainder = _measure_sum(terms) - _WIDE_NORM_MARGIN * _measure_sum(public_terms)
        if responses.snapshot_index > self._excused_index + 1:
            sampled = self._compute_sample_remainder(responses, max_norms, limit * allowances)
            remainder = max(remainder, sampled)
        return remainder / (_TOLERANCE * context.limits.tolerated_count * limit)

    def _compute_sample_remainder(
        self, responses: Responses, max_term_norms: _Array, limits: _Array
    ) -> float:
        """Samples are no consistent cut, so they sum to zero only on average."""
        context, rows, own_limits = self._context, responses.rows, limits[responses.workers]
        max_norms = np.maximum(max_term_norms, own_limits)
        samples = _clip_vectors(_sanitize_vectors(rows["sample"]), max_norms)
        # One sample can understate how much a hotspot's balance has varied.
        min_deviations = own_limits / context.settings.influence.limit
        deviations = np.maximum(_compute_norms(samples - samples.mean(axis=0)), min_deviations)
        snapshots = context.state.ledger.accounts.list_snapshots()
        first_generation = snapshots[0].generation if snapshots else 0
        is_missing = context.heartbeats.rows["generation"] >= first_generation
        is_missing[responses.workers[rows["has_sample"]]] = False
        return (
            _measure_sum(samples)
            - _IN_FLIGHT_PART * self._estimate_tracker_sum(rows, max_norms)
            - _WIDE_NORM_MARGIN * math.sqrt(deviations @ deviations)
            - float(limits[is_missing].sum())
        )

    def _estimate_tracker_sum(self, rows: Rows, max_norms: _Array) -> float:
        """It equals the gradient sum, whereas a bias moves the two in opposite directions."""
        trackers = _sanitize_vectors(rows["tracker"])
        honest_rank = max(0, len(rows) - 1 - self._context.limits.tolerated_count)
        trackers = _clip_vectors(trackers, np.sort(_compute_norms(trackers))[honest_rank])
        gradients = _clip_vectors(_sanitize_vectors(rows["gradient"]), max_norms)
        return math.sqrt(max(trackers.sum(axis=0) @ gradients.sum(axis=0), 0.0))


def _sanitize_vectors(vectors: NDArray[np.float32]) -> _Array:
    return np.where(np.isfinite(vectors), vectors, np.float64(0))


def _compute_norms(vectors: _Array) -> _Array:
    norms: _Array = np.sqrt(np.vecdot(vectors, vectors))
    return norms


def _clip_vectors(vectors: _Array, max_norms: _Array) -> _Array:
    norms = np.maximum(_compute_norms(vectors), _MIN_NORM)
    return np.minimum(max_norms / norms, 1)[:, None] * vectors


def _measure_sum(vectors: _Array) -> float:
    return float(_compute_norms(vectors.sum(axis=0)))
