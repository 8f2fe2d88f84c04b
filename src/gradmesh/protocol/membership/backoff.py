"""The workers for which no leader waits, because a recent wait for them has timed out.

Every worker keeps this table, since any worker may be the next parent or leader.
"""

import math
from collections import defaultdict, deque

from gradmesh.protocol.exchange.tally import get_listed_mask
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.membership.roster import create_mask, decode_mask, list_indexes

# A backoff is the sum of the failed waits, times that sum in liveness timeouts, up to this factor.
_MAX_BACKOFF_FACTOR = 16
# A push that arrives within this many liveness timeouts of its version ends a backoff.
_MAX_PUSH_AGE_TIMEOUTS = 10


class BackoffTable:
    """A backoff ends early when a version lists its worker, or its push is recent.

    Attributes:
        mask: The workers that are not awaited.
        leader_mask: Those that get no handover. A link may suffice for a worker's own vectors,
            but not for a leader's, so this backoff does not end early.
    """

    def __init__(self, liveness_timeout_seconds: float) -> None:
        self._timeout_seconds = liveness_timeout_seconds
        self._failed_seconds: defaultdict[int, float] = defaultdict(float)
        self._end_times: dict[int, float] = {}
        self._leader_end_times: dict[int, float] = {}
        self._version_times: deque[tuple[float, int]] = deque()
        self.mask = self.leader_mask = 0

    def add_failed_wait(self, mask: int, seconds: float, now: float, *, has_transfer: bool) -> None:
        """Without a transfer, a dial may be blocked, and only a handover can reconnect a worker."""
        for index in list_indexes(mask):
            self._failed_seconds[index] += seconds
            total_seconds = self._failed_seconds[index]
            factor = min(total_seconds / self._timeout_seconds, _MAX_BACKOFF_FACTOR)
            self._end_times[index] = now + factor * total_seconds
            if has_transfer:
                self._leader_end_times[index] = now + _MAX_BACKOFF_FACTOR * total_seconds
        self.update_masks(now)

    def handle_version(self, version: Version, now: float) -> None:
        if not self._failed_seconds:
            self._version_times.clear()
            return
        if not version.header.progress.idle_count:
            listed_mask = get_listed_mask(version.state.tally)
            listed_mask |= decode_mask(version.delta.reported) if version.delta else 0
            for index in list_indexes(listed_mask & create_mask(self._failed_seconds)):
                del self._failed_seconds[index]
                self._end_times.pop(index, None)
        self._version_times.append((now, version.id.number))
        self.update_masks(now)

    def handle_push(self, push: Push, now: float) -> None:
        min_number = self._version_times[0][1] if self._version_times else math.inf
        recent = (e.index for e in push.entries if e.total and e.version.number >= min_number)
        if mask := self.mask and self.mask & create_mask(recent):
            for index in list_indexes(mask):
                del self._end_times[index]
            self.update_masks(now)

    def update_masks(self, now: float) -> None:
        min_time = now - _MAX_PUSH_AGE_TIMEOUTS * self._timeout_seconds
        while self._version_times and self._version_times[0][0] < min_time:
            self._version_times.popleft()
        self.mask = create_mask(i for i, time in self._end_times.items() if now < time)
        self.leader_mask = create_mask(i for i, t in self._leader_end_times.items() if now < t)
