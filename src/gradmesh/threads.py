"""Threads for calls that may never return."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from queue import SimpleQueue
from typing import TypeVar

ResultType = TypeVar("ResultType")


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
        self._calls.put(partial(_resolve_future, future, function))
        return future

    def close(self, timeout_seconds: float | None) -> None:
        """End the thread after the submitted calls, and wait up to `timeout_seconds` for that."""
        self._calls.put(None)
        self._thread.join(timeout_seconds)

    def _run_calls(self) -> None:
        while call := self._calls.get():
            call()
            # The call would keep its arguments and its result in memory until the next one.
            del call


def _resolve_future(future: Future[ResultType], function: Callable[[], ResultType]) -> None:
    try:
        result = function()
    except BaseException as error:
        future.set_exception(error)
    else:
        future.set_result(result)
