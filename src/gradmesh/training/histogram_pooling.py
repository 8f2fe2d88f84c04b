"""Pools the bins and groups of histograms that leave their site, so that none shows single rows."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from gradmesh.training.metrics import HistogramRecord, merge_records

OTHER_GROUP_NAME = "(other)"
_MAX_PART_COUNT = 16


def pool_histograms(
    records: Mapping[str, HistogramRecord], min_row_count: int
) -> dict[str, HistogramRecord]:
    """Give each group and bin `min_row_count` rows, which `records` must have together."""
    groups, others = dict(records), list[HistogramRecord]()
    for name in sorted(records, key=lambda n: (n != OTHER_GROUP_NAME, records[n].row_count)):
        is_incomplete = 0 < sum(record.row_count for record in others) < min_row_count
        if is_incomplete or records[name].row_count < min_row_count or name == OTHER_GROUP_NAME:
            others.append(groups.pop(name))
    if others:
        groups[OTHER_GROUP_NAME] = merge_records(others).create_record()
    return {name: _pool_bins(record, min_row_count) for name, record in groups.items()}


def spread_pools(record: HistogramRecord) -> HistogramRecord:
    """Spread each label's rows evenly over their pool. Ties would lower the precision."""
    bins = defaultdict[int, list[int]](lambda: [0, 0])
    for index, counts in record.bins.items():
        size = record.pool_sizes.get(index, 1)
        for label, count in enumerate(counts):
            part_count = min(count, max(size, 1), _MAX_PART_COUNT)
            for part in range(part_count):
                offset = size * (2 * part + 1) // (2 * part_count)
                bins[index + offset][label] += (count + part) // part_count
    return replace(record, bins={index: (n, p) for index, (n, p) in bins.items()}, pool_sizes={})


def compute_ranking_ranges(records: Sequence[HistogramRecord]) -> dict[str, tuple[float, float]]:
    """Return the limits that the pools set for each ranking metric, or none without pools."""
    if all(size <= 1 for record in records for size in record.pool_sizes.values()):
        return {}
    worst, best = (
        merge_records(
            _separate_labels(record, label) for record in records
        ).compute_ranking_bounds()
        for label in (0, 1)
    )
    return {name: (worst[name][0], best[name][1]) for name in best}


def _separate_labels(record: HistogramRecord, upper_label: int) -> HistogramRecord:
    """Move the rows with `upper_label` to the last bin of their pool."""
    bins = defaultdict[int, list[int]](lambda: [0, 0])
    for index, counts in record.bins.items():
        bins[index + max(record.pool_sizes.get(index, 1) - 1, 0)][upper_label] += counts[
            upper_label
        ]
        bins[index][1 - upper_label] += counts[1 - upper_label]
    filled_bins = {index: (n, p) for index, (n, p) in bins.items() if n or p}
    return replace(record, bins=filled_bins, pool_sizes={})


def _pool_bins(record: HistogramRecord, min_row_count: int) -> HistogramRecord:
    """No pool spans two calibration bins, because the difference would show a few rows."""
    indexes = np.array(sorted(record.bins))
    counts = np.array([record.bins[index] for index in indexes.tolist()])
    row_counts, sums = counts.sum(axis=1), np.array(record.calibration)
    calibration, owners = np.zeros_like(sums), np.zeros(len(sums), np.intp)
    for pool, center in _find_pools(sums[:, 0].astype(int).tolist(), min_row_count):
        calibration[center], owners[pool] = sums[pool].sum(axis=0), center
    owners = owners[sums[:, 0].cumsum().searchsorted(row_counts.cumsum())]
    bins, pool_sizes = dict[int, tuple[int, int]](), dict[int, int]()
    for members in (np.flatnonzero(owners == owner) for owner in np.unique(owners)):
        for pool, center in _find_pools(row_counts[members].tolist(), min_row_count):
            pooled, index = members[pool], int(indexes[members[center]])
            # The rows of a bin that needs no pooling stay tied.
            if row_counts[pooled].max() < min_row_count:
                index = int(indexes[pooled[0]])
                pool_sizes[index] = int(indexes[pooled[-1]]) - index + 1
            bins[index] = tuple(counts[pooled].sum(axis=0).tolist())
    pooled_sums = list(map(tuple, calibration.tolist()))
    return replace(record, bins=bins, calibration=pooled_sums, pool_sizes=pool_sizes)


def _find_pools(row_counts: Sequence[int], min_row_count: int) -> list[tuple[slice, int]]:
    """Return runs of bins, and the bin of each one's median row. The first has the remainder."""
    pools, stop, pool_size, remaining_count = [], len(row_counts), 0, sum(row_counts)
    for start in reversed(range(stop)):
        pool_size += row_counts[start]
        remaining_count -= row_counts[start]
        if start == 0 or min(pool_size, remaining_count) >= min_row_count:
            offset = np.cumsum(row_counts[start:stop]).searchsorted(pool_size / 2)
            pools.append((slice(start, stop), start + int(offset)))
            stop, pool_size = start, 0
    return pools
