"""The fold of the zero-label gradient and a copy of the model, which the clip gets from the log.

The former tells the clip which direction and length an unusual label rate explains. Gradients alone
cannot: the others' sum opposes a hotspot and an attacker alike. Workers attach both to the push of
a round in which they are due, and parents average them with a clip.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.kernels.matrices import sum_squares
from gradmesh.kernels.vectors import compute_magnitude
from gradmesh.protocol.consensus.shard_profiles import get_label_rate
from gradmesh.protocol.reduce.blocks import (
    check_share,
    decode_mean,
    encode_parts,
    encode_vector,
    list_push_bits,
    sketch_vector,
)
from gradmesh.protocol.reduce.clipping import ClipInput, compute_clip, create_clip_input
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.expectations import (
    EARLY_ROUND_COUNT,
    compute_positive_rate,
    estimate_predicted_rate,
    get_job_profile,
)
from gradmesh.protocol.reduce.fold_layout import FoldLayout, get_fold_layout
from gradmesh.protocol.reduce.folding import Fold, fold_vectors
from gradmesh.protocol.reduce.metric import compute_medians
from gradmesh.protocol.wire.learning import Gradient
from gradmesh.protocol.wire.medians import MAX_MEDIAN, WorkerMedians
from gradmesh.protocol.wire.pushes import Push
from gradmesh.protocol.wire.settings import MAX_GRADIENT_VALUE, TrackingConfig
from gradmesh.protocol.wire.signatures import compute_digest
from gradmesh.protocol.wire.vectors import MAX_RATE_FACTOR, MAX_RATE_TREND, Calibration, Vector

_FOLD_BITS, _MODEL_BITS = 16, 8
# A new model changes fastest, so the interval grows from the first value to the second, and only
# after the third.
_MIN_INTERVAL_ROUNDS, _MAX_INTERVAL_ROUNDS, _FREQUENT_ROUND_COUNT = 4, 32, 12
# A hotspot's deviation multiplies the error of an outdated calibration. journal/many-hotspots.md
_HOTSPOT_INTERVAL_ROUNDS = 8
# A larger copy of the model would slow the first rounds, in which no attack can enlarge it much.
_MAX_EARLY_MODEL_SIZE = 1 << 20
# The previous `rate_factor` counts as much as this many positive rows of a worker.
_PRIOR_POSITIVE_COUNT = 4
# A shard without positives counts as having this fraction of the job's rate.
_MIN_RATE_FRACTION = 0.05
# The ceiling on the gradient of one label follows this multiple of its length.
_UNIT_MARGIN = 1.25
# It grows by at most this power of the median loss's fall, and by one part in this many in a round.
_LOSS_EXPONENT, _UNIT_GROWTH_ROUNDS = 4, 512
# It is constant while that loss has risen by this multiple of the label rate, which is about 0.05
# of a constant score's loss.
_LOSS_TOLERANCE = 0.3


def needs_calibration(context: RoundContext) -> bool:
    if not (context.roster.is_defended and context.settings.positive_rate):
        return False
    if (previous := context.clip_state.calibration_position) is None:
        return True
    return not previous <= context.plan.position < previous + _compute_interval(previous, context)


def _compute_interval(position: int, context: RoundContext) -> int:
    """Return the rounds from a calibration at `position` to the next one."""
    interval = _MIN_INTERVAL_ROUNDS + (position if position >= _FREQUENT_ROUND_COUNT else 0)
    has_hotspots = get_job_profile(context).has_hotspots
    return min(interval, _HOTSPOT_INTERVAL_ROUNDS if has_hotspots else _MAX_INTERVAL_ROUNDS)


def create_calibration(
    gradient: Gradient, model: FloatVector, context: RoundContext, index: int
) -> Calibration:
    """`gradient` is that of worker `index` for the label 0."""
    assert gradient.values is not None
    layout = get_fold_layout(context)
    bits = list_push_bits(TrackingConfig(), context.layout)
    encoded = encode_parts(gradient.values, gradient.tables, context.layout, bits)
    (fold,) = fold_vectors([encoded], [None], layout)
    is_early = context.plan.position < EARLY_ROUND_COUNT
    is_omitted = is_early and layout.model_size > _MAX_EARLY_MODEL_SIZE
    model_share = b"" if is_omitted else _encode_model(model, gradient.buffer_slices, context)
    vector = encode_vector(fold.values, _FOLD_BITS)
    rates = gradient.predicted_rate, _estimate_rate_factor(gradient, index, context)
    return Calibration(
        float(gradient.weight), vector.share, vector.shift, model_share, None, *rates
    )


def _estimate_rate_factor(gradient: Gradient, index: int, context: RoundContext) -> float:
    """A worker with few positive rows stays near the job's previous factor."""
    calibration, membership = context.clip_state.calibration, context.roster.membership
    previous = calibration.rate_factor if calibration else 1.0
    if not gradient.counted_row_count:
        return previous
    profile, weight = get_job_profile(context), membership.objective_weights.get(index, 1.0)
    member = membership.members[index]
    expected = get_label_rate(member, weight, context.settings.positive_rate)
    min_rate = _MIN_RATE_FRACTION * profile.positive_rate
    prior_rate = _PRIOR_POSITIVE_COUNT * member.row_weight / gradient.counted_row_count
    observed = max(gradient.positive_rate, previous * min_rate) + previous * prior_rate
    factor = observed / (max(expected, min_rate) + prior_rate)
    return min(max(factor, 1 / MAX_RATE_FACTOR), MAX_RATE_FACTOR)


