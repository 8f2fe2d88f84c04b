"""MessagePack encodings that refer to their large buffers instead of copying them."""

import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import msgspec

from gradmesh.arrays import Buffer

# Shorter buffers are cheaper to copy than to handle separately.
MIN_CHUNK_BYTES = 2**20

_encode = msgspec.msgpack.Encoder().encode
_pack_header = struct.Struct(">BI").pack
_BINARY_TAG, _ARRAY_TAG, _MAP_TAG = 0xC6, 0xDD, 0xDF


@dataclass(frozen=True, slots=True)
class Chunks:
    """The concatenation of `buffers`, which must not be modified while it is in use."""

    buffers: Sequence[Buffer]

    def __len__(self) -> int:
        return sum(map(len, self.buffers))

    def __bytes__(self) -> bytes:
        return b"".join(self.buffers)


Payload = bytes | memoryview | Chunks


def list_buffers(payload: Payload) -> Sequence[Buffer]:
    return payload.buffers if isinstance(payload, Chunks) else (payload,)


def encode_payload(value: object, *, is_large: bool) -> bytes | Chunks:
    """Encode `value`. With `is_large`, no buffer of `MIN_CHUNK_BYTES` or more is copied."""
    if not is_large:
        return _encode(value)
    buffers: list[Buffer] = []
    small_pieces: list[Buffer] = []
    for piece in _iterate_pieces(msgspec.to_builtins(value, builtin_types=(bytes, memoryview))):
        if len(piece) < MIN_CHUNK_BYTES:
            small_pieces.append(piece)
        else:
            buffers += (b"".join(small_pieces), piece)
            small_pieces.clear()
    return Chunks([*buffers, b"".join(small_pieces)])


def _iterate_pieces(value: object) -> Iterator[Buffer]:
    if isinstance(value, bytes | memoryview):
        yield from (_pack_header(_BINARY_TAG, len(value)), value)
    elif isinstance(value, list | tuple):
        yield _pack_header(_ARRAY_TAG, len(value))
        for item in value:
            yield from _iterate_pieces(item)
    elif isinstance(value, dict):
        yield _pack_header(_MAP_TAG, len(value))
        for key, item in value.items():
            yield _encode(key)
            yield from _iterate_pieces(item)
    else:
        yield _encode(value)
