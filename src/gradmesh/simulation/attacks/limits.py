"""Fits a vector to the limits of the clip, by calling the defence itself."""

import dataclasses
import math

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.protocol import Vector
from gradmesh.protocol.reduce.blocks import decode_mean, decode_rows, encode_parts, list_push_bits
from gradmesh.protocol.reduce.clipping import ClipInput, compute_clip
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.coalition import AttackTask, Coalition
from gradmesh.simulation.attacks.directions import compute_norm

# The probe is this many times longer than the longest honest gradient.
_PROBE_FACTOR = 100
_DECOY_INTERVAL_ROUNDS = 32


def find_accepted_norm(attacker: Attacker, direction: FloatVector, task: AttackTask) -> float:
    """The result is the same with the defence off, so that both jobs get the same attack."""
    coalition = attacker.coalition
    gradients = coalition.average_honest_gradients(task)
    norm = _PROBE_FACTOR * max(map(compute_norm, gradients))
    vectors = {attacker.node.index: norm * direction}
    vectors.update(zip(coalition.sampled_indexes, gradients, strict=True))
    inputs = [ClipInput(encode_values(attacker, v), {i: 1.0}) for i, v in vectors.items()]
    context = attacker.context
    influence = replace(context.settings.influence, enabled=True)
    context = dataclasses.replace(context, settings=replace(context.settings, influence=influence))
    return norm * compute_clip(inputs, context).factors[0]


def disguise_direction(
    attacker: Attacker, attack: faults.Attack, direction: FloatVector, task: AttackTask
) -> FloatVector:
    """Return a unit vector with the components that make the clip accept more of `direction`."""
    calibration, fold_map = attacker.context.clip_state.calibration, attacker.fold_map
    if attack.cancels_fold:
        # That lengthens the hidden part by what averaging removes from noise.
        smoothing = attacker.node.settings.tracking.smoothing
        direction = fold_map.remove_fold(direction, math.sqrt((1 + smoothing) / (1 - smoothing)))
    if calibration and attack.has_decoy:
        decoy = -_estimate_zero_label_gradient(attacker.coalition, task)
        bands = fold_map.estimate_bands(attacker.coalition.average_honest_gradients(task))
        lengths = [fold_map.compute_length(v, bands) for v in (direction, decoy)]
        direction = direction + lengths[0] / (lengths[1] or math.inf) * decoy
    if calibration and calibration.model_share and attack.cancels_growth != "none":
        model, indexes = np.zeros_like(direction), fold_map.model_indexes
        model[indexes] = decode_mean(Vector(calibration.model_share), 1, len(indexes), model.dtype)
        growth, correction = max(0.0, -float(direction @ model)), model / fold_map.factors**2
        if attack.cancels_growth != "all":
            correction[fold_map.groups < fold_map.groups.max()] = 0
        direction = direction + growth / max(float(correction @ model), 1e-30) * correction
    return (direction / compute_norm(direction)).astype(task.model.dtype)


def _estimate_zero_label_gradient(coalition: Coalition, task: AttackTask) -> FloatVector:
    def compute_mean(_: object) -> FloatVector:
        indexes = coalition.sampled_indexes
        gradients = [coalition.compute_gradient(task, i, has_zero_labels=True) for i in indexes]
        return np.asarray(np.mean(gradients, axis=0))

    return coalition.update_vector("decoy", task.position // _DECOY_INTERVAL_ROUNDS, compute_mean)


def encode_values(attacker: Attacker, values: FloatVector) -> Vector:
    layout, tracking = attacker.context.layout, attacker.node.settings.tracking
    parts = layout.split_values(np.nan_to_num(values))
    return encode_parts(*parts, layout, list_push_bits(tracking, layout))


def decode_values(attacker: Attacker, vector: Vector | None) -> FloatVector:
    """Return a value for each parameter, and zeros for None."""
    model = attacker.model
    if vector is None:
        return np.zeros_like(model)
    dense = decode_mean(vector, 1, len(model), model.dtype)
    return attacker.context.layout.join_values(dense, decode_rows(vector, 1, model.dtype))
