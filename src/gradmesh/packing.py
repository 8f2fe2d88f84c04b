"""Removes the zeros from large messages and log records. journal/sparse-tables.md has the gains.

A packed payload is `_MAGIC`, the unpacked length, and sections. A section is its unpacked length,
its stored length and its bytes, which are in the encoding of `kernels.zeros` if the lengths differ.
"""

import struct

import numpy as np

from gradmesh.arrays import Buffer
from gradmesh.buffers import allocate_bytes
from gradmesh.chunks import MIN_CHUNK_BYTES, Chunks
from gradmesh.kernels.zeros import LINE_BYTES, pack_words, unpack_words

# No MessagePack value starts with 0xC1. The last byte is the format version.
_MAGIC = b"\xc1packed\x01"
_LENGTHS = struct.Struct("<QQ")
_PREFIX = struct.Struct(f"<{len(_MAGIC)}sQ")
_MAX_DENSITY, _MAX_SAMPLE_DENSITY, _SAMPLE_COUNT = 0.5, 0.6, 256
# The nonzero words are copied. This bounds the memory that packing a checkpoint takes.
_MAX_COPIED_BYTES = 192 * 2**20


def pack_payload(payload: bytes | Chunks) -> bytes | Chunks:
    """Return `payload` itself unless one of its large buffers is mostly zero."""
    if not isinstance(payload, Chunks):
        return payload
    buffers: list[Buffer] = [_PREFIX.pack(_MAGIC, len(payload))]
    available_bytes = _MAX_COPIED_BYTES
    for buffer in payload.buffers:
        view = memoryview(buffer)
        length = len(view) // LINE_BYTES * LINE_BYTES
        max_bytes = min(int(_MAX_DENSITY * length), available_bytes)
        is_candidate = length >= MIN_CHUNK_BYTES and not _is_dense(view[:length])
        if is_candidate and (parts := pack_words(view[:length], max_bytes)):
            stored_length = sum(map(len, parts))
            buffers += (_LENGTHS.pack(length, stored_length), *parts)
            view, available_bytes = view[length:], available_bytes - stored_length
        buffers += (_LENGTHS.pack(len(view), len(view)), view)
    return min(payload, Chunks(buffers), key=len)


def _is_dense(view: memoryview) -> bool:
    """A sample saves a pass over almost every vector. An odd stride visits all columns."""
    words = np.frombuffer(view, np.uint64)
    sample = words[:: len(words) // _SAMPLE_COUNT | 1]
    return bool(np.count_nonzero(sample) > _MAX_SAMPLE_DENSITY * len(sample))


def unpack_payload(payload: Buffer, max_bytes: int | None = None) -> Buffer:
    """Undo `pack_payload`. Raise ValueError if `payload` is malformed or exceeds `max_bytes`."""
    if payload[: len(_MAGIC)] != _MAGIC:
        return payload
    try:
        return _unpack_sections(memoryview(payload), max_bytes)
    except struct.error:
        raise ValueError(f"a packed payload of {len(payload)} bytes is truncated") from None


def _unpack_sections(view: memoryview, max_bytes: int | None) -> Buffer:
    _, total_length = _PREFIX.unpack_from(view)
    if max_bytes is not None and total_length > max_bytes:
        raise ValueError(f"a packed payload has {total_length} bytes, above {max_bytes}")
    output = remaining = allocate_bytes(total_length)
    view = view[_PREFIX.size :]
    while view or remaining:
        length, stored_length = _LENGTHS.unpack_from(view)
        view = view[_LENGTHS.size :]
        if length > len(remaining) or stored_length > len(view):
            raise ValueError(f"a section of {length} bytes exceeds its packed payload")
        stored, bitmap_length = view[:stored_length], length // LINE_BYTES
        if length == stored_length:
            remaining[:length] = stored
        else:
            unpack_words(remaining[:length], stored[:bitmap_length], stored[bitmap_length:])
        view, remaining = view[stored_length:], remaining[length:]
    return output.toreadonly()
