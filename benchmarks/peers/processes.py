"""Forked processes. A fork starts in milliseconds, so no system pays for importing PyTorch."""

import ctypes
import multiprocessing
import os
import signal
from collections.abc import Callable, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from typing import Any

_context = multiprocessing.get_context("fork")
_PR_SET_PDEATHSIG = 1


def start_process(function: Callable[..., object], *arguments: object) -> BaseProcess:
    """Start `function` in a process group of its own."""
    process = _context.Process(target=_run_in_group, args=(function, arguments))
    process.start()
    return process


def kill_process(process: BaseProcess) -> None:
    """Send SIGKILL to `process` and to the processes that it started."""
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.kill()


def call_in_processes(function: Callable[[Any], Any], items: Sequence[Any]) -> list[Any]:
    """Map `function` over `items`, each in a fork, so the caller never starts a thread pool."""
    pipes = []
    for item in items:
        receiver, sender = _context.Pipe(duplex=False)
        process = _context.Process(target=_send_result, args=(function, item, sender))
        process.start()
        sender.close()
        pipes.append((process, receiver))
    try:
        return [receiver.recv() for _, receiver in pipes]
    finally:
        for process, _ in pipes:
            process.join()


def _run_in_group(function: Callable[..., object], arguments: Sequence[object]) -> None:
    _exit_with_parent()
    os.setpgrp()
    function(*arguments)
    # Some peers leave threads and processes that delay a normal exit.
    os._exit(0)


def _send_result(function: Callable[[Any], Any], item: object, sender: Connection) -> None:
    _exit_with_parent()
    sender.send(function(item))


def _exit_with_parent() -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
