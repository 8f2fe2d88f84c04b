"""The effective node count and the mixing of a periodic schedule, in synchronous rounds.

For `X' = R X - a S Y` and `Y' = C Y + G' - G` with diagonal `S`, let `pi_t = R_t^T pi_{t+1}` and
`D_t = S_t pi_{t+1} + C_t^T D_{t+1}`. Then `b_t = D_t - D_{t+1}` has the lifetime weight of each
worker's gradient from round `t`, and the effective node count is `mean(sum b)^2 / mean(|b|^2)`.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import cycle, islice

import numpy as np
from numpy.typing import NDArray

from gradmesh.gossip.gossip import Indexes
from gradmesh.gossip.tracking import DirectionScaler

Values = NDArray[np.float64]

MAX_ROUND_COUNT = 50_000
WEIGHT_TOLERANCE = 0.02
_STEP_SIZE = 0.05
_MIXED_DISTANCE = 0.25


@dataclass(frozen=True, slots=True)
class PlannedRound:
    """Worker `i` pulls from `peers[i]` and pushes to it. A worker without a link has itself."""

    peers: Indexes
    mixing_weights: Values | float
    push_fractions: Values | float
    direction_scales: Values | float = 1.0


def scale_directions(period: Sequence[PlannedRound], relayed_counts: Values) -> list[PlannedRound]:
    """Add the `direction_scales` that workers use in the second repetition of `period`."""
    scaler, weights, scaled = DirectionScaler(), np.ones(len(relayed_counts)), []
    for step in (*period, *period):
        scaled.append(replace(step, direction_scales=scaler.update_scale(weights, relayed_counts)))
        weights = _push_values(weights, step.peers, step.push_fractions)
    return scaled[len(period) :]


def compute_effective_node_count(period: Sequence[PlannedRound]) -> float:
    """Repeat `period` backward in time until the result no longer changes."""
    worker_count = len(period[0].peers)
    influence = np.full(worker_count, 1 / worker_count)
    remaining_weights = np.zeros(worker_count)
    node_count = math.inf
    for _ in range(math.ceil(MAX_ROUND_COUNT / len(period))):
        total = square_sum = 0.0
        for step in reversed(period):
            later = remaining_weights - remaining_weights.mean()
            remaining_weights = _pull_values(later, step.peers, step.push_fractions)
            remaining_weights += step.direction_scales * influence
            weights = remaining_weights - later
            total, square_sum = total + weights.sum(), square_sum + weights @ weights
            influence = _push_values(influence, step.peers, step.mixing_weights)
        previous, node_count = node_count, total * total / (square_sum * len(period))
        if math.isclose(node_count, previous, rel_tol=1e-9):
            break
    return node_count


def compute_mixing_rounds(period: Sequence[PlannedRound], workers: Sequence[int]) -> int:
    """Return the mixing time of the slower of the pulls and the pushes, from any of `workers`.

    That is the number of rounds until the total variation distance between the walks is 1/4.
    """
    distributions = _create_unit_vectors(len(period[0].peers), workers)
    for round_count, step in enumerate(islice(cycle(period), MAX_ROUND_COUNT)):
        distances = np.abs(distributions[:, None] - distributions).sum(axis=2) / 2
        if distances.max() <= _MIXED_DISTANCE:
            return round_count
        fractions = np.minimum(step.mixing_weights, step.push_fractions)
        distributions = _push_values(distributions, step.peers, fractions)
    return MAX_ROUND_COUNT


def compute_required_rounds(
    period: Sequence[PlannedRound], workers: Sequence[int], smoothing: float
) -> int:
    """Return the rounds until every model gives `workers` their weight, within the tolerance.

    Worker `i` has the loss `|x - e_i|**2 / 2`, so coordinate `i` of a model is its weight there.
    """
    worker_count = len(period[0].peers)
    centers = worker_count * _create_unit_vectors(worker_count, workers)
    models, smoothed, balances = np.zeros((3, *centers.shape))
    for round_count, step in enumerate(islice(cycle(period), MAX_ROUND_COUNT)):
        if np.abs(models - 1).max() <= WEIGHT_TOLERANCE:
            return round_count
        models = _pull_values(models, step.peers, step.mixing_weights)
        gradients = models - centers
        models -= _STEP_SIZE * step.direction_scales * (gradients + balances)
        smoothed = smoothing * smoothed + (1 - smoothing) * gradients
        balances = _push_values(smoothed + balances, step.peers, step.push_fractions) - smoothed
    return MAX_ROUND_COUNT


def _pull_values(values: Values, peers: Indexes, weights: Values | float) -> Values:
    """Apply a row-stochastic matrix along the last axis."""
    return values + weights * (values[..., peers] - values)


def _push_values(values: Values, peers: Indexes, fractions: Values | float) -> Values:
    """Apply the transpose of the matrix in `_pull_values`."""
    shares = fractions * values
    destinations = np.arange(0, values.size, len(peers))[:, None] + peers
    received = np.bincount(destinations.ravel(), shares.ravel(), values.size)
    return values - shares + received.reshape(values.shape)


def _create_unit_vectors(worker_count: int, workers: Sequence[int]) -> Values:
    return np.equal.outer(workers, np.arange(worker_count)).astype(np.float64)
