"""Starts worker processes by forking one preloaded process.

Workers then share the memory of their imports and start in milliseconds. The server is itself
forked before the launcher loads data or model code, so it inherits no thread pool or GPU context
from those. Workers outlive both. They share the server's session, which has no terminal: Linux
divides CPU time equally between sessions, so one session each would starve all other programs.
"""

import gc
import os
import signal
import socket
import struct
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from gradmesh.data.children import kill_child
from gradmesh.errors import GradmeshError

_INTEGER = struct.Struct("<q")


class ForkServer:
    """Calls `preload` before the first fork, and `run_child` with an index in each child."""

    def __init__(self, preload: Callable[[], None], run_child: Callable[[int], int]) -> None:
        self._preload = preload
        self._run_child = run_child
        self._start_server()

    def start_child(self, index: int) -> int:
        """Return the process ID of a new child, whose exit status is `run_child`'s result."""
        if (pid := self._request_child(index)) is None:
            self.close()
            self._start_server()
            pid = self._request_child(index)
        if pid is None:
            raise GradmeshError(
                f"cannot start a process for worker {index}; check the free memory and `ulimit -u`"
            )
        return pid

    def close(self) -> None:
        self._socket.close()
        kill_child(self._pid)

    def _start_server(self) -> None:
        self._socket, server_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._pid = os.fork()
        if self._pid == 0:
            _exit_with_result(lambda: self._serve_requests(server_socket))
        server_socket.close()

    def _request_child(self, index: int) -> int | None:
        with suppress(ConnectionError):
            self._socket.send(_INTEGER.pack(index))
            if reply := self._socket.recv(_INTEGER.size):
                return int(_INTEGER.unpack(reply)[0])
        return None

    def _serve_requests(self, connection: socket.socket) -> int:
        _detach_process(connection.fileno())
        # The kernel then reaps the children. They report their outcome in the process table.
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        is_preloaded = False
        while request := connection.recv(_INTEGER.size):
            if not is_preloaded:
                self._preload()
                # The collector would otherwise write to, and so copy, every shared page.
                gc.freeze()
                is_preloaded = True
            if (pid := os.fork()) == 0:
                connection.close()
                _exit_with_result(lambda: self._enter_child(_INTEGER.unpack(request)[0]))
            connection.send(_INTEGER.pack(pid))
        return 0

    def _enter_child(self, index: int) -> int:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        return self._run_child(index)


def _detach_process(kept_descriptor: int) -> None:
    """Drop the launcher's terminal, descriptors and signal handlers."""
    os.setsid()
    signal.set_wakeup_fd(-1)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_DFL)
    # If they were closed instead, an inherited object such as a log handler could write to
    # whichever file got its descriptor next.
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    for descriptor in {0, 1, 2, *map(int, os.listdir("/proc/self/fd"))} - {kept_descriptor}:
        os.dup2(null_descriptor, descriptor)
    sys.stdout = sys.stderr = os.fdopen(2, "w", buffering=1, errors="replace", closefd=False)


def _exit_with_result(function: Callable[[], int]) -> NoReturn:
    """End a forked process without returning into the parent's stack."""
    exit_code = 1
    try:
        exit_code = function()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)
