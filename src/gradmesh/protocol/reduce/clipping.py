"""The clip that every parent applies to the pushes of its children, and to its own.

A push may be `influence.limit` times as long as the median of the others predicts. A shard whose
label rate differs from the job's gets more: most of it along the direction that this difference
explains, which is that of the zero-label gradient. journal/clipping.md has the gain of each part.

The length of a sum does not show that of its workers' gradients: they cancel at the optimum, and
add up when they resist an attacker. So each sum reports the medians of its workers, and each
version those of all workers, for the parents that have too few inputs.
"""

import math
import statistics
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gradmesh.kernels.folds import Doubles
from gradmesh.protocol.consensus.roster import Roster
from gradmesh.protocol.consensus.shard_profiles import (
    MAX_COMMON_SCALE,
    MIN_POSITIVE_COUNT,
    compute_max_row_weight,
    compute_min_push_weight,
    count_rows,
)
from gradmesh.protocol.reduce.averages import AverageUpdate
from gradmesh.protocol.reduce.blocks import decode_mean
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.expectations import (
    EARLY_ROUND_COUNT,
    PARALLEL_FACTOR,
    Expectations,
    compute_expectations,
    compute_positive_rate,
    estimate_predicted_rate,
    get_job_profile,
)
from gradmesh.protocol.reduce.fold_layout import get_fold_layout
from gradmesh.protocol.reduce.folding import Fold, fold_vectors
from gradmesh.protocol.reduce.metric import (
    Folds,
    Norm,
    compute_medians,
    compute_products,
    create_norm,
)
from gradmesh.protocol.wire.medians import MAX_MEDIAN, MAX_RADIUS_FACTOR, WorkerMedians
from gradmesh.protocol.wire.pushes import Average, Push
from gradmesh.protocol.wire.vectors import Vector

# As `PARALLEL_FACTOR`, but across the zero-label gradient. A shard's frauds differ from the job's.
# After `EARLY_ROUND_COUNT` rounds, only an unusual `gradient_scale` multiplies it.
# journal/hotspot-allowance.md
_ORTHOGONAL_FACTOR = 0.9
# A shard with the job's label rate can have other frauds than the job, or a hotspot's features.
# So every shard counts as deviating by this fraction of that rate.
_MIN_DEVIATION = 0.5
# Every shard gets the floor, so a larger one would let any attacker exceed `influence.limit`.
_PARALLEL_FLOOR_FACTOR = 1.25
# Only this fraction of a large `gradient_scale` multiplies the limit on growth. With all of it, an
# attacker with private keys did twice the harm to one worker.
_GROWTH_SCALE_FRACTION = 0.3
# A model that fits well has little curvature along itself, so shrinking it harms most. An honest
# shard shrinks it by at most about its own loss.
_SHRINKAGE_FACTOR = 5
# Until an average spans several positive rows, one may be this many times as long as the mean one,
# and it or its absence may add this growth.
# A row with a large weight gets less. journal/rare-positives.md, journal/ceilings-of-the-clip.md
_ROW_LENGTH_FACTOR, _HEAVY_ROW_LENGTH_FACTOR, _ROW_GROWTH = 5.0, 3.5, 16
# An allowance for labels is a multiple of the previous calibration. In the next one, it is at most
# this multiple of the job's rate, so that 5% of the workers cannot lengthen it without end.
_MAX_CALIBRATION_RATIO = 8
# The median worker's scores can be far below the job's, if features identify the hotspots.
# journal/withheld-frauds.md
_MAX_SURPLUS_FACTOR = 2
# The limits are at least this multiple of what the worker at a high rank needs. A loss spike
# decays over about ten rounds. journal/oscillation-clipped-honest-sites.md
_RANK_MARGIN, _RADIUS_FACTOR_DECAY = 2, 0.9
_TINY = 1e-100


class ClipInput(NamedTuple):
    """One push that has a vector.

    Attributes:
        vector: Either all inputs are folded already, or none.
        weights: The objective weight in each of its totals, by worker index.
        loss: The median training loss of its totals, or 0 if it is unknown.
        medians: Those that its aggregator reports.
        average: That of its sender's earlier pushes.
        lengths: Those that its workers have signed.
    """

    vector: Vector | Fold
    weights: Mapping[int, float]
    loss: float = 0.0
    medians: WorkerMedians | None = None
    average: Average | None = None
    lengths: Sequence[float] = ()


