"""Float vectors as shares: blocks of integer mantissas, each with one exponent."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import DTypeLike, NDArray

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.kernels.shares import Blocks, count_share_bytes, decode_values, encode_share
from gradmesh.kernels.sketches import Sketch, sketch_blocks
from gradmesh.kernels.vectors import compute_magnitude
from gradmesh.protocol.wire.layout import EncodedRows, TableRows, VectorLayout
from gradmesh.protocol.wire.settings import MAX_GRADIENT_VALUE, TrackingConfig
from gradmesh.protocol.wire.vectors import (
    MAX_VECTOR_SHIFT,
    Rows,
    Vector,
    encode_gaps,
    find_block_width,
)

# A part of the model with fewer values has these bits, because its bytes cost no time.
MIN_LARGE_SIZE, SMALL_PART_BITS = 2**19, 16
_GOLDEN_RATIO = (5**0.5 - 1) / 2
# The checksum gives the blocks of each table their own multipliers.
_TABLE_INDEX_BITS = 44


def select_bits(configured_bits: int | None, size: int, row_width: int | None = None) -> int:
    """Return the bits for the dense part, or with `row_width` for a table, of `size` values.

    Sums are few, so they have at least the result for None. journal/rows-in-use.md
    """
    large_bits = 4 if row_width else 8
    bits = configured_bits or (large_bits if size >= MIN_LARGE_SIZE else SMALL_PART_BITS)
    return max(bits, 8) if row_width and find_block_width(row_width) % 2 else bits


def list_push_bits(tracking: TrackingConfig, layout: VectorLayout) -> list[int]:
    """Return the bits of the dense part of a worker's total, then those of each table."""
    bits = tracking.table_bits or tracking.share_bits
    table_bits = (select_bits(bits, t.row_count * t.width, t.width) for t in layout.tables)
    return [select_bits(tracking.share_bits, layout.dense_size), *table_bits]


def list_min_sum_bits(vector: Vector, parameter_count: int) -> list[int]:
    table_bits = (select_bits(None, t.row_count * t.width, t.width) for t in vector.tables)
    return [select_bits(None, _count_dense_values(vector, parameter_count)), *table_bits]


def compute_dither(index: int, entry_index: int) -> float:
    """Return the rotation of the offsets that worker `index` adds to mantissas before rounding.

    The offsets of successive rounds cover (-0.5, 0.5) evenly. So a value far below the largest
    of its block is transmitted on average, while rounding to nearest would always drop it.
    """
    return (index + entry_index + 1) * _GOLDEN_RATIO % 1 - 0.5


def compute_shift(magnitude: float) -> int:
    return min(max(0, math.frexp(magnitude / MAX_GRADIENT_VALUE)[1]), MAX_VECTOR_SHIFT)


def encode_vector(
    values: FloatVector, bits: int, dither: float = 0.0, scale: float = 1.0
) -> Vector:
    """Encode `scale * values`, which must be finite, as a vector without tables."""
    shift = compute_shift(scale * compute_magnitude(values))
    return Vector(encode_share(values, bits, scale / 2**shift, dither), shift)


def encode_parts(
    dense: FloatVector,
    tables: Sequence[TableRows],
    layout: VectorLayout,
    bits: Sequence[int],
    dither: float = 0.0,
    scale: float = 1.0,
    magnitude: float | None = None,
) -> Vector:
    """Encode the parts times `scale`. `magnitude` is the result of `measure_parts`, if known."""
    shift = compute_shift(scale * (magnitude or measure_parts(dense, tables)))
    scale, encoded = scale / 2**shift, []
    for table, rows, row_bits in zip(layout.tables, tables, bits[1:], strict=True):
        share = encode_share(rows.values, row_bits, scale, dither, find_block_width(table.width))
        encoded.append(Rows(table.row_count, table.width, encode_gaps(rows.indexes), share))
    return Vector(encode_share(dense, bits[0], scale, dither), shift, tables=tuple(encoded))


