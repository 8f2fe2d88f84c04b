"""Runs blocking calls for the event loop. journal/worker-process.md has the measurements."""

import asyncio
import math
import os
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from gradmesh.threads import DaemonExecutor
from gradmesh.worker.load import LoadMeter

ResultType = TypeVar("ResultType")

_DURATION_SMOOTHING = 0.8
_MAX_SLOWDOWN = 25.0
_BACKGROUND_NICENESS = 7


class AdaptiveExecutor:
    """Runs one call at a time: on the loop's thread while calls are short, else on its own thread.

    A handover to a thread costs more than a short call, and a long call on the loop would leave
    pulls and heartbeats unanswered. The first call, whose duration is unknown, uses the thread.
    The limit grows on an overloaded machine, where a second thread would wait for a processor too.

    Attributes:
        is_inline: Whether the latest call was given to the loop's thread.
    """

    def __init__(self, name: str, max_inline_seconds: float, load_meter: LoadMeter) -> None:
        self._max_inline_seconds = max_inline_seconds
        self._mean_seconds = math.inf
        self._loop = asyncio.get_running_loop()
        self._thread = DaemonExecutor(name)
        self._load_meter = load_meter
        self._is_closed = False
        self.is_inline = False

    def submit(
        self,
        function: Callable[[], ResultType],
        handle_result: Callable[[ResultType], None],
        *,
        may_block: bool = False,
    ) -> None:
        """Call `function`, then `handle_result` on the loop. Exceptions go to its handler.

        Each runs in an iteration of its own, so sockets are written before and read in between.
        """
        self._load_meter.update_if_due(time.monotonic())
        slowdown = min(self._load_meter.slowdown, _MAX_SLOWDOWN)
        self.is_inline = not may_block and self._mean_seconds <= slowdown * self._max_inline_seconds
        if not self.is_inline:
            self._thread.call_soon(partial(self._run_on_thread, function, handle_result))
        else:
            self._loop.call_soon(self._run_inline, function, handle_result)

    def lower_priority(self) -> None:
        """Let this worker's other threads, for which its neighbors wait, have a processor first."""
        # On Linux this affects only the calling thread, and the threads that it starts.
        self._thread.submit(partial(os.nice, _BACKGROUND_NICENESS))

    def close(self, *, may_abandon: bool = False) -> None:
        """Wait for the call in progress, only briefly if `may_abandon`. Skip an inline one."""
        self._is_closed = True
        if may_abandon:
            self._thread.close_or_abandon()
        else:
            self._thread.close(timeout_seconds=None)

    def _run_on_thread(
        self, function: Callable[[], ResultType], handle_result: Callable[[ResultType], None]
    ) -> None:
        try:
            callback = partial(handle_result, self._time_call(function))
        except BaseException as error:
            callback = partial(_raise_error, error)
        # The loop is closed if the call was abandoned.
        with suppress(RuntimeError):
            self._loop.call_soon_threadsafe(callback)

    def _run_inline(
        self, function: Callable[[], ResultType], handle_result: Callable[[ResultType], None]
    ) -> None:
        if not self._is_closed:
            self._loop.call_soon(handle_result, self._time_call(function))

    def _time_call(self, function: Callable[[], ResultType]) -> ResultType:
        start = time.monotonic()
        result = function()
        seconds = time.monotonic() - start
        previous = seconds if self._mean_seconds == math.inf else self._mean_seconds
        self._mean_seconds = _DURATION_SMOOTHING * previous + (1 - _DURATION_SMOOTHING) * seconds
        return result


def _raise_error(error: BaseException) -> None:
    raise error