def _encode_model(model: FloatVector, buffers: Sequence[slice], context: RoundContext) -> Buffer:
    """An infinite or huge value counts as 0, as do the `buffers`."""
    tables = context.layout.tables
    if buffers:
        model = model.copy()
        for part in buffers:
            model[part] = 0
    parts = [model[part] for part in context.layout.dense_slices]
    for segment in (part.segment for part in get_fold_layout(context).parts):
        if segment.table_number is not None:
            parts.append(tables[segment.table_number].view_rows(model)[segment.frequent_rows])
    values = np.concatenate(parts, axis=None) if tables else model
    if not compute_magnitude(values) < MAX_GRADIENT_VALUE:
        values = np.where(np.abs(values) < MAX_GRADIENT_VALUE, values, 0)
    return encode_vector(values, _MODEL_BITS).share


def check_calibration(calibration: Calibration, max_weight: float, layout: FoldLayout) -> None:
    if not 0 < calibration.weight <= max_weight:
        raise ValueError(f"a calibration has the weight {calibration.weight:g} of {max_weight:g}")
    shares = [(calibration.share, layout.size, _FOLD_BITS)]
    if calibration.model_share:
        shares.append((calibration.model_share, layout.model_size, _MODEL_BITS))
    for share, size, bits in shares:
        check_share(share, size, (bits,))
        sketch_vector(Vector(share), size)


def merge_calibrations(pushes: Sequence[Push], context: RoundContext) -> Calibration | None:
    """Return the clipped mean of the calibrations in `pushes`, if half of the weight has one.

    So a total may be computed a round before it is summed, and attackers cannot start one.
    """
    pairs = [(p, p.vector.calibration) for p in pushes if p.vector and p.vector.calibration]
    max_weight = math.fsum(weight for push in pushes for weight in push.weights.values())
    weight = min(math.fsum(part.weight for _, part in pairs), max_weight)
    if not (pairs and 2 * weight >= max_weight and context.roster.is_defended):
        return None
    parts, layout = [part for _, part in pairs], get_fold_layout(context)
    # The job's medians do not describe zero-label gradients.
    state = msgspec.structs.replace(context.clip_state, medians=None)
    inputs = [_create_input(*pair, layout) for pair in pairs]
    factors, medians, _ = compute_clip(
        inputs, replace(context, clip_state=state), is_calibration=True
    )
    gradient = np.zeros(layout.size, np.float32)
    for part, factor in zip(parts, factors, strict=True):
        gradient += factor * part.weight / weight * _decode_gradient(part, layout)
    vector, model_share = encode_vector(gradient, _FOLD_BITS), _merge_models(parts, layout)
    rates = np.array([(part.predicted_rate, part.rate_factor) for part in parts]).T
    median_rates = compute_medians(rates, np.array([part.weight for part in parts])).tolist()
    return Calibration(weight, vector.share, vector.shift, model_share, medians, *median_rates)


def remove_sampling_error(
    calibration: Calibration, weight: float, context: RoundContext
) -> Calibration:
    """Return the job's calibration. `weight` is that of the round's totals.

    Without the late workers, the mean has a sampling error, which would lengthen every radius. So
    it replaces the previous gradient only as far as their distance exceeds that error.
    """
    previous, layout = context.clip_state.calibration, get_fold_layout(context)
    if not (previous and calibration.medians and calibration.weight < weight):
        return calibration
    gradient = _decode_gradient(calibration, layout)
    change = gradient - _decode_gradient(previous, layout)
    variance = math.fsum(calibration.medians.energies) - sum_squares(gradient)
    squared_error = max(0.0, variance) * (1 / calibration.weight - 1 / weight)
    if squared_distance := sum_squares(change):
        gradient -= change * min(1.0, squared_error / squared_distance)
    vector = encode_vector(gradient, _FOLD_BITS)
    return msgspec.structs.replace(calibration, share=vector.share, shift=vector.shift)


