"""Fits a vector to the limits of the clip, by calling the defence itself."""

import math

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.protocol import GradientTask
from gradmesh.protocol.defense.clipping import ClipInput, compute_clip
from gradmesh.protocol.defense.metric import compute_products
from gradmesh.protocol.exchange.blocks import MIN_SUM_BITS, encode_vector, subtract_share
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.directions import compute_norm
from gradmesh.simulation.attacks.shapes import select_correction

# The probe is this many times longer than the longest honest gradient.
_PROBE_FACTOR = 100


def find_accepted_norm(attacker: Attacker, direction: FloatVector, task: GradientTask) -> float:
    """The result is the same with the defence off, so that both jobs get the same attack."""
    core, coalition = attacker.core, attacker.coalition
    gradients = coalition.average_honest_gradients(task)
    norm = _PROBE_FACTOR * max(map(compute_norm, gradients))
    vectors = {core.index: norm * direction}
    vectors.update(zip(coalition.sampled_indexes, gradients, strict=True))
    inputs = [
        ClipInput(_encode_vector(vector), 0, {index: 1.0}) for index, vector in vectors.items()
    ]
    settings = replace(core.settings, influence=replace(core.settings.influence, enabled=True))
    roster = core.control.election.roster
    return norm * compute_clip(inputs, core.relay.version, roster, settings).factors[0]


def disguise_direction(
    attacker: Attacker, attack: faults.Attack, direction: FloatVector, task: GradientTask
) -> FloatVector:
    """Return a unit vector with the components that make the clip accept more of `direction`."""
    calibration, tensors = attacker.core.relay.version.calibration, attacker.core.settings.tensors
    if calibration is None:
        return direction
    zeros = np.zeros_like(direction)
    if attack.has_decoy:
        honest = attacker.coalition.average_honest_gradients(task)
        decoy = subtract_share(zeros, calibration.share)
        shares = [_encode_vector(vector) for vector in (*honest, direction, decoy)]
        votes = np.array([1.0] * len(honest) + [0.0, 0.0])
        energies = compute_products(shares, votes, votes, tensors, len(zeros), None)[0]
        direction = direction + math.sqrt(energies[-2] / (energies[-1] or math.inf)) * decoy
    if attack.cancels_growth != "none":
        model = -subtract_share(zeros, calibration.model_share)
        growth = max(0.0, -float(direction @ model))
        correction = select_correction(model, tensors, uses_matrices=attack.cancels_growth == "all")
        direction = direction + growth / max(float(correction @ model), 1e-30) * correction
    return direction / compute_norm(direction)


def _encode_vector(vector: FloatVector) -> Buffer:
    return encode_vector(np.nan_to_num(vector), MIN_SUM_BITS, 0.0)
