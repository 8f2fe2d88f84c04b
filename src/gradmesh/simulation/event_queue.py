"""Simulated time."""

import heapq
import math
from collections.abc import Callable

from gradmesh.errors import GradmeshError


class EventLimitError(GradmeshError):
    """A simulation has scheduled more than `EventQueue.max_event_count` events."""


class EventQueue:
    """Runs callbacks in time order, and in scheduling order at equal times."""

    def __init__(self) -> None:
        self.now = 0.0
        self.event_count = 0
        self.max_event_count = math.inf
        self._events: list[tuple[float, int, Callable[[], None]]] = []

    def schedule(self, delay: float, callback: Callable[[], None]) -> None:
        if self.event_count >= self.max_event_count:
            raise EventLimitError(f"{self.event_count} events were not enough after {self.now:g} s")
        self.event_count += 1
        heapq.heappush(self._events, (self.now + delay, self.event_count, callback))

    def run_for(self, seconds: float) -> None:
        end = self.now + seconds
        while self._events and self._events[0][0] <= end:
            self.now, _, callback = heapq.heappop(self._events)
            callback()
        self.now = end
