"""How long a worker waits for a processor. journal/overload.md has the measurements."""

import math
import time
from contextlib import suppress
from pathlib import Path

_INTERVAL_SECONDS = 1.0
# The nanoseconds that the calling thread has run and has waited, and its number of time slices.
_SCHEDULER_STATISTICS_PATH = Path("/proc/thread-self/schedstat")
# A round needs about five time slices, and the rounds of a tick must carry its heartbeats.
_DELAYS_PER_TICK = 24
_DELAY_DECAY = 0.7
# Twice what a worker needs for a small round. A tick that is shorter than a round adds probes.
_ROUND_CPU_SECONDS = 0.02


class LoadMeter:
    """Measures the calling thread. If the kernel keeps no statistics, it reports no load.

    Attributes:
        slowdown: How many times longer the thread's work takes than its processor time.
        delay_seconds: The mean wait before a time slice. It rises at once, and falls gradually.
    """

    def __init__(self) -> None:
        self._measured_at = -math.inf
        self._totals = [0, 0, 0]
        self.slowdown = 1.0
        self.delay_seconds = 0.0

    def update_if_due(self, now: float) -> None:
        if now - self._measured_at < _INTERVAL_SECONDS:
            return
        self._measured_at = now
        with suppress(OSError):
            totals = list(map(int, _SCHEDULER_STATISTICS_PATH.read_bytes().split()))
            run, wait, count = (new - old for new, old in zip(totals, self._totals, strict=True))
            self._totals = totals
            self.slowdown = 1 + wait / max(1, run)
            self.delay_seconds = max(1e-9 * wait / max(1, count), _DELAY_DECAY * self.delay_seconds)


class Clock:
    """The time of a worker's core.

    Attributes:
        dilation: The real seconds that one of its seconds currently takes.
    """

    def __init__(self) -> None:
        self.load_meter = LoadMeter()
        self.dilation = 1.0

    def read_time(self) -> float:
        return time.monotonic()


class DilatedClock(Clock):
    """Runs slower on an overloaded machine, for workers whose peers all share that machine.

    Otherwise late replies would count as failures, whose dials and queries make replies later.
    """

    def __init__(self, tick_seconds: float, workers_per_core: float = 0.0) -> None:
        super().__init__()
        self._min_dilation = max(1.0, workers_per_core * _ROUND_CPU_SECONDS / tick_seconds)
        self._tick_seconds = tick_seconds
        self._time = self._read_at = time.monotonic()

    def read_time(self) -> float:
        now = time.monotonic()
        self.load_meter.update_if_due(now)
        needed_seconds = _DELAYS_PER_TICK * self.load_meter.delay_seconds
        self.dilation = max(self._min_dilation, needed_seconds / self._tick_seconds)
        self._time += (now - self._read_at) / self.dilation
        self._read_at = now
        return self._time
