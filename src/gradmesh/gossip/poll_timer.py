"""When a worker that cannot start a round asks its neighbors for news.

It polls after one round time, and then with a back-off until ticks are as frequent.
"""

import math

from gradmesh.gossip.context import WorkerContext

# The delay is at least the first part of a tick. In the consensus phase it starts at the second.
_MIN_DELAY_TICKS, _AVERAGING_DELAY_TICKS = 0.005, 0.1
_ROUND_TIME_SMOOTHING = 0.9
# A reply may wait for the next commit while rounds take less than this part of a tick.
_MAX_SHORT_ROUND_TICKS = 0.75


class PollTimer:
    """The mean round time includes waits, so polls do not multiply under overload."""

    def __init__(self, context: WorkerContext, now: float) -> None:
        self._context = context
        self._delay = 0.0
        self._round_started_at = self._round_finished_at = now
        self._mean_round_seconds = context.limits.tick_seconds
        self.deadline = math.inf

    @property
    def are_rounds_short(self) -> bool:
        return self._mean_round_seconds < _MAX_SHORT_ROUND_TICKS * self._context.limits.tick_seconds

    def note_round_start(self, now: float) -> None:
        self._round_started_at, self.deadline = now, math.inf

    def note_round_end(self, now: float) -> None:
        seconds = min(now - self._round_finished_at, self._context.limits.tick_seconds)
        weight = 1 - _ROUND_TIME_SMOOTHING
        self._mean_round_seconds += weight * (seconds - self._mean_round_seconds)
        self._delay = max(now - self._round_started_at, self._mean_round_seconds)
        self._round_finished_at = now

    def note_pull(self, *, is_averaging: bool) -> None:
        self.deadline = math.inf
        if is_averaging:
            self._delay = self._context.limits.tick_seconds * _AVERAGING_DELAY_TICKS

    def expire_deadline(self, now: float) -> bool:
        """Return whether a poll is due, and double the delay if so."""
        if now < self.deadline:
            return False
        self.deadline, self._delay = math.inf, 2 * self._delay
        return True

    def update_deadline(self, now: float, *, is_waiting: bool) -> None:
        tick_seconds = self._context.limits.tick_seconds
        self._delay = max(self._delay, _MIN_DELAY_TICKS * tick_seconds)
        is_polling = is_waiting and self._delay < tick_seconds
        self.deadline = min(self.deadline, now + self._delay) if is_polling else math.inf
