"""Chooses a large model's local steps, so that its exchange hides behind computation.

A round's gradient is the mean over its steps, so their number does not change a worker's weight.
"""

import math
from collections import deque
from statistics import fmean

MAX_STEP_COUNT = 1024
# The vector passes between two rounds cannot overlap computation. They get 1 part in 15.
_COMPUTE_PER_OVERHEAD = 14
_EXCHANGE_MARGIN = 1.25
# A worker that waits for the cluster clock turns most of that time into steps.
_WAIT_GAIN = 3
_WINDOW_SIZE = 8


class StepPlanner:
    """Receives the times of one worker's rounds, on the monotonic clock."""

    def __init__(self) -> None:
        self._overheads, self._exchanges, self._waits = (
            deque([0.0], _WINDOW_SIZE) for _ in range(3)
        )
        self._pull_origins: dict[int, float] = {}
        self._started_at = self._ended_at = self._idle_at = math.inf
        self._round_seconds = self._step_seconds = math.inf

    def note_round_end(self, step_count: int, ended_at: float, now: float) -> None:
        """The solver returned at `ended_at`, and the core processed its result until `now`."""
        self._round_seconds = ended_at - self._started_at
        self._step_seconds = self._round_seconds / max(1, step_count)
        self._ended_at, self._idle_at = ended_at, now

    def note_pull_request(self, peer: int) -> None:
        self._pull_origins[peer] = self._ended_at

    def note_pulled_model(self, peer: int, now: float) -> None:
        if (origin := self._pull_origins.pop(peer, math.inf)) <= now:
            self._exchanges.append(now - origin)

    def plan_round(self, began_at: float, now: float) -> int:
        """Return the minimum step count of a task that took from `began_at` to `now` to create."""
        self._started_at = now
        if not 0 < self._step_seconds < math.inf:
            return 1
        self._overheads.append(self._idle_at - self._ended_at + now - began_at)
        self._waits.append(min(max(0.0, began_at - self._idle_at), self._round_seconds))
        seconds = _WAIT_GAIN * fmean(self._waits) + max(
            _COMPUTE_PER_OVERHEAD * fmean(self._overheads),
            _EXCHANGE_MARGIN * fmean(self._exchanges),
        )
        return min(MAX_STEP_COUNT, math.ceil(seconds / self._step_seconds))