class ClipResult(NamedTuple):
    """A factor in [0, 1] and the next average for each input, and the medians of all workers."""

    factors: list[float]
    medians: WorkerMedians | None = None
    averages: Sequence[Average] = ()


class _Measurements(NamedTuple):
    """Each input's signed length along the zero-label gradient, and its length across it.

    Attributes:
        growths: Each input's negated dot product with the model.
        lengths: The Euclidean norm of each input's push alone.
        unit: The norm of the gradient that a label deviation of 1 causes.
        deviation_unit: The same, within `Calibration.max_unit`. It is for the directions across
            that gradient, in which the others' labels do not balance a push.
        surplus_factor: The job's label rate over a lower predicted one. `unit` is that much too
            short, which would clip the positives that raise the scores again.
        euclidean_unit: The Euclidean norm of that gradient's fold.
        median_energies: Those of a worker in each band.
    """

    parallel: Doubles
    orthogonal: Doubles
    growths: Doubles
    lengths: Doubles
    unit: float
    deviation_unit: float
    surplus_factor: float
    euclidean_unit: float
    norm: Norm
    median_energies: Doubles


def create_clip_input(push: Push) -> ClipInput:
    assert push.vector
    totals = [vote.total for vote in push.votes.values() if vote.total and vote.total.weight]
    losses = [total.loss for total in totals if total.loss > 0]
    loss = statistics.median_low(losses or [0.0])
    lengths = [total.length for total in totals]
    return ClipInput(push.vector, push.weights, loss, push.medians, push.average, lengths)


def compute_clip(
    inputs: Sequence[ClipInput], context: RoundContext, *, is_calibration: bool = False
) -> ClipResult:
    """The result has the same bits on every machine."""
    settings, roster = context.settings, context.roster
    if not (inputs and settings.influence.enabled and roster.attacker_count):
        return ClipResult([1.0] * len(inputs))
    if len(inputs) == 1:
        return ClipResult([1.0], inputs[0].medians)
    max_ratio = _MAX_CALIBRATION_RATIO if is_calibration else math.inf
    expected = compute_expectations((item.weights for item in inputs), context, max_ratio)
    votes = _count_votes(inputs, roster.attacker_count)
    # Attackers can control the medians of few workers.
    has_honest_majority = votes.sum() > 2 * roster.attacker_count
    job_medians = None if has_honest_majority else context.clip_state.get_medians(context.term)
    update, measured, decayed = _measure_inputs(
        inputs, expected.weights, votes, job_medians, context, is_calibration
    )
    relative_scales = expected.radius_scales / expected.radius_scales.min()
    limits, rate = settings.influence.limit * relative_scales, compute_positive_rate(context)
    medians = _compute_worker_medians(inputs, measured, expected, votes, update.losses)
    reports = [job_medians or item.medians for item in inputs]
    usual_radii = limits * _predict_norms(measured, expected, votes, reports) + _TINY
    (push_weight,) = compute_medians(update.rates[None], votes)
    profile = get_job_profile(context)
    row_weights = np.minimum(expected.row_weights, compute_max_row_weight(settings, rate, profile))
    row_fractions = push_weight * expected.worker_weights / count_rows(settings)
    if is_calibration:
        row_weights = np.minimum(row_weights, 1)
        row_fractions = np.minimum(
            row_fractions, max_ratio * rate * expected.weights / _ROW_LENGTH_FACTOR
        )
    # A heavy row counts like a label deviation, and a typical one may also enlarge the model.
    row_lengths = np.maximum(
        _ROW_LENGTH_FACTOR * measured.unit * np.minimum(row_weights, 1),
        _HEAVY_ROW_LENGTH_FACTOR * measured.deviation_unit * row_weights,
    )
    radii = np.maximum(usual_radii, row_lengths * row_fractions)
    row_weights = row_fractions * np.minimum(row_weights, profile.row_weight)

    def compute_scores(rows: _Measurements, radius_factor: float) -> Doubles:
        """The factor does not multiply the label allowance, with which a hotspot could raise it."""
        growth_scores = _score_growths(
            rows, expected, job_medians or medians, limits, rate, row_weights
        )
        norm_scores = _score_norms(rows, expected, radius_factor * radii, context)
        scores: Doubles = np.fmax(norm_scores, growth_scores / radius_factor)
        return scores / expected.allowances

    surpluses = (measured.parallel < 0) * expected.surpluses
    label_lengths = PARALLEL_FACTOR * measured.euclidean_unit * surpluses
    scores = compute_scores(measured, 1.0)
    radius_factor = _compute_radius_factor(inputs, scores, label_lengths, context)
    # A score is convex, so it stays below the line between those for the factors 0 and 1.
    before, after = (compute_scores(rows, radius_factor) for rows in (decayed, measured))
    # A push within the usual radius passes also if the radius has fallen below the average.
    rates = np.minimum(update.rates, 1 - settings.tracking.smoothing)
    headroom = np.maximum(1 - before, rates * usual_radii / radii)
    factors = headroom / np.maximum(after - before, headroom)
    max_lengths = _compute_max_sum_length(inputs, roster) * limits * expected.allowances
    max_lengths[[len(item.weights) == 1 for item in inputs]] = math.inf
    factors = np.fmin(factors, (max_lengths + _TINY) / (measured.lengths + _TINY))
    medians = replace(medians, radius_factor=radius_factor)
    return ClipResult(factors.tolist(), medians, update.encode_averages(factors))


