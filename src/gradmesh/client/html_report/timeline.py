"""Combines the histories of several workers into one series for each quantity."""

import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import TypeVar

from gradmesh.monitoring.history import (
    History,
    Sample,
    compute_interval_rounds,
    compute_observation_rounds,
    find_worst_verdict,
    merge_intervals,
)

Key = TypeVar("Key")


def merge_histories(histories: Sequence[History]) -> list[Sample]:
    """Return the medians of the histories and their worst verdict, for each interval of rounds."""
    last_round = max((sample.round for h in histories for sample in h.samples), default=0)
    member_count = max((len(history.status.members) for history in histories), default=0)
    # In a shorter interval, the only sample could be that of a cut-off worker.
    interval_rounds = max(
        compute_interval_rounds(last_round), compute_observation_rounds(member_count)
    )
    intervals: dict[int, list[Sample]] = defaultdict(list)
    for history in histories:
        for sample in merge_intervals(history.samples, interval_rounds):
            intervals[sample.round // interval_rounds].append(sample)
    return [_merge_interval(intervals[key]) for key in sorted(intervals)]


def merge_participation(histories: Sequence[History]) -> dict[int, float]:
    return _compute_medians(item for h in histories for item in h.participation.items())


def _merge_interval(samples: list[Sample]) -> Sample:
    qualities = defaultdict(list)
    for site, quality in (item for sample in samples for item in sample.site_qualities.items()):
        qualities[site].append(quality)
    return Sample(
        round=statistics.median_low(sample.round for sample in samples),
        time=statistics.median_low(sample.time for sample in samples),
        site_losses=_compute_medians(item for s in samples for item in s.site_losses.items()),
        verdict=find_worst_verdict(samples),
        unreachable_count=statistics.median_low(sample.unreachable_count for sample in samples),
        limited_count=statistics.median_low(sample.limited_count for sample in samples),
        underweighted_count=statistics.median_low(sample.underweighted_count for sample in samples),
        site_qualities={
            site: sorted(items, key=lambda item: item.log_loss)[len(items) // 2]
            for site, items in qualities.items()
        },
    )


def _compute_medians(items: Iterable[tuple[Key, float]]) -> dict[Key, float]:
    groups = defaultdict(list)
    for key, value in items:
        groups[key].append(value)
    return {key: statistics.median(values) for key, values in groups.items()}
