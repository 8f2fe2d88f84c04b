"""Tells the roots which blocks of parameters have no gradient at any worker.

A PyTorch optimizer skips a tensor without a gradient, and `SparseAdam` such a row. The sum of the
moving averages does not show them, because its inversion leaves rounding errors in place of zeros.
So each push has a mask, with a set bit for each block in which all its latest gradients are zero.
"""

from collections.abc import Iterator, Sequence
from functools import reduce
from operator import and_

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.protocol.learning import BlockShapes


def encode_unused_blocks(gradient: FloatVector, shapes: BlockShapes) -> bytes:
    masks = [~blocks.any(axis=1) for blocks in _split_blocks(gradient, shapes)]
    return np.packbits(np.concatenate(masks)).tobytes().rstrip(b"\0") if masks else b""


def intersect_masks(masks: Sequence[bytes]) -> bytes:
    """A missing byte counts as 0, so the result is no longer than any of `masks`."""
    values = [int.from_bytes(mask, "little") for mask in masks] or [0]
    return int.to_bytes(reduce(and_, values), min(map(len, masks), default=0), "little")


def iterate_unused_blocks(
    mask: bytes, shapes: BlockShapes, *vectors: FloatVector
) -> Iterator[tuple[NDArray[np.bool_], tuple[FloatVector, ...]]]:
    """Yield each tensor's part of `mask`, with its view in each of `vectors`."""
    bits = np.zeros(sum(count for count, _ in shapes), bool)
    received = np.unpackbits(np.frombuffer(mask[: len(bits) // 8 + 1], np.uint8))[: len(bits)]
    bits[: len(received)] = received
    for views in zip(*(_split_blocks(vector, shapes) for vector in vectors), strict=True):
        is_unused, bits = np.split(bits, [len(views[0])])
        yield is_unused, views


def _split_blocks(vector: FloatVector, shapes: BlockShapes) -> Iterator[FloatVector]:
    for count, size in shapes:
        part, vector = np.split(vector, [count * size])
        yield part.reshape(count, size)
