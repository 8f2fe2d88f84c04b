"""Callbacks for everything that crosses the boundary of one worker process."""

from collections.abc import Sequence

from gradmesh.arrays import Buffer
from gradmesh.chunks import Payload


class Observer:
    """Ignores every event. The worker process and the simulator make the same calls."""

    def observe_start(self, records: Sequence[Buffer]) -> None:
        """The process has started, and its log holds `records`."""

    def observe_write(self, record: Payload, is_checkpoint: bool) -> None:
        """The process is about to write `record` to its log."""

    def observe_sync(self) -> None:
        """The last record is durable."""

    def observe_send(self, peer: int, payload: Payload) -> None:
        """The process is about to hand an encoded message to the network."""

    def observe_receive(self, peer: int, payload: Buffer) -> None:
        """An encoded message has arrived."""

    def observe_status(self, round_number: int | None) -> None:
        """The process reports `round_number` to a client."""
