"""Finds the largest vector that a parent accepts in full, by calling the defence itself."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.protocol import GradientTask
from gradmesh.protocol.defense.clipping import ClipInput, compute_clip_factors
from gradmesh.protocol.exchange.blocks import MIN_SUM_BITS, encode_vector
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.directions import compute_norm

# The probe is this many times longer than the longest honest gradient.
_PROBE_FACTOR = 100


def find_accepted_norm(attacker: Attacker, direction: FloatVector, task: GradientTask) -> float:
    """The result is the same with the defence off, so that both jobs get the same attack."""
    core, coalition = attacker.core, attacker.coalition
    gradients = coalition.average_honest_gradients(task)
    norm = _PROBE_FACTOR * max(map(compute_norm, gradients))
    vectors = {core.index: norm * direction}
    vectors.update(zip(coalition.sampled_indexes, gradients, strict=True))
    inputs = [_create_input(vector, {index: 1.0}) for index, vector in vectors.items()]
    settings = replace(core.settings, influence=replace(core.settings.influence, enabled=True))
    roster = core.control.election.roster
    return norm * compute_clip_factors(inputs, core.relay.version, roster, settings)[0]


def _create_input(vector: FloatVector, weights: Mapping[int, float]) -> ClipInput:
    return ClipInput(encode_vector(np.nan_to_num(vector), MIN_SUM_BITS, 0.0), 0, weights)
