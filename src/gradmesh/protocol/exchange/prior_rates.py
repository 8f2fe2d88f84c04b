"""The rate columns of a tally that an earlier release stored without them.

`absent_rounds` gives a worker's last absence exactly. Its earlier ones have two upper bounds:
`total_count` limits their steps, and `weight` their discounted sum, and thus how recent they are.
The columns describe the worst history within both bounds: journal/upgrade-forgot-absences.md.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.exchange.schedule import PEAK_RATE, RateTable, compute_discount
from gradmesh.protocol.exchange.tally import WEIGHT_TOLERANCE, Tally, decode_tally, encode_tally
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.settings import ProtocolSettings

# The suffixes that are compared start at this many positions.
_SUFFIX_COUNT = 1024
# The relative rounding error that one step adds to `weight`.
_ROUNDING_ERROR = 1e-15


def estimate_prior_rates(
    settings: ProtocolSettings,
    table: RateTable,
    tally: Tally,
    position: int,
    expected_rate: int,
    empty_indexes: Sequence[int] = (),
) -> bytes:
    """Return the encoded rate columns of the model at `position`, or b"" if it has no step.

    Args:
        empty_indexes: The workers that were provisioned without rows.
    """
    if not (position and tally["weight"].any()):
        return b""

    def sum_rates(end: int) -> int:
        return table.sum_remaining_rates(0) - table.sum_remaining_rates(end)

    grid = np.unique(np.arange(_SUFFIX_COUNT + 1) * position // _SUFFIX_COUNT)
    rate_sums = np.array([sum_rates(end) for end in grid.tolist()], float)
    peak_discount, widths = compute_discount(settings, 1.0), np.diff(grid)
    decays = widths * np.log1p(-peak_discount * np.diff(rate_sums) / widths / PEAK_RATE)
    # The logarithm of the part of `weight` that precedes each position of `grid`.
    log_weights = np.append(np.cumsum(decays[::-1])[::-1], 0.0)
    weight_gaps = _compute_weight_gaps(tally) + _ROUNDING_ERROR / peak_discount
    known_counts = tally["total_count"] + tally["absent_rounds"]
    step_count = max(1, int(known_counts.max()))
    # Early stopping and imports skip positions, so a step can stand for several.
    missed_counts = (known_counts.max() - known_counts) * max(1.0, position / step_count)
    # `total_count` includes totals without rows, so it gives no bound for these workers.
    missed_counts[tally["is_empty"] | np.isin(np.arange(len(tally)), empty_indexes)] = position

    tally = tally.copy()
    for index, row in enumerate(tally):
        has_weight = bool(row["weight"])
        end = max(0, position - int(row["absent_rounds"])) * has_weight
        # For each suffix, the longest absence at its start that both bounds allow.
        starts = np.minimum(grid, end)
        limits = np.log(np.exp(np.interp(starts, grid, log_weights)) + weight_gaps[index])
        stops = np.minimum(np.interp(limits, log_weights, grid), starts + missed_counts[index])
        stops = stops.round().clip(starts, end)
        start_sums, stop_sums = np.interp([starts, stops], grid, rate_sums)
        worst = np.argmax(stop_sums - (1 - WEIGHT_TOLERANCE) * start_sums)
        # Repeated rounds make `absent_rounds` exceed the positions that a removed worker lacks.
        reported_end = max(end, position * int(row["total_count"]) // step_count * has_weight)
        row["reported_rate"] = sum_rates(reported_end)
        row["settled_rate"] = sum_rates(int(starts[worst]))
        row["present_rate"] = sum_rates(end) - sum_rates(int(stops[worst]))
    tally["expected_rate"] = expected_rate
    return encode_tally(tally)[1] if tally["reported_rate"].any() else b""


def add_prior_rates(
    settings: ProtocolSettings, version: Version, get_rate_factor: Callable[[int], float]
) -> Version:
    """Return an unsigned copy with estimated rate columns, if release 0.4.0 stored `version`."""
    tally, position = version.state.tally, version.header.progress.position
    if version.header.is_imported or tally["reported_rate"].any():
        return version
    table = RateTable(settings.rounds, get_rate_factor)
    rates = estimate_prior_rates(settings, table, tally, position, 0)
    tally = decode_tally(encode_tally(tally)[0], rates)
    return replace(version, state=replace(version.state, tally=tally))


def _compute_weight_gaps(tally: Tally) -> NDArray[np.float64]:
    """Compare each row with the largest other one, because that worker may have been absent too."""
    weights: NDArray[np.float64] = tally["weight"] / tally["weight"].max()
    second_weight = np.sort(weights)[-2:][0]
    return 1 - np.where(weights == 1, second_weight, weights)
