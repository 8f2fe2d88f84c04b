"""Forked processes. A fork starts in milliseconds, so no system pays for importing PyTorch."""

import ctypes
import multiprocessing
import os
import signal
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from resource import struct_rusage
from typing import Any

_PR_SET_PDEATHSIG = 1


def start_process(function: Callable[..., object], *arguments: object) -> int:
    """Call `function` in a fork with its own process group, and return the process ID."""
    if process_id := os.fork():
        os.setpgid(process_id, process_id)
        return process_id
    try:
        _exit_with_parent()
        function(*arguments)
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def kill_process(process_id: int) -> struct_rusage:
    """Send SIGKILL to the group of a `start_process` child, and return the child's usage."""
    os.killpg(process_id, signal.SIGKILL)
    return os.wait4(process_id, 0)[2]


def map_in_processes(function: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    """Map in forks, so that the caller starts no thread pool and keeps its network namespace."""
    items = list(items)
    process_count = min(len(items), len(os.sched_getaffinity(0)))
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(process_count, context, _exit_with_parent) as executor:
        return list(executor.map(function, items))


def _exit_with_parent() -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
