"""Detects a scan that is blocked, as in a read from a hung mount, which no timeout can end."""

import time
from threading import Event

# A scan of any length polls for its cancellation after each file and each chunk of rows.
STALL_TIMEOUT_SECONDS = 120.0


class PolledEvent(Event):
    """Records the time of its latest poll."""

    def __init__(self) -> None:
        super().__init__()
        self.polled_at = time.monotonic()

    def is_set(self) -> bool:
        self.polled_at = time.monotonic()
        return super().is_set()


def is_stalled(events: list[PolledEvent]) -> bool:
    """`events` are the cancellations of the scan in progress, if there is one."""
    deadline = time.monotonic() - STALL_TIMEOUT_SECONDS
    return bool(events) and all(event.polled_at < deadline for event in events)
