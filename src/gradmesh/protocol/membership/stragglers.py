"""The workers that slow a job. Only `status` uses them."""

import math
from collections import defaultdict

from gradmesh.protocol.membership.roster import create_mask, list_indexes

# The leader's measurements decay, and its announcements expire, in this many liveness timeouts.
_WINDOW_TIMEOUTS = 5


class StragglerMonitor:
    """The leader measures its waits. All workers retain the result, which outlasts a handover.

    Attributes:
        announced_mask: The workers for which the leader has waited for half of its recent time.
    """

    def __init__(self, liveness_timeout_seconds: float, now: float) -> None:
        self._window_seconds = _WINDOW_TIMEOUTS * liveness_timeout_seconds
        self._announced_times: dict[int, float] = {}
        self._seconds_by_mask: defaultdict[int, float] = defaultdict(float)
        self._wait_seconds: defaultdict[int, float] = defaultdict(float)
        self._total_seconds = 0.0
        self._awaited_mask = self.announced_mask = 0
        self._recorded_at = now

    @property
    def slow_mask(self) -> int:
        return create_mask(self._announced_times)

    def record_wait(self, awaited_mask: int, now: float) -> None:
        """The leader's round has a quorum, and is open for `awaited_mask` from `now` on."""
        self._seconds_by_mask[self._awaited_mask] += now - self._recorded_at
        self._awaited_mask, self._recorded_at = awaited_mask, now

    def update_masks(self, parent_mask: int | None, now: float) -> None:
        """`parent_mask` is the parent's `announced_mask`, or None if this worker leads."""
        if parent_mask is None:
            self.announced_mask = self._measure_waits(now)
        else:
            self._wait_seconds.clear()
            self._seconds_by_mask.clear()
            self._total_seconds, self._awaited_mask, self._recorded_at = 0.0, 0, now
            self.announced_mask = parent_mask
        self._announced_times.update(dict.fromkeys(list_indexes(self.announced_mask), now))
        min_time = now - self._window_seconds
        self._announced_times = {i: t for i, t in self._announced_times.items() if t > min_time}

    def _measure_waits(self, now: float) -> int:
        self.record_wait(self._awaited_mask, now)
        elapsed_seconds, waits = sum(self._seconds_by_mask.values()), self._wait_seconds
        factor = math.exp(-elapsed_seconds / self._window_seconds)
        self._total_seconds = factor * self._total_seconds + elapsed_seconds
        for index in waits:
            waits[index] *= factor
        while self._seconds_by_mask:
            mask, seconds = self._seconds_by_mask.popitem()
            for index in list_indexes(mask):
                waits[index] += seconds
        # A term's first round waits for new connections, which must not name their workers.
        min_seconds = max(self._total_seconds, self._window_seconds / _WINDOW_TIMEOUTS) / 2
        return create_mask(index for index, seconds in waits.items() if seconds > min_seconds)
