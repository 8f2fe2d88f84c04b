"""A worker's log: one JSON object a line, in two files of bounded size."""

import logging
import time
from collections.abc import Iterator
from contextlib import suppress
from datetime import UTC, datetime
from logging.handlers import RotatingFileHandler
from pathlib import Path

import msgspec

from gradmesh.paths import read_file
from gradmesh.storage.files import write_atomically

LOG_FILE_NAME = "events.jsonl"
_FILE_NAMES = (f"{LOG_FILE_NAME}.1", LOG_FILE_NAME)
MAX_LOG_FILE_BYTES = 4 * 2**20
_REPEAT_INTERVAL_SECONDS = 30.0
_MAX_MESSAGES_PER_PEER = 4

_logger = logging.getLogger(__name__)
_logger.addHandler(logging.NullHandler())


class _EventFileHandler(RotatingFileHandler):
    """Drops events on a full disk. The commit log reports that with its remedy."""

    def handleError(self, record: logging.LogRecord) -> None:  # noqa: N802
        pass


class EventLog:
    """Also passes events to the `logging` module, except errors, which the caller raises."""

    def __init__(self, directory: Path, index: int) -> None:
        self._index = index
        for name in _FILE_NAMES:
            _remove_torn_lines(directory / name)
        self._file = _EventFileHandler(
            directory / LOG_FILE_NAME, maxBytes=MAX_LOG_FILE_BYTES, backupCount=1, encoding="utf-8"
        )
        self._interval_end = 0.0
        self._written_messages: dict[int, set[str]] = {}

    def write_event(self, event: str, message: str, level: int = logging.INFO) -> None:
        fields = {
            "time": datetime.now(UTC),
            "level": logging.getLevelName(level).lower(),
            "worker": self._index,
            "event": event,
            "message": message,
        }
        self._file.handle(logging.makeLogRecord({"msg": msgspec.json.encode(fields).decode()}))
        if level < logging.ERROR:
            _logger.log(level, "%s: %s", event, message)

    def write_peer_warning(self, event: str, peer: int, message: str) -> None:
        """Omit repetitions within an interval. A new cause is written at once."""
        now = time.monotonic()
        if now >= self._interval_end:
            self._interval_end = now + _REPEAT_INTERVAL_SECONDS
            self._written_messages.clear()
        written = self._written_messages.setdefault(peer, set())
        if message not in written and len(written) < _MAX_MESSAGES_PER_PEER:
            written.add(message)
            self.write_event(event, message, logging.WARNING)

    def close(self) -> None:
        with suppress(OSError):
            self._file.close()


def read_event_messages(directory: Path, event: str) -> Iterator[str]:
    """Yield the message of each intact line with `event`, oldest first."""
    for name in _FILE_NAMES:
        with suppress(FileNotFoundError):
            for line in read_file(directory / name).splitlines():
                with suppress(ValueError):
                    fields = msgspec.json.decode(line, type=dict)
                    if fields.get("event") == event:
                        yield fields["message"]


def _remove_torn_lines(path: Path) -> None:
    """Events are not synced, so a power loss can leave NUL bytes or an incomplete last line."""
    content = read_file(path) if path.exists() else b""
    lines = content.splitlines(keepends=True)
    intact = b"".join(line for line in lines if line.endswith(b"\n") and b"\0" not in line)
    if intact != content:
        write_atomically(path, intact)
