"""Frames on a byte stream: a 4-byte length, then the payload. This module does no I/O."""

import io
import struct
from collections import deque

from gradmesh.transport.errors import LinkError

HANDSHAKE_FRAME_BYTES = 4096
_LENGTH = struct.Struct("<I")


class FrameTooLargeError(LinkError):
    """The peer announced a frame above the limit. The stream cannot be used further."""


def encode_length(payload: bytes) -> bytes:
    return _LENGTH.pack(len(payload))


class FrameParser:
    """Memory grows only with the bytes received, and time is linear in them.

    `max_frame_bytes` may be changed between two calls of `read_frame`.
    """

    def __init__(self, max_frame_bytes: int = HANDSHAKE_FRAME_BYTES) -> None:
        self.max_frame_bytes = max_frame_bytes
        self._chunks: deque[memoryview] = deque()
        # Unlike join() or bytes(bytearray), BytesIO.getvalue() makes no second copy.
        self._partial = io.BytesIO()
        self._payload_bytes: int | None = None

    def feed(self, data: bytes) -> None:
        self._chunks.append(memoryview(data))

    def read_frame(self) -> bytes | None:
        """Return the next payload, or None if it is incomplete."""
        if self._payload_bytes is None:
            if (prefix := self._read_exactly(_LENGTH.size)) is None:
                return None
            self._payload_bytes = _LENGTH.unpack(prefix)[0]
        if self._payload_bytes > self.max_frame_bytes:
            raise FrameTooLargeError(
                f"The peer announced a frame of {self._payload_bytes} bytes, and the limit is "
                f"{self.max_frame_bytes} bytes."
            )
        if (payload := self._read_exactly(self._payload_bytes)) is not None:
            self._payload_bytes = None
        return payload

    def _read_exactly(self, size: int) -> bytes | None:
        while missing_bytes := size - self._partial.tell():
            if not self._chunks:
                return None
            chunk = self._chunks.popleft()
            if len(chunk) > missing_bytes:
                self._chunks.appendleft(chunk[missing_bytes:])
                chunk = chunk[:missing_bytes]
            if len(chunk) == size:
                return bytes(chunk)
            self._partial.write(chunk)
        partial, self._partial = self._partial, io.BytesIO()
        return partial.getvalue()
