"""How long a node of the push tree waits for the pushes of a round.

It waits for as long as its slowest child typically takes, but only for a limited time after half
of the subtree has reported. That is a fraction of a round in a defended job, where a child may be
late on purpose. A later push counts in the next rounds.
"""

import math
import statistics
from collections import deque

from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.versions import Version, VersionId

# A round's deadline is this multiple of the time that its pushes typically take.
GRACE_FACTOR = 1.5
# Slow attackers can add this fraction to each round, which makes it 1 / (1 - 0.3) times as long.
_SLACK_ROUNDS = 0.3
# A term's first round has no earlier pushes that could replace late ones.
_FIRST_SLACK_ROUNDS = 4.0
# Without the defence, the limit is this multiple of the time that half of the subtree has taken.
_TRUSTED_SLACK_FACTOR = 3
_DELAY_SAMPLE_COUNT = 9
_MAX_TIMED_ROUNDS = 64


class Pacer:
    """The arrival times of one term's pushes.

    Attributes:
        started_at: When this worker got the current version.
        grace_seconds: How long after that a round waits for missing pushes, without the bound.
    """

    def __init__(
        self, version: Version, round_seconds: float, now: float, *, is_bounded: bool
    ) -> None:
        self.started_at = now
        self.grace_seconds = GRACE_FACTOR * round_seconds
        self._version = version
        self._is_bounded = is_bounded
        self._slack_seconds = _FIRST_SLACK_ROUNDS * round_seconds
        self._start_times = {version.id: now}
        self._delays = deque([round_seconds], _DELAY_SAMPLE_COUNT)
        self._max_delay = 0.0
        self._entry_counts: dict[int, int] = {}
        self._arrivals: dict[int, tuple[float, int]] = {}

    def start_round(
        self, version: Version, round_seconds: float, now: float, *, is_inherited: bool
    ) -> None:
        """An inherited version does not end a round of this term, so it gives no delay."""
        if not is_inherited:
            self._delays.append(self._max_delay)
            self.grace_seconds = GRACE_FACTOR * statistics.median_low(self._delays)
            self._slack_seconds = _SLACK_ROUNDS * round_seconds
        self._version, self.started_at, self._max_delay, self._arrivals = version, now, 0.0, {}
        self._start_times[version.id] = now
        if len(self._start_times) > _MAX_TIMED_ROUNDS:
            del self._start_times[next(iter(self._start_times))]

    def record_delay(self, version_id: VersionId, now: float) -> None:
        """A sender's first push for `version_id` has arrived."""
        self._max_delay = max(self._max_delay, now - self._start_times.get(version_id, now))

    def record_arrival(self, push: Push, reported_count: int, now: float) -> None:
        """`reported_count` of the entries name the current version.

        The sender's own wait is subtracted, or the waits of all levels would add up.
        """
        sender = push.entries[0].index
        self._entry_counts[sender] = len(push.entries)
        if reported_count > self._arrivals.get(sender, (now, 0))[1]:
            self._arrivals[sender] = max(self.started_at, now - push.held_seconds), reported_count

    def forget_sender(self, sender: int) -> None:
        self._entry_counts.pop(sender, None)

    def find_median_arrival(self) -> float:
        """Return when half of the subtree had reported for this round, or infinity."""
        missing_count = sum(self._entry_counts.values()) / 2
        for arrived_at, reported_count in sorted(self._arrivals.values()):
            if (missing_count := missing_count - reported_count) <= 0:
                return arrived_at
        return math.inf

    def compute_latest_end(self) -> float:
        """Return the bound on the grace period. Slow workers and empty shards report at once."""
        computed_at = self.started_at + self._version.header.compute_seconds
        reported_at = max(computed_at, self.find_median_arrival())
        trusted_seconds = 0.0 if self._is_bounded else reported_at - self.started_at
        return reported_at + max(self._slack_seconds, _TRUSTED_SLACK_FACTOR * trusted_seconds)
