"""Results of reading files, which a later sampler or process reuses instead of reading them again.

The file is recomputable, so it is not synced, and one that fails its checksum is ignored.
"""

from collections.abc import Callable
from concurrent.futures import CancelledError
from contextlib import suppress
from pathlib import Path
from threading import Event
from typing import TypeVar

import msgspec
import xxhash

_FILE_NAME = "row-groups-v3"
_CHECKSUM_BYTES = 16

ValueType = TypeVar("ValueType")


class Memo:
    """Retains only the values that were requested from it.

    Args:
        cancellation: Once it is set, a computation raises `CancelledError` instead of starting.
    """

    def __init__(
        self,
        directory: Path | None = None,
        previous: "Memo | None" = None,
        cancellation: Event | None = None,
    ) -> None:
        self._path = directory / _FILE_NAME if directory else None
        self._stored_values = self._read_values()
        self._known_values = (previous._values if previous else {}) | self._stored_values
        self._values: dict[str, bytes] = {}
        self._cancellation = cancellation or Event()

    def get_value(
        self,
        key: str,
        value_type: type[ValueType],
        compute_value: Callable[[], ValueType],
        is_valid: Callable[[ValueType], bool] = lambda _: True,
    ) -> ValueType:
        content = self._known_values.get(key)
        if not (content and is_valid(value := msgspec.msgpack.decode(content, type=value_type))):
            self.check_cancellation()
            content = msgspec.msgpack.encode(value := compute_value())
        self._values[key] = content
        return value

    def check_cancellation(self) -> None:
        if self._cancellation.is_set():
            raise CancelledError

    def save_values(self) -> None:
        if self._path and self._values != self._stored_values:
            content = msgspec.msgpack.encode(self._values)
            with suppress(OSError):
                self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                self._path.write_bytes(xxhash.xxh3_128_digest(content) + content)
        self._known_values = self._stored_values = {}

    def _read_values(self) -> dict[str, bytes]:
        with suppress(OSError):
            record = self._path.read_bytes() if self._path else b""
            if record[:_CHECKSUM_BYTES] == xxhash.xxh3_128_digest(record[_CHECKSUM_BYTES:]):
                return msgspec.msgpack.decode(record[_CHECKSUM_BYTES:], type=dict[str, bytes])
        return {}
