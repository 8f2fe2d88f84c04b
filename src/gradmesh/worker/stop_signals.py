"""The signals that ask a launcher or a worker to stop."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager


def list_stop_signals() -> list[signal.Signals]:
    """Return none outside the main thread, where Python cannot set a handler."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    return [signal.SIGINT, signal.SIGTERM] if is_main_thread else []


@contextmanager
def preserve_stop_handlers() -> Iterator[None]:
    """Restore the caller's handlers after the block. A closed uvloop leaves its own installed."""
    handlers = {number: signal.getsignal(number) for number in list_stop_signals()}
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