def _compute_radius_factor(
    inputs: Sequence[ClipInput], scores: Doubles, label_lengths: Doubles, context: RoundContext
) -> float:
    """Return the factor on all radii, which exceeds 1 if more workers need it than can attack.

    At most `f` of those above the rank attack. Signed lengths must confirm a score: a sum can be
    forged, and a bias that harms many workers lengthens their averages more than their pushes.
    A hotspot's push is always long, so its part of `label_lengths` confirms nothing.
    """
    median_length = statistics.median_low([x for item in inputs for x in item.lengths] or [0.0])
    max_length = context.settings.influence.limit * median_length + _TINY
    factors: list[float] = []
    for item, score, explained in zip(inputs, scores.tolist(), label_lengths.tolist(), strict=True):
        length = statistics.median_low(item.lengths or [0.0]) - explained / len(item.weights)
        length_score = length / max_length
        factors += [_RANK_MARGIN * min(score, length_score)] * len(item.lengths)
    rank = (1 + _RANK_MARGIN) * context.roster.attacker_count
    previous = context.clip_state.medians
    decayed = 1 + _RADIUS_FACTOR_DECAY * (previous.radius_factor - 1) if previous else 1.0
    return min(MAX_RADIUS_FACTOR, max([decayed, *sorted(factors, reverse=True)[rank : rank + 1]]))


def _compute_max_sum_length(inputs: Sequence[ClipInput], roster: Roster) -> float:
    """Return the sum of the signed lengths, without as many as attackers can have inflated.

    It bounds a sum of most workers, whose aggregator could report any medians until it is checked.
    """
    lengths = sorted(length for item in inputs for length in item.lengths)
    has_most_workers = 2 * len(lengths) > len(roster.members)
    return math.fsum(lengths[: -roster.attacker_count]) if has_most_workers else math.inf


def _count_votes(inputs: Sequence[ClipInput], attacker_count: int) -> Doubles:
    """Return each input's weight in the medians: its workers that have rows, up to a limit.

    The largest sum has a majority, and so sets its own radius, only if attackers could otherwise
    have one. They control the medians of sums with up to `2 * attacker_count` workers in all.
    """
    counts = [max(1, sum(map(bool, item.weights.values()))) for item in inputs]
    max_count = max(sorted(counts)[-2], 2 * attacker_count + 1)
    return np.array([min(count, max_count) for count in counts], float)


def _split_norms(measured: _Measurements, expected: Expectations) -> tuple[Doubles, Doubles]:
    """Return the label deviation in each input's direction, and the length that exceeds it."""
    parallel = measured.parallel
    surpluses = measured.surplus_factor * expected.surpluses
    deviations = (parallel < 0) * surpluses + (parallel > 0) * expected.deficits
    excesses = np.abs(parallel) - PARALLEL_FACTOR * measured.unit * deviations
    return deviations, _add_squares(measured.orthogonal, np.maximum(excesses, 0))


def _compute_worker_medians(
    inputs: Sequence[ClipInput],
    measured: _Measurements,
    expected: Expectations,
    votes: Doubles,
    losses: Doubles,
) -> WorkerMedians:
    energies, (_, unexplained) = measured.median_energies, _split_norms(measured, expected)
    norms = unexplained / (expected.weights * expected.radius_scales.min())
    growths = np.abs(measured.growths) / expected.weights
    for index, item in enumerate(inputs):
        if report := item.medians:
            norms[index], growths[index] = (
                _compute_worker_norm(measured.norm, report),
                report.growth,
            )
    losses = np.where(losses > 0, losses, math.inf)
    norm, growth, loss = compute_medians(np.array([norms, growths, losses]), votes)
    fraction = norm / (measured.norm.compute_length(energies) + _TINY)
    values = np.fmin([fraction, growth, loss, *energies], MAX_MEDIAN).tolist()
    return WorkerMedians(tuple(values[3:]), *values[:3])


