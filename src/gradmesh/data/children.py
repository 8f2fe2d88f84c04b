"""Reading of shards in short-lived child processes, which return bytes through memory files.

A child that fails has no result. The caller then does the work itself, and so gets the error.
"""

import ctypes
import mmap
import os
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from typing import BinaryIO, NoReturn

from gradmesh.data.pandas_import import block_pandas_import

_PR_SET_PDEATHSIG = 1

Task = Callable[[], bytes | memoryview]


def run_in_children(tasks: Sequence[Task]) -> list[mmap.mmap | None]:
    """Run `tasks` at once, and return each result, or None for one that is empty or has failed."""
    with ExitStack() as stack:
        waits = [stack.enter_context(_start_child(task)) for task in tasks]
        return [wait_for_result() for wait_for_result in waits]


def wait_for_child(pid: int) -> int:
    """Return the wait status. It is lost, and nonzero here, if this process ignores SIGCHLD."""
    try:
        return os.waitpid(pid, 0)[1]
    except ChildProcessError:
        return 1


def kill_child(pid: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)
    wait_for_child(pid)


@contextmanager
def _start_child(task: Task) -> Iterator[Callable[[], mmap.mmap | None]]:
    pid = 0

    def wait_for_result() -> mmap.mmap | None:
        nonlocal pid
        if not pid:
            return None
        status, pid = wait_for_child(pid), 0
        size = 0 if status else os.fstat(file.fileno()).st_size
        return mmap.mmap(file.fileno(), size, prot=mmap.PROT_READ) if size else None

    with open(os.memfd_create("gradmesh-result"), "r+b") as file:
        with suppress(OSError):
            if (pid := os.fork()) == 0:
                _write_result(task, file)
        try:
            yield wait_for_result
        finally:
            if pid:
                kill_child(pid)


def _write_result(task: Task, file: BinaryIO) -> NoReturn:
    try:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        block_pandas_import()
        file.write(task())
        file.flush()
        os._exit(0)
    finally:
        os._exit(1)
