"""A `Store` for a conversion that must not touch the disk."""

from collections.abc import Iterator, Sequence

from gradmesh.arrays import Buffer
from gradmesh.chunks import Chunks
from gradmesh.protocol import Location


class MemoryStore:
    def __init__(self) -> None:
        self._records: dict[Location, bytes] = {}
        self._checkpoints: dict[bytes, Sequence[Buffer]] = {}

    def iterate_records(self) -> Iterator[tuple[Location, Buffer]]:
        return iter(self._records.items())

    def append_record(self, location: Location, record: bytes | Chunks) -> None:
        self._records[location] = bytes(record)

    def read_record(self, location: Location) -> Buffer:
        return self._records[location]

    def discard_segments(self, first_retained: int) -> None:
        self._records = {k: v for k, v in self._records.items() if k.segment >= first_retained}

    def list_checkpoints(self) -> list[bytes]:
        return list(self._checkpoints)

    def write_checkpoint(self, digest: bytes, parts: Sequence[Buffer]) -> None:
        self._checkpoints[digest] = parts

    def read_checkpoint(self, digest: bytes, offset: int, size: int) -> Buffer:
        return memoryview(b"".join(self._checkpoints[digest]))[offset : offset + size]

    def delete_checkpoint(self, digest: bytes) -> None:
        del self._checkpoints[digest]
