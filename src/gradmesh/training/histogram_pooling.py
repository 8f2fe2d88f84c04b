"""Pools the bins and groups of histograms that leave their site, so that none shows single rows."""

from bisect import bisect_left
from collections.abc import Mapping, Sequence
from functools import partial
from itertools import accumulate, repeat

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.training.metrics import Bins, HistogramRecord, list_bins, merge_records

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


def spread_pools(record: HistogramRecord) -> Bins:
    """Spread each label's rows evenly over their pool. Ties would lower the precision."""
    indexes, counts = list_bins(record)
    sizes, counts = np.tile(_list_pool_sizes(record), 2), counts.ravel()
    part_counts = np.minimum(counts, sizes.clip(1, _MAX_PART_COUNT))
    # Each part has the position in `counts` of its label and bin.
    positions = np.repeat(np.arange(len(counts)), part_counts)
    parts = np.arange(len(positions)) - (part_counts.cumsum() - part_counts)[positions]
    labels, columns = np.divmod(positions, len(indexes))
    offsets = sizes[positions] * (2 * parts + 1) // (2 * part_counts[positions])
    row_counts = (counts[positions] + parts) // part_counts[positions]
    return indexes[columns] + offsets, np.array([labels == 0, labels == 1]) * row_counts


def compute_ranking_ranges(records: Sequence[HistogramRecord]) -> dict[str, tuple[float, float]]:
    """Return the limits that the pools set for each ranking metric, or none without pools."""
    if all(size <= 1 for record in records for size in record.pool_sizes.values()):
        return {}
    worst, best = (
        merge_records(records, partial(_separate_labels, label)).compute_ranking_bounds()
        for label in (0, 1)
    )
    return {name: (worst[name][0], best[name][1]) for name in best}


def _list_pool_sizes(record: HistogramRecord) -> NDArray[np.int64]:
    return np.fromiter(map(record.pool_sizes.get, record.bins, repeat(1)), np.int64)


def _separate_labels(upper_label: int, record: HistogramRecord) -> Bins:
    """Move the rows with `upper_label` to the last bin of their pool."""
    indexes, counts = list_bins(record)
    is_upper = np.arange(2)[:, None] == upper_label
    indexes = np.append(indexes, indexes + np.maximum(_list_pool_sizes(record) - 1, 0))
    counts = np.hstack([counts * ~is_upper, counts * is_upper])
    is_filled = counts.any(axis=0)
    return indexes[is_filled], counts[:, is_filled]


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
        member_indexes, member_counts = indexes[members].tolist(), row_counts[members].tolist()
        label_counts = counts[members].T.tolist()
        for pool, center in _find_pools(member_counts, min_row_count):
            index = member_indexes[center]
            # The rows of a bin that needs no pooling stay tied.
            if max(member_counts[pool]) < min_row_count:
                index = member_indexes[pool.start]
                pool_sizes[index] = member_indexes[pool.stop - 1] - index + 1
            bins[index] = sum(label_counts[0][pool]), sum(label_counts[1][pool])
    pooled_sums = list(map(tuple, calibration.tolist()))
    return replace(record, bins=bins, calibration=pooled_sums, pool_sizes=pool_sizes)


def _find_pools(row_counts: Sequence[int], min_row_count: int) -> list[tuple[slice, int]]:
    """Return runs of bins, and the bin of each one's median row. The first has the remainder."""
    pools, stop, pool_size, remaining_count = [], len(row_counts), 0, sum(row_counts)
    for start in reversed(range(stop)):
        pool_size += row_counts[start]
        remaining_count -= row_counts[start]
        if start == 0 or min(pool_size, remaining_count) >= min_row_count:
            offset = bisect_left(list(accumulate(row_counts[start:stop])), pool_size / 2)
            pools.append((slice(start, stop), start + offset))
            stop, pool_size = start, 0
    return pools
