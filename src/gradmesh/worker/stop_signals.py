"""The signals that ask a launcher or a worker to stop."""

import atexit
import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager


def list_stop_signals() -> list[signal.Signals]:
    """Return none outside the main thread, where Python cannot set a handler."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    return [signal.SIGINT, signal.SIGTERM] if is_main_thread else []


def exit_on_stop_signals() -> None:
    """Exit with 0 at a stop signal, until an event loop replaces the wakeup descriptor.

    A starting worker has nothing to sync. A thread exits, since the main one may hang in a read.
    """
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    signal.set_wakeup_fd(write_descriptor)
    os.register_at_fork(after_in_child=lambda: signal.set_wakeup_fd(-1))
    for number in (numbers := list_stop_signals()):
        signal.signal(number, lambda *_: os._exit(0))
        # Interpreter finalization resets a Python handler to SIG_DFL, but keeps SIG_IGN.
        atexit.register(signal.signal, number, signal.SIG_IGN)

    def wait_for_signal() -> None:
        while os.read(read_descriptor, 1)[0] not in numbers:
            pass
        os._exit(0)

    threading.Thread(target=wait_for_signal, name="stop-signals", daemon=True).start()


@contextmanager
def preserve_stop_handlers() -> Iterator[None]:
    """Restore the caller's handlers after the block. A closed uvloop leaves its own installed."""
    handlers = {number: signal.getsignal(number) for number in list_stop_signals()}
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
