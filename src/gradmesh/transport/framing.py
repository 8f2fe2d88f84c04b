"""Frames on a byte stream: a 4-byte length, then the payload. This module does no I/O.

A bulk frame is a marker and its length, then slices of `SLICE_BYTES` that each follow a marker.
Ordinary frames may come between its slices, so a long transfer does not hold up heartbeats.
"""

import io
import struct
from collections import deque
from collections.abc import Iterator

from gradmesh.arrays import Buffer
from gradmesh.buffers import allocate_bytes
from gradmesh.chunks import Chunks
from gradmesh.transport.errors import LinkError

HANDSHAKE_FRAME_BYTES = 4096
SLICE_BYTES = 256 * 1024
_LENGTH = struct.Struct("<I")
_BULK_MARKER, _SLICE_MARKER = 2**32 - 3, 2**32 - 2


class FrameTooLargeError(LinkError):
    """The peer announced a frame above the limit. The stream cannot be used further."""


def encode_length(payload: Buffer) -> bytes:
    return _LENGTH.pack(len(payload))


def split_bulk_frame(payload: Chunks) -> Iterator[bytes]:
    """Yield the pieces of a bulk frame. Ordinary frames may be sent between any two."""
    pieces: list[Buffer] = [_LENGTH.pack(_BULK_MARKER), _LENGTH.pack(len(payload))]
    free_bytes = 0
    for buffer in payload.buffers:
        view = memoryview(buffer)
        while view:
            if not free_bytes:
                yield b"".join(pieces)
                pieces, free_bytes = [_LENGTH.pack(_SLICE_MARKER)], SLICE_BYTES
            pieces.append(view[:free_bytes])
            view, free_bytes = view[free_bytes:], free_bytes - len(pieces[-1])
    yield b"".join(pieces)


class FrameParser:
    """Memory grows only with the bytes received, and time is linear in them.

    `max_frame_bytes` may be changed between two calls of `read_frame`.
    """

    def __init__(self, max_frame_bytes: int = HANDSHAKE_FRAME_BYTES) -> None:
        self.max_frame_bytes = max_frame_bytes
        self._chunks: deque[Buffer] = deque()
        # Unlike join() or bytes(bytearray), BytesIO.getvalue() makes no second copy.
        self._partial = io.BytesIO()
        self._prefix: int | None = None
        self._bulk = memoryview(b"")
        self._bulk_offset = 0

    @property
    def has_partial_frame(self) -> bool:
        return self._prefix is not None or bool(self._bulk)

    def feed(self, data: bytes) -> None:
        self._chunks.append(data)

    def read_frame(self) -> Buffer | None:
        """Return the next payload, or None if it is incomplete."""
        while True:
            if self._prefix is None:
                if (prefix := self._read_exactly(_LENGTH.size)) is None:
                    return None
                self._prefix = _LENGTH.unpack(prefix)[0]
            if self._prefix == _BULK_MARKER:
                is_complete = self._start_bulk_frame()
            elif self._prefix == _SLICE_MARKER and self._bulk:
                is_complete = self._read_slice()
            else:
                if (payload := self._read_exactly(self._check_length(self._prefix))) is not None:
                    self._prefix = None
                return payload
            if not is_complete:
                return None
            self._prefix = None
            if self._bulk_offset == len(self._bulk):
                bulk, self._bulk = self._bulk, memoryview(b"")
                return bulk.toreadonly()

    def _check_length(self, length: int) -> int:
        if length > self.max_frame_bytes:
            raise FrameTooLargeError(
                f"The peer announced a frame of {length} bytes, and the limit is "
                f"{self.max_frame_bytes} bytes."
            )
        return length

    def _start_bulk_frame(self) -> bool:
        if (prefix := self._read_exactly(_LENGTH.size)) is None:
            return False
        self._bulk = allocate_bytes(self._check_length(_LENGTH.unpack(prefix)[0]))
        self._bulk_offset = 0
        return True

    def _read_slice(self) -> bool:
        chunks, bulk, offset = self._chunks, self._bulk, self._bulk_offset
        end = min((offset // SLICE_BYTES + 1) * SLICE_BYTES, len(bulk))
        while chunks and offset < end:
            chunk = self._take_chunk(end - offset)
            start, offset = offset, offset + len(chunk)
            bulk[start:offset] = chunk
        self._bulk_offset = offset
        return offset == end

    def _take_chunk(self, max_bytes: int) -> Buffer:
        chunk = self._chunks.popleft()
        if len(chunk) <= max_bytes:
            return chunk
        view = memoryview(chunk)
        self._chunks.appendleft(view[max_bytes:])
        return view[:max_bytes]

    def _read_exactly(self, size: int) -> bytes | None:
        while missing_bytes := size - self._partial.tell():
            if not self._chunks:
                return None
            chunk = self._take_chunk(missing_bytes)
            if len(chunk) == size:
                return bytes(chunk)
            self._partial.write(chunk)
        partial, self._partial = self._partial, io.BytesIO()
        return partial.getvalue()
