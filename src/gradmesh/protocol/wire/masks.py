"""A set of workers is an integer, in which bit `index` stands for that worker."""

from collections.abc import Iterable
from typing import Annotated

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

MAX_WORKER_COUNT = 4096

WorkerIndex = Annotated[int, Meta(ge=0, lt=MAX_WORKER_COUNT)]
EncodedMask = Annotated[bytes, Meta(max_length=MAX_WORKER_COUNT // 8)]
PER_WORKER = Meta(max_length=MAX_WORKER_COUNT)


def create_mask(indexes: Iterable[int]) -> int:
    mask = 0
    for index in indexes:
        mask |= 1 << index
    return mask


def list_indexes(mask: int) -> list[int]:
    return [index for index in range(mask.bit_length()) if mask >> index & 1]


def encode_mask(mask: int) -> bytes:
    return mask.to_bytes(-(-mask.bit_length() // 8), "little")


def decode_mask(data: bytes) -> int:
    return int.from_bytes(data, "little")


def unpack_mask(data: bytes, worker_count: int) -> NDArray[np.bool_]:
    padded = np.frombuffer(data.ljust(-(-worker_count // 8), b"\0"), np.uint8)
    return np.unpackbits(padded, count=worker_count, bitorder="little").view(np.bool_)


def pack_mask(flags: NDArray[np.bool_]) -> int:
    return decode_mask(np.packbits(flags, bitorder="little").tobytes())
