"""Standard streams that drop output while their reader is stalled, so that no writer blocks."""

import io
import os
import select
import sys
from typing import Any, TextIO

_STALL_TIMEOUT_MILLISECONDS = 200


class _LossyWriter(io.FileIO):
    """Polls before each write, because O_NONBLOCK would affect all processes with the file."""

    _is_stalled = False

    def write(self, data: Any) -> int:
        poller = select.poll()
        poller.register(self, select.POLLOUT)
        self._is_stalled = not poller.poll(0 if self._is_stalled else _STALL_TIMEOUT_MILLISECONDS)
        return len(data) if self._is_stalled else os.write(self.fileno(), data[: select.PIPE_BUF])


def install_lossy_streams() -> None:
    """Replace `sys.stdout` and `sys.stderr`. A closed stream is None, and stays so."""
    sys.stdout = sys.stdout and _create_lossy_stream(sys.stdout)
    sys.stderr = sys.stderr and _create_lossy_stream(sys.stderr)


def _create_lossy_stream(stream: TextIO) -> TextIO:
    writer = io.BufferedWriter(_LossyWriter(stream.fileno(), "w", closefd=False))
    return io.TextIOWrapper(writer, stream.encoding, stream.errors, line_buffering=True)
