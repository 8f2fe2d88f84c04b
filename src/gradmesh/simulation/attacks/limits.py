"""Fits a vector to the limits of the clip, by calling the defence itself."""

import dataclasses
import math

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.protocol import ProtocolSettings, Vector
from gradmesh.protocol.reduce.blocks import SMALL_PART_BITS, decode_mean, encode_vector
from gradmesh.protocol.reduce.clipping import ClipInput, compute_clip
from gradmesh.protocol.reduce.metric import compute_products, create_layout, fold_shares
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.coalition import AttackTask
from gradmesh.simulation.attacks.directions import compute_norm
from gradmesh.simulation.attacks.shapes import select_correction

# The probe is this many times longer than the longest honest gradient.
_PROBE_FACTOR = 100


def find_accepted_norm(attacker: Attacker, direction: FloatVector, task: AttackTask) -> float:
    """The result is the same with the defence off, so that both jobs get the same attack."""
    coalition = attacker.coalition
    gradients = coalition.average_honest_gradients(task)
    norm = _PROBE_FACTOR * max(map(compute_norm, gradients))
    vectors = {attacker.node.index: norm * direction}
    vectors.update(zip(coalition.sampled_indexes, gradients, strict=True))
    inputs = [
        ClipInput(vector.share, 2**vector.shift, {index: 1.0})
        for index, vector in zip(vectors, map(encode_values, vectors.values()), strict=True)
    ]
    context = attacker.context
    influence = replace(context.settings.influence, enabled=True)
    context = dataclasses.replace(context, settings=replace(context.settings, influence=influence))
    return norm * compute_clip(inputs, context).factors[0]


def disguise_direction(
    attacker: Attacker, attack: faults.Attack, direction: FloatVector, task: AttackTask
) -> FloatVector:
    """Return a unit vector with the components that make the clip accept more of `direction`."""
    calibration, tensors = attacker.context.clip_state.calibration, attacker.node.settings.tensors
    if attack.cancels_fold:
        direction = _cancel_fold(direction, attacker.node.settings)
    if calibration is None:
        return direction
    if attack.has_decoy:
        honest = attacker.coalition.average_honest_gradients(task)
        decoy = -decode_values(Vector(calibration.share), direction)
        shares = [encode_values(vector).share for vector in (*honest, direction, decoy)]
        votes, layout = np.ones(len(honest)), (tensors, len(direction))
        folds, bases, _ = fold_shares(shares, [1.0] * len(shares), *layout)
        energies = compute_products(folds, bases, votes, votes, *layout).squared_norms
        direction = direction + math.sqrt(energies[-2] / (energies[-1] or math.inf)) * decoy
    if attack.cancels_growth != "none":
        model = decode_values(Vector(calibration.model_share), direction)
        growth = max(0.0, -float(direction @ model))
        correction = select_correction(model, tensors, uses_matrices=attack.cancels_growth == "all")
        direction = direction + growth / max(float(correction @ model), 1e-30) * correction
    return direction / compute_norm(direction)


def _cancel_fold(direction: FloatVector, settings: ProtocolSettings) -> FloatVector:
    """Remove what the folds show, and lengthen the rest by what averaging removes from noise."""
    result, smoothing = direction.copy(), settings.tracking.smoothing
    for chunks, _ in create_layout(settings.tensors, len(result)).segments:
        fold, counts = np.zeros((2, len(chunks[0].signs)))
        pairs = [(c, result[c.start : c.start + len(c.signs)]) for c in chunks if len(chunks) > 1]
        for chunk, values in pairs:
            values[chunk.scaled_offsets] *= chunk.scales
            fold[: len(values)] += values * chunk.signs
            counts[: len(values)] += 1
        for chunk, values in pairs:
            values -= (fold / counts)[: len(values)] * chunk.signs
            values[chunk.scaled_offsets] /= chunk.scales
            values *= math.sqrt((1 + smoothing) / (1 - smoothing))
    return result / compute_norm(result)


def encode_values(values: FloatVector) -> Vector:
    return encode_vector(np.nan_to_num(values), SMALL_PART_BITS)


def decode_values(vector: Vector | None, model: FloatVector) -> FloatVector:
    """Return zeros for None."""
    return decode_mean(vector, 1, len(model), model.dtype) if vector else np.zeros_like(model)
