"""Threads for calls that may never return."""

import os
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from queue import SimpleQueue
from typing import TypeVar

ResultType = TypeVar("ResultType")

# An exit waits this long for a call whose result nobody needs.
_ABANDON_TIMEOUT_SECONDS = 2.0
_abandoned_threads: list[threading.Thread] = []


class DaemonExecutor:
    """Runs calls in order on one thread. Unlike `ThreadPoolExecutor`, it never delays an exit."""

    def __init__(self, name: str) -> None:
        self._calls: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._run_calls, name=name, daemon=True)
        self._thread.start()

    def submit(self, function: Callable[[], ResultType]) -> Future[ResultType]:
        """Return a future that cannot be cancelled."""
        future: Future[ResultType] = Future()
        future.set_running_or_notify_cancel()
        self.call_soon(partial(_resolve_future, future, function))
        return future

    def call_soon(self, function: Callable[[], None]) -> None:
        """`function` must not raise."""
        self._calls.put(function)

    def close(self, timeout_seconds: float | None) -> None:
        """End the thread after the submitted calls, and wait up to `timeout_seconds` for that."""
        self._calls.put(None)
        self._thread.join(timeout_seconds)

    def close_or_abandon(self) -> None:
        """Close it, and leave a call that does not return soon to `exit_if_blocked`."""
        self.close(_ABANDON_TIMEOUT_SECONDS)
        if self._thread.is_alive():
            _abandoned_threads.append(self._thread)

    def _run_calls(self) -> None:
        while call := self._calls.get():
            call()
            # The call would keep its arguments and its result in memory until the next one.
            del call


def exit_if_blocked(exit_code: int) -> None:
    """End the process at once if an abandoned call is still running.

    The interpreter's shutdown would join the library threads on which that call may be blocked.
    """
    if any(thread.is_alive() for thread in _abandoned_threads):
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(exit_code)


def _resolve_future(future: Future[ResultType], function: Callable[[], ResultType]) -> None:
    try:
        result = function()
    except BaseException as error:
        future.set_exception(error)
    else:
        future.set_result(result)