def _compute_worker_norm(norm: Norm, medians: WorkerMedians) -> float:
    return medians.unexplained_fraction * norm.compute_length(medians.energies)


def _score_norms(
    measured: _Measurements, expected: Expectations, radii: Doubles, context: RoundContext
) -> Doubles:
    """Return each input's length as a multiple of the largest permitted one in its direction."""
    deviations, _ = _split_norms(measured, expected)
    rate, spreads = compute_positive_rate(context), _ORTHOGONAL_FACTOR * expected.spreads
    unscaled = np.maximum(expected.surpluses, expected.deficits)
    if context.plan.position < EARLY_ROUND_COUNT:
        # A new model's gradients turn so fast that the calibration hardly predicts their direction.
        spreads = np.maximum(spreads, PARALLEL_FACTOR * expected.spreads / expected.scales)
    else:
        excesses = np.square(expected.spreads) - np.square(MAX_COMMON_SCALE * unscaled)
        trained = np.sqrt(np.maximum(excesses, np.square(unscaled)))
        spreads = np.minimum(spreads, _ORTHOGONAL_FACTOR * trained * expected.capped_fractions)
    scales = expected.scales / max(1.0, expected.scales.min() / MAX_COMMON_SCALE)
    floors = _MIN_DEVIATION * rate * scales * np.sqrt(expected.weights)
    floors = floors * measured.unit
    # Shifted features lengthen a deviation along the zero-label gradient too.
    deviations = deviations * np.maximum(PARALLEL_FACTOR, spreads / (unscaled + _TINY))
    parallel = np.maximum(measured.unit * deviations, _PARALLEL_FLOOR_FACTOR * floors)
    # Until the model fits them, a shard's positives give a gradient even without a deviation.
    spreads = np.maximum(spreads, _ORTHOGONAL_FACTOR * expected.excess_labels)
    orthogonal = np.maximum(measured.deviation_unit * spreads, _ORTHOGONAL_FACTOR * floors)
    return _add_squares(
        measured.parallel / _add_squares(radii, parallel),
        measured.orthogonal / _add_squares(radii, orthogonal),
    )


def _score_growths(
    measured: _Measurements,
    expected: Expectations,
    medians: WorkerMedians,
    limits: Doubles,
    rate: float,
    row_weights: Doubles,
) -> Doubles:
    """Return how much each input enlarges or shrinks the model, as a multiple of its limit.

    Larger weights lengthen all gradients, and with them every radius. So a push may enlarge the
    model only by the typical loss, which has the unit of a gradient times the model. An honest
    shard does that while the model overfits it. journal/overfitted-shards-were-clipped.md
    """
    weights, growth, loss = expected.weights, medians.growth, medians.loss
    loss_weights = np.maximum(weights, 1) * expected.scales + expected.spreads / (rate or 1.0)
    # While the model learns one shard's own frauds, each of them enlarges it by up to 0.28.
    growth_limit = np.maximum(1 / expected.scales, _GROWTH_SCALE_FRACTION) * max(
        loss, rate * (1 - rate)
    )
    loss_limits = np.where(measured.growths > 0, growth_limit, _SHRINKAGE_FACTOR * loss)
    max_growths: Doubles = limits * growth * weights + loss_limits * loss_weights
    max_growths += _ROW_GROWTH * np.maximum(row_weights - rate * weights / MIN_POSITIVE_COUNT, 0)
    return np.abs(measured.growths) / (max_growths + _TINY)


def _add_squares(first: Doubles, second: Doubles) -> Doubles:
    """Return the root of the sum. The bits of `np.hypot` depend on the C library."""
    return np.sqrt(first * first + second * second)


