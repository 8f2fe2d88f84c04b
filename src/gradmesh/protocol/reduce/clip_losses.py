"""How many of a worker's typical pushes a clipped one stands for, in its applied weight.

A program's own loader divides no heavy row, so one push in a hundred can have most of the shard's
frauds. Its clip removes those, but under 1% of the worker's pushes. journal/heavy-rows.md
"""

import statistics
from collections.abc import Iterable, Mapping

from gradmesh.protocol.consensus.shard_profiles import get_label_rate
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.wire.entries import MAX_CLIP_MULTIPLIER
from gradmesh.protocol.wire.pushes import Total

# A push with the job's label rate counts once up to this multiple of the median length.
_TYPICAL_LENGTH_FACTOR = 16


def compute_clip_multipliers(
    totals: Mapping[int, Total], clipped_indexes: Iterable[int], context: RoundContext
) -> dict[int, float]:
    """Return `RoundSum.clip_multipliers`. All `totals` have a weight."""
    if not context.settings.has_own_loader:
        return {}
    lengths = {index: total.length / total.effective_weight for index, total in totals.items()}
    median_length, rate = statistics.median_low(lengths.values()), context.settings.positive_rate
    multipliers = {}
    for index in sorted(totals.keys() & clipped_indexes):
        typical_length = _TYPICAL_LENGTH_FACTOR * median_length
        if rate:
            label_rate = get_label_rate(context.roster.members[index], totals[index].weight, rate)
            typical_length *= max(1.0, label_rate / rate)
        if lengths[index] > typical_length > 0:
            multipliers[index] = min(lengths[index] / typical_length, MAX_CLIP_MULTIPLIER)
    return multipliers