def limit_label_unit(
    calibration: Calibration, medians: WorkerMedians | None, push_count: int, context: RoundContext
) -> Calibration:
    """Let the gradient of one label grow only as far as the typical worker's loss falls.

    An attack can make a network more sensitive to its parameters. That lengthens all gradients, and
    would lengthen the attacker's label allowance severalfold before the loss shows any harm.
    journal/ceilings-of-the-clip.md, journal/attack-preceded-the-loss.md

    Args:
        push_count: The pushes in the averages from which `medians` has its loss.
    """
    previous, position = context.clip_state.calibration, context.plan.position
    if not (previous and context.settings.positive_rate) or position < _FREQUENT_ROUND_COUNT:
        return calibration
    state = msgspec.structs.replace(context.clip_state, calibration=calibration)
    context = replace(context, clip_state=state)
    min_loss, max_unit, settings = previous.min_loss, previous.max_unit, context.settings
    # Neither a fall of the label rates nor the sampling error of a new average is progress.
    rate_factor, is_early = min(calibration.rate_factor, 1.0), position < EARLY_ROUND_COUNT
    loss = medians.loss / rate_factor if medians else MAX_MEDIAN
    loss += max(min_loss - loss, 0) * max(1 - push_count * (1 - settings.tracking.smoothing), 0)
    tolerance = _LOSS_TOLERANCE * settings.loss_scale * compute_positive_rate(context) / rate_factor
    if 0 < loss < (min_loss + tolerance if min_loss and not is_early else MAX_MEDIAN):
        length = math.sqrt(sum_squares(_decode_gradient(calibration, get_fold_layout(context))))
        unit = _UNIT_MARGIN * length / estimate_predicted_rate(context)
        # The bits of a power depend on the C library.
        max_ratio = math.prod([max(min_loss / loss, 1.0)] * _LOSS_EXPONENT)
        max_ratio *= 1 + _compute_interval(position, context) / _UNIT_GROWTH_ROUNDS
        # Half of a fall counts, because that of a sampling error would take long to reverse.
        max_unit = min(max(unit, math.sqrt(unit * max_unit)), max_ratio * max_unit or math.inf)
        min_loss = loss if is_early else min(min_loss or math.inf, loss)
    trend = min(max(calibration.rate_factor / previous.rate_factor, 1.0), MAX_RATE_TREND)
    return msgspec.structs.replace(
        calibration, min_loss=min_loss, max_unit=max_unit, rate_trend=1.0 if is_early else trend
    )


def _create_input(push: Push, calibration: Calibration, layout: FoldLayout) -> ClipInput:
    """The mean stands for all workers of `push`."""
    values = _decode_gradient(calibration, layout) * math.fsum(push.weights.values())
    fold = Fold(values.astype(np.float32), 0.0, np.zeros(layout.band_count), 0.0)
    item = create_clip_input(push)
    return item._replace(vector=fold, medians=calibration.medians, average=None, lengths=())


def _decode_gradient(calibration: Calibration, layout: FoldLayout) -> FloatVector:
    return decode_mean(Vector(calibration.share, calibration.shift), 1, layout.size, np.float32)


def _merge_models(parts: Sequence[Calibration], layout: FoldLayout) -> Buffer:
    """Return their mean, with each scaled to the median length. Usually all are equal."""
    groups: defaultdict[bytes, list[Calibration]] = defaultdict(list)
    for part in parts:
        groups[compute_digest(part.model_share)].append(part)
    omitted_weight = math.fsum(part.weight for part in groups.pop(compute_digest(b""), []))
    if 2 * omitted_weight > math.fsum(part.weight for part in parts):
        return b""
    if len(groups) == 1:
        return groups.popitem()[1][0].model_share
    size, vectors = layout.model_size, [Vector(group[0].model_share) for group in groups.values()]
    weights = [math.fsum(part.weight for part in group) for group in groups.values()]
    lengths = [math.sqrt(sum_squares(decode_mean(item, 1, size, np.float32))) for item in vectors]
    (median,) = compute_medians(np.array([lengths]), np.array(weights)).tolist()
    model = np.zeros(size, np.float32)
    for vector, weight, length in zip(vectors, weights, lengths, strict=True):
        factor = weight / math.fsum(weights) * median / (length or 1)
        model += factor * decode_mean(vector, 1, size, np.float32)
    return encode_vector(model, _MODEL_BITS).share
