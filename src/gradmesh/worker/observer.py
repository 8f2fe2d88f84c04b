"""Callbacks for everything that crosses the boundary of one worker process."""

from collections.abc import Sequence

from gradmesh.arrays import Buffer
from gradmesh.chunks import Chunks, Payload
from gradmesh.protocol import Location, Store
from gradmesh.storage.counter import CommitCounter
from gradmesh.storage.disk import Disk
from gradmesh.storage.store import DiskStore


class Observer:
    """Ignores every event. The worker process and the simulator make the same calls."""

    def observe_start(self, store: Store) -> None:
        """The process has started, and has found these records and checkpoints."""

    def observe_write(self, location: Location, record: Payload) -> None:
        """The process is about to write `record` to its log."""

    def observe_sync(self) -> None:
        """The last record is durable."""

    def observe_checkpoint(self, digest: bytes, parts: Sequence[Buffer]) -> None:
        """The concatenation of `parts` is durable."""

    def observe_send(self, peer: int, payload: Payload) -> None:
        """The process is about to hand an encoded packet to the network."""

    def observe_receive(self, peer: int, payload: Buffer) -> None:
        """An encoded packet has arrived."""

    def observe_status(self, round_number: int | None) -> None:
        """The process reports `round_number` to a client."""


class ObservedStore(DiskStore):
    """Calls `observer` on the threads that use the store."""

    def __init__(self, disk: Disk, counter: CommitCounter, observer: Observer) -> None:
        super().__init__(disk, counter)
        self._observer = observer
        observer.observe_start(self)

    def append_record(self, location: Location, record: bytes | Chunks) -> None:
        self._observer.observe_write(location, record)
        super().append_record(location, record)
        self._observer.observe_sync()

    def write_checkpoint(self, digest: bytes, parts: Sequence[Buffer]) -> None:
        super().write_checkpoint(digest, parts)
        self._observer.observe_checkpoint(digest, parts)
