"""The encoding and the blocking behavior of a command's standard streams."""

import io
import os
import select
import sys
from contextlib import suppress
from typing import Any, TextIO

_STALL_TIMEOUT_MILLISECONDS = 200


class _LossyWriter(io.FileIO):
    """Polls before each write, because O_NONBLOCK would affect all processes with the file."""

    _is_stalled = False

    def write(self, data: Any) -> int:
        poller = select.poll()
        poller.register(self, select.POLLOUT)
        self._is_stalled = not poller.poll(0 if self._is_stalled else _STALL_TIMEOUT_MILLISECONDS)
        with suppress(OSError):
            if not self._is_stalled:
                return os.write(self.fileno(), data[: select.PIPE_BUF])
        return len(data)


def enable_utf8() -> None:
    """Write UTF-8. In an ASCII locale, restart in UTF-8 mode, for paths and arguments too."""
    if sys.getfilesystemencoding() == "ascii" and os.environ.get("PYTHONUTF8") != "1":
        arguments = [sys.executable, *sys.orig_argv[1:]]
        os.execve(sys.executable, arguments, os.environ | {"PYTHONUTF8": "1"})
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8", errors="surrogateescape")


def install_lossy_streams() -> None:
    """Drop output that stalls or fails. A closed stream is None, and stays so."""
    sys.stdout = sys.stdout and _create_lossy_stream(sys.stdout)
    sys.stderr = sys.stderr and _create_lossy_stream(sys.stderr)


def _create_lossy_stream(stream: TextIO) -> TextIO:
    writer = io.BufferedWriter(_LossyWriter(stream.fileno(), "w", closefd=False))
    return io.TextIOWrapper(writer, stream.encoding, stream.errors, line_buffering=True)
