"""Adds encoded vectors exactly, and rounds their sum once."""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import force_setattr, replace

from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import MAX_SHARE_VALUE, ShareSum, sum_shares
from gradmesh.protocol.reduce.blocks import (
    compute_dither,
    compute_shift,
    list_blocks,
    list_min_sum_bits,
)
from gradmesh.protocol.wire.pushes import CLIP_DENOMINATOR, Push
from gradmesh.protocol.wire.vectors import Rows, Vector, create_rows

INVERSE_DENOMINATOR = pow(CLIP_DENOMINATOR, -1, MASK_64 + 1)
# Up to this, a pass over the table is faster than sorting its rows in use.
_BITMAP_ROWS_PER_INDEX = 8


def add_vectors(
    pushes: Sequence[Push], numerators: Mapping[int, int], parameter_count: int, position: int
) -> tuple[Vector, int]:
    """Also return the rounding checksum. A single unclipped vector is passed on unchanged."""
    vectors = [push.vector for push in pushes if push.vector]
    if len(vectors) == 1 and not numerators:
        return vectors[0], pushes[0].rounding_checksum
    factors = [numerators.get(push.sender, CLIP_DENOMINATOR) for push in pushes]
    tables = tuple(map(_merge_rows, zip(*(vector.tables for vector in vectors), strict=True)))
    dither = compute_dither(pushes[0].sender + len(pushes), position)
    result = Vector(b"", tables=tables)
    sums = _sum_parts(vectors, factors, result, parameter_count, dither)
    if (magnitude := max(item.magnitude for item in sums)) > MAX_SHARE_VALUE:
        result = replace(result, shift=compute_shift(magnitude))
        sums = _sum_parts(vectors, factors, result, parameter_count, dither)
    inherited = sum(n * push.rounding_checksum for n, push in zip(factors, pushes, strict=True))
    checksum = (inherited + sum(item.clip_checksum for item in sums)) * INVERSE_DENOMINATOR
    checksum += sum(item.rounding_checksum for item in sums)
    for rows, item in zip(tables, sums[1:], strict=True):
        # A new instance would decode its indexes again.
        force_setattr(rows, "share", item.share)
    return replace(result, share=sums[0].share), checksum & MASK_64


def _merge_rows(tables: Sequence[Rows]) -> Rows:
    """Return the union of the rows, without values."""
    row_count, width = tables[0].row_count, tables[0].width
    if row_count <= _BITMAP_ROWS_PER_INDEX * sum(len(rows.indexes) for rows in tables):
        is_used = np.zeros(row_count, bool)
        for rows in tables:
            is_used[rows.indexes] = True
        return create_rows(row_count, width, np.flatnonzero(is_used), b"")
    indexes = np.concatenate([rows.indexes for rows in tables], dtype=np.uint32, casting="unsafe")
    indexes.sort()
    is_first = np.ones(len(indexes), bool)
    np.not_equal(indexes[1:], indexes[:-1], out=is_first[1:])
    return create_rows(row_count, width, indexes[is_first].astype(np.int64), b"")


def _sum_parts(
    vectors: Sequence[Vector],
    numerators: Sequence[int],
    result: Vector,
    parameter_count: int,
    dither: float,
) -> list[ShareSum]:
    parts = zip(*(list_blocks(item, parameter_count) for item in (result, *vectors)), strict=True)
    sums = []
    for (output, *terms), bits in zip(
        parts, list_min_sum_bits(result, parameter_count), strict=True
    ):
        bits = max(bits, *(term.share[0] for term in terms))
        sums.append(sum_shares(terms, numerators, CLIP_DENOMINATOR, output, bits, dither))
    return sums
