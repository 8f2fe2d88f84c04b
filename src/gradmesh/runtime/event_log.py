"""A worker's log: one JSON object a line, in two files of bounded size."""

import logging
import time
from datetime import UTC, datetime
from logging.handlers import RotatingFileHandler
from pathlib import Path

import msgspec

LOG_FILE_NAME = "events.jsonl"
MAX_LOG_FILE_BYTES = 4 * 2**20
_REPEAT_INTERVAL_SECONDS = 30.0

_logger = logging.getLogger(__name__)
_logger.addHandler(logging.NullHandler())


class EventLog:
    """Also passes events to the `logging` module, except errors, which the caller raises."""

    def __init__(self, directory: Path, index: int) -> None:
        self._index = index
        self._file = RotatingFileHandler(
            directory / LOG_FILE_NAME, maxBytes=MAX_LOG_FILE_BYTES, backupCount=1, encoding="utf-8"
        )
        self._repeats: dict[tuple[str, int], tuple[float, int]] = {}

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
        """Write at most one such event for `peer` in an interval, and count the others."""
        now = time.monotonic()
        next_time, omitted_count = self._repeats.get((event, peer), (now, 0))
        if now < next_time:
            self._repeats[event, peer] = (next_time, omitted_count + 1)
            return
        self._repeats[event, peer] = (now + _REPEAT_INTERVAL_SECONDS, 0)
        suffix = f" ({omitted_count} similar events omitted)" if omitted_count else ""
        self.write_event(event, message + suffix, logging.WARNING)

    def close(self) -> None:
        self._file.close()
