"""The zero-label gradient and the copy of the model, which the clip gets through the log.

The former tells the clip which direction and length an unusual label rate explains. Gradients alone
cannot: the others' sum opposes a hotspot and an attacker alike. Workers attach both to the push of
a round in which they are due, and parents average them with a clip.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels.matrices import sum_squares
from gradmesh.protocol.reduce.blocks import (
    check_share,
    decode_mean,
    encode_vector,
    sketch_vector,
)
from gradmesh.protocol.reduce.clipping import ClipInput, compute_clip, create_clip_input
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.metric import compute_medians, compute_products, fold_shares
from gradmesh.protocol.wire.pushes import Push
from gradmesh.protocol.wire.settings import MAX_GRADIENT_VALUE
from gradmesh.protocol.wire.vectors import Calibration, Vector

_BITS = 8
# A new model changes fastest, so the interval doubles from the first value to the second.
_MIN_INTERVAL_ROUNDS, _MAX_INTERVAL_ROUNDS = 4, 32


def needs_calibration(context: RoundContext) -> bool:
    if not (context.roster.is_defended and context.settings.positive_rate):
        return False
    if (previous := context.clip_state.calibration_position) is None:
        return True
    interval = min(_MAX_INTERVAL_ROUNDS, previous + _MIN_INTERVAL_ROUNDS)
    return not previous <= context.plan.position < previous + interval


def encode_calibration(weight: float, gradient: FloatVector, model: FloatVector) -> Calibration:
    """A value of `model` beyond the range of a share, such as an infinite mask, counts as 0."""
    vector = encode_vector(gradient, _BITS)
    model_vector = encode_vector(np.where(np.abs(model) < MAX_GRADIENT_VALUE, model, 0), _BITS)
    return Calibration(weight, vector.share, vector.shift, model_vector.share)


def check_calibration(calibration: Calibration, max_weight: float, parameter_count: int) -> None:
    if not 0 < calibration.weight <= max_weight:
        raise ValueError(f"a calibration has the weight {calibration.weight:g} of {max_weight:g}")
    for share in (calibration.share, calibration.model_share):
        check_share(share, parameter_count, (_BITS,))
        sketch_vector(Vector(share), parameter_count)


def merge_calibrations(pushes: Sequence[Push], context: RoundContext) -> Calibration | None:
    """Return the clipped mean of the calibrations in `pushes`, if the round needs one."""
    pairs = [(p, p.vector.calibration) for p in pushes if p.vector and p.vector.calibration]
    if not (pairs and needs_calibration(context)):
        return None
    parts, count = [part for _, part in pairs], context.parameter_count
    # The job's medians do not describe zero-label gradients.
    state = msgspec.structs.replace(context.clip_state, medians=None)
    inputs = [_create_input(*pair) for pair in pairs]
    factors, medians, _ = compute_clip(inputs, replace(context, clip_state=state))
    models = [Vector(part.model_share) for part in parts]
    lengths = [math.sqrt(sum_squares(decode_mean(item, 1, count, np.float32))) for item in models]
    weights = [part.weight for part in parts]
    (max_length,) = compute_medians(np.array([lengths]), np.array(weights)).tolist()
    weight = min(math.fsum(weights), math.fsum(w for push in pushes for w in push.weights.values()))
    gradient, model = np.zeros((2, count), np.float32)
    for part, factor, item, length in zip(parts, factors, models, lengths, strict=True):
        divisor = weight / part.weight
        gradient += factor * decode_mean(Vector(part.share, part.shift), divisor, count, np.float32)
        model += max_length / (length or 1) * decode_mean(item, divisor, count, np.float32)
    return msgspec.structs.replace(encode_calibration(weight, gradient, model), medians=medians)


def remove_sampling_error(
    calibration: Calibration, weight: float, context: RoundContext
) -> Calibration | None:
    """Return the job's calibration, which needs half of the `weight` of the round's totals.

    Without the late workers, the mean has a sampling error, which would lengthen every radius. So
    it replaces the previous gradient only as far as their distance exceeds that error.
    """
    if 2 * calibration.weight < weight:
        return None
    previous, count = context.clip_state.calibration, context.parameter_count
    if not (previous and calibration.medians and calibration.weight < weight):
        return calibration
    gradient, old = (
        decode_mean(Vector(c.share, c.shift), 1, count, np.float32) for c in (calibration, previous)
    )
    change = gradient - old
    variance = math.fsum(calibration.medians.energies) - _compute_energy(gradient, context)
    squared_error = max(0.0, variance) * (1 / calibration.weight - 1 / weight)
    if squared_distance := _compute_energy(change, context):
        gradient -= change * min(1.0, squared_error / squared_distance)
    vector = encode_vector(gradient, _BITS)
    return msgspec.structs.replace(calibration, share=vector.share, shift=vector.shift)


def _create_input(push: Push, calibration: Calibration) -> ClipInput:
    """The mean stands for all workers of `push`."""
    unit = 2**calibration.shift * math.fsum(push.weights.values())
    item = create_clip_input(push)
    return item._replace(
        share=calibration.share, unit=unit, medians=calibration.medians, average=None, lengths=()
    )


def _compute_energy(values: FloatVector, context: RoundContext) -> float:
    """Return the squared length of `values`, in the unit of `WorkerMedians.energies`."""
    vector, layout = encode_vector(values, _BITS), (context.settings.tensors, len(values))
    folds, bases, _ = fold_shares([vector.share], [2.0**vector.shift], *layout)
    products = compute_products(folds, bases, np.ones(1), np.ones(1), *layout)
    return math.fsum(products.median_energies.tolist())