def measure_parts(dense: FloatVector, tables: Sequence[TableRows]) -> float:
    """Return the largest absolute value. It is not finite if any value is not."""
    magnitudes = [compute_magnitude(values) for values in (dense, *(t.values for t in tables))]
    return next((value for value in magnitudes if math.isnan(value)), max(magnitudes))


def decode_mean(
    vector: Vector, weight: float, parameter_count: int, dtype: DTypeLike
) -> FloatVector:
    """Return the dense part divided by `weight`, with the same bits on every machine."""
    size = _count_dense_values(vector, parameter_count)
    return decode_values(Blocks(vector.share, size, shift=vector.shift), weight, dtype)


def decode_rows(vector: Vector, weight: float, dtype: DTypeLike) -> tuple[EncodedRows, ...]:
    """Return the tables, as `decode_mean` does the dense part."""
    return tuple(_decode_table(rows, vector.shift, weight, dtype) for rows in vector.tables)


def _decode_table(rows: Rows, shift: int, weight: float, dtype: DTypeLike) -> EncodedRows:
    blocks = Blocks(rows.share, len(rows.indexes) * rows.width, rows.block_width, None, shift)
    return EncodedRows(rows.indexes, rows.width, blocks, weight, dtype)


def list_blocks(vector: Vector, parameter_count: int) -> list[Blocks]:
    """Return the dense part, then each table."""
    parts = [Blocks(vector.share, _count_dense_values(vector, parameter_count), shift=vector.shift)]
    for number, rows in enumerate(vector.tables, 1):
        blocks = Blocks(rows.share, len(rows.indexes) * rows.width, rows.block_width)
        indexes, first_index = _number_blocks(rows), number << _TABLE_INDEX_BITS
        parts.append(blocks._replace(indexes=indexes, shift=vector.shift, first_index=first_index))
    return parts


def check_share(share: Buffer, parameter_count: int, widths: tuple[int, ...]) -> None:
    """Raise ValueError unless `share` has one of the mantissa `widths`, and the right length."""
    is_valid = share and share[0] in widths
    if not is_valid or len(share) != count_share_bytes(parameter_count, share[0]):
        raise ValueError(f"a share of {len(share)} bytes does not encode {parameter_count} values")


def check_vector(vector: Vector, layout: VectorLayout, tracking: TrackingConfig) -> None:
    """Raise ValueError unless its shape and bits are a total's or a sum's.

    `sketch_vector` checks the lengths and the values of the tables.
    """
    if [(t.row_count, t.width) for t in vector.tables] != [t[1:] for t in layout.tables]:
        raise ValueError(f"a vector has {len(vector.tables)} tables that are not the model's")
    sum_bits = list_min_sum_bits(vector, layout.parameter_count)
    dense_widths, *table_widths = (
        (bits, max(bits, min_bits))
        for bits, min_bits in zip(list_push_bits(tracking, layout), sum_bits, strict=True)
    )
    check_share(vector.share, layout.dense_size, dense_widths)
    for rows, widths in zip(vector.tables, table_widths, strict=True):
        if len(rows.gaps) > rows.row_count or (rows.indexes[-1:] >= rows.row_count).any():
            raise ValueError(f"a vector has a row beyond the {rows.row_count} of its table")
        if not (rows.share and rows.share[0] in widths):
            raise ValueError(f"the values of a table do not have {widths[0]} bits")


def sketch_vector(vector: Vector | None, parameter_count: int) -> Sketch:
    """Return the sketch of the values, modulo 2**64. Raise ValueError if one is out of range."""
    if vector is None:
        return Sketch()
    first, *others = map(sketch_blocks, list_blocks(vector, parameter_count))
    return sum(others, first)


def _count_dense_values(vector: Vector, parameter_count: int) -> int:
    return parameter_count - sum(rows.row_count * rows.width for rows in vector.tables)


def _number_blocks(rows: Rows) -> NDArray[np.int64]:
    count = rows.width // rows.block_width
    return (rows.indexes[:, None] * count + np.arange(count)).ravel() if count > 1 else rows.indexes
