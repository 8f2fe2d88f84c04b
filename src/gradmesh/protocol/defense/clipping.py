"""The clip that every parent applies to the pushes of its children, and to its own."""

import math
import statistics
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from gradmesh.arrays import Buffer
from gradmesh.kernels.shares import decode_share
from gradmesh.protocol.exchange.blocks import compute_padded_size
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.membership.roster import Roster
from gradmesh.protocol.settings import ProtocolSettings

_MIN_MEMBER_COUNT = 20


class ClipInput(NamedTuple):
    """One push that has a vector.

    Attributes:
        weights: The objective weight in each of its totals, by worker index.
        factors: The product of the clip factors that each total has had so far, by worker index.
    """

    share: Buffer
    shift: int
    weights: Mapping[int, float]
    factors: Mapping[int, float]


def is_defended(settings: ProtocolSettings, roster: Roster) -> bool:
    return settings.influence.enabled and len(roster.members) >= _MIN_MEMBER_COUNT


def compute_clip_factors(
    inputs: Sequence[ClipInput], version: Version, roster: Roster, settings: ProtocolSettings
) -> list[float]:
    """Return a factor in [0, 1] for each input, with the same bits on every machine."""
    if not inputs or not is_defended(settings, roster):
        return [1.0] * len(inputs)
    size, scores = compute_padded_size(len(version.state.model)), []
    for item in inputs:
        norm = math.sqrt(np.square(decode_share(item.share, size), dtype=np.float64).sum())
        allowance = math.fsum(
            weight * roster.membership.get_allowance(index, settings.influence.allowances)
            for index, weight in item.weights.items()
        )
        scores.append(math.ldexp(norm, item.shift) / allowance if allowance else math.inf)
    radius = settings.influence.limit * statistics.median_high(scores)
    return [radius / score if score > radius else 1.0 for score in scores]
