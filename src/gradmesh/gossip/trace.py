"""A bounded record of the linear operations that a worker has applied.

The traces of all workers determine the weight of every gradient in the consensus model, and so the
effective node count. A trace holds no model or gradient values, and is not durable.
"""

import struct
from enum import IntEnum

# About 800 rounds of a worker that receives one push a round.
TRACE_CAPACITY = 4096
# The operation, the peer, a round or sequence number modulo 2**32, and a coefficient.
EVENT_FORMAT = struct.Struct("<BHIf")


class Operation(IntEnum):
    PULL = 0  # Mixed the peer's model of that `model_round`, with the coefficient as its weight.
    # Started the round, with the coefficient as its `direction_scale`. The peer field is 1 if the
    # correction is from before the latest push.
    STEP = 1
    # Finished the round, which gave the model of that `model_round`. The coefficient is the weight
    # of its gradient in the moving average, or 0 in release 0.2.0.
    PUBLISH = 2
    SEND = 3  # Logged the push with that sequence number, scaled by the coefficient.
    RECEIVE = 4  # Applied the peer's push, in the fraction that the coefficient gives.
    RESET = 5  # Retired the balance.


class Trace:
    """A ring buffer of the latest `TRACE_CAPACITY` events."""

    def __init__(self) -> None:
        self._buffer = bytearray(TRACE_CAPACITY * EVENT_FORMAT.size)
        self._event_count = 0

    def add_event(
        self, operation: Operation, peer: int = 0, number: int = 0, coefficient: float = 0.0
    ) -> None:
        offset = self._event_count % TRACE_CAPACITY * EVENT_FORMAT.size
        EVENT_FORMAT.pack_into(self._buffer, offset, operation, peer, number % 2**32, coefficient)
        self._event_count += 1

    def encode_events(self) -> bytes:
        """Return the events, oldest first."""
        offset = self._event_count % TRACE_CAPACITY * EVENT_FORMAT.size
        older = self._buffer[offset:] if self._event_count >= TRACE_CAPACITY else b""
        return bytes(older + self._buffer[:offset])