def _measure_inputs(
    inputs: Sequence[ClipInput],
    weights: Doubles,
    votes: Doubles,
    job_medians: WorkerMedians | None,
    context: RoundContext,
    is_calibration: bool,
) -> tuple[AverageUpdate, _Measurements, _Measurements]:
    """Measure each input's next average with its whole push, and without it."""
    calibration = context.clip_state.calibration
    layout, folds = get_fold_layout(context), _fold_inputs(inputs, context)
    values, growths, min_energies, lengths = map(np.array, zip(*folds, strict=True))
    losses = np.minimum([item.loss for item in inputs], MAX_MEDIAN)
    pushes, averages = Folds(values, growths, min_energies), [item.average for item in inputs]
    rate, profile = compute_positive_rate(context), get_job_profile(context)
    min_rate = compute_min_push_weight(context.settings, rate, profile)
    update = AverageUpdate(averages, pushes, weights, losses, min_rate)
    reference, count = np.zeros((1, layout.size), np.float32), len(inputs)
    if calibration:
        vector = Vector(calibration.share, calibration.shift)
        reference[:] = decode_mean(vector, 1, layout.size, np.float32)
    last = Folds(reference, np.zeros(1), np.zeros((1, layout.band_count)))
    groups = update.add_pushes(np.ones(count)), update.decayed, last
    rows = Folds(
        *(np.concatenate([getattr(group, name) for group in groups]) for name in Folds._fields)
    )
    energies, cross_products = compute_products(rows, values, layout)
    worker_energies = energies[:count] / weights[:, None]
    for row, item in zip(worker_energies, inputs, strict=True):
        row[:] = item.medians.energies if item.medians else row
    median_energies = compute_medians(worker_energies.T, votes)
    norm = create_norm(job_medians.energies if job_medians else median_energies, layout)
    length = norm.compute_length(energies[-1])
    parallel = norm.add_bands(cross_products) * (1 / length if length else 0.0)
    orthogonal = np.sqrt(np.maximum(norm.add_bands(energies) - parallel * parallel, 0))
    predicted_rate, fraction = estimate_predicted_rate(context) or 1.0, 1.0
    euclidean_unit = math.sqrt(math.fsum(energies[-1].tolist())) / predicted_rate
    if calibration and calibration.max_unit and length:
        fraction = min(1.0, calibration.max_unit / euclidean_unit)
    surplus_factor = 1.0
    if calibration and calibration.predicted_rate and not is_calibration:
        surplus_factor = min(predicted_rate / calibration.predicted_rate, _MAX_SURPLUS_FACTOR)
    shared = (
        lengths,
        length / predicted_rate,
        fraction * length / predicted_rate,
        surplus_factor,
        euclidean_unit,
        norm,
        median_energies,
    )
    whole, decayed = (
        _Measurements(parallel[part], orthogonal[part], rows.growths[part], *shared)
        for part in (slice(count), slice(count, 2 * count))
    )
    return update, whole, decayed


def prepare_clip(push: Push, context: RoundContext) -> None:
    """Fold a valid push while others are missing, so that `compute_clip` finds that result."""
    if push.vector and context.settings.influence.enabled and context.roster.attacker_count:
        _fold_inputs([ClipInput(push.vector, push.weights)], context)


def _fold_inputs(inputs: Sequence[ClipInput], context: RoundContext) -> list[Fold]:
    vectors = [item.vector for item in inputs if isinstance(item.vector, Vector)]
    if not vectors:
        return [item.vector for item in inputs if isinstance(item.vector, Fold)]
    workers = [min(item.weights) if len(item.weights) == 1 else None for item in inputs]
    calibration, layout = context.clip_state.calibration, get_fold_layout(context)
    return fold_vectors(vectors, workers, layout, calibration.model_share if calibration else None)


def _predict_norms(
    measured: _Measurements,
    expected: Expectations,
    votes: Doubles,
    reports: Sequence[WorkerMedians | None],
) -> Doubles:
    """Return the unexplained norm that the inputs typically have, converted to each one's weight.

    A norm grows at most in proportion to the weight, and at least with its square root. The
    conversion takes the upper bound, and the medians of an input's workers limit the result.
    """
    weights, (_, norms) = expected.weights, _split_norms(measured, expected)
    sizes = np.maximum(weights, 1)
    ratios = sizes[:, None] / weights
    # At the optimum all gradients cancel, so a sum of most workers is as short as that of the rest.
    remainders = np.maximum(1 - weights / math.fsum(weights.tolist()), _TINY)
    predictions = norms * np.maximum(ratios, np.sqrt(np.minimum(ratios / remainders, 1)))
    for column, report in zip(predictions.T, reports, strict=True):
        if report:
            norm = expected.radius_scales.min() * _compute_worker_norm(measured.norm, report)
            column.clip(norm * np.sqrt(sizes), norm * sizes, out=column)
    return compute_medians(predictions, votes)
