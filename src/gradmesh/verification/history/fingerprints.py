"""The checker's own share decoder, and linear summaries of vectors."""

from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer
from gradmesh.verification.history.formats import Fields, Rows, Vector

MODULUS = 2**64
_BLOCK_SIZE = 64
_FRACTION_BITS = 36
_TABLE_NUMBER_SHIFT = 44
# A prime, so that the rows of two tables rarely share a bit.
_ROW_MASK_BITS = 509

Integers = NDArray[np.int64]


class Fingerprint(Fields, frozen=True):
    """The default is that of a zero vector.

    Attributes:
        checksum: A second implementation of the checksum in a leader's log. It is linear modulo
            `MODULUS`.
        block_sum: The sum of the vector's blocks, each with a fixed random sign, as float64.
        resolution: The sum of the blocks' units, which bounds the rounding error of `block_sum`.
        row_mask: A bit for each row in use. That of a sum is the bitwise OR of its inputs'.
    """

    checksum: int = 0
    block_sum: bytes = bytes(8 * _BLOCK_SIZE)
    resolution: float = 0.0
    block_count: int = 0
    row_mask: bytes = b""


class _Blocks(NamedTuple):
    """Each array has an item for each block. `numbers` identify the blocks within a vector."""

    mantissas: Integers
    units: Integers
    numbers: Integers

    def decode_values(self, shift: int) -> NDArray[np.float64]:
        values = self.mantissas * self.units[:, None] * 2.0 ** (shift - _FRACTION_BITS)
        return np.ravel(values)


def decode_values(vector: Vector, count: int) -> NDArray[np.float64]:
    """Return the first `count` values of the dense part."""
    return _split_share(vector.share, _BLOCK_SIZE).decode_values(vector.shift)[:count]


def decode_tables(vector: Vector) -> list[tuple[Integers, NDArray[np.float64]]]:
    """Return the indexes and the values of the rows in use of each table."""
    parts = (_split_table(rows, 0).decode_values(vector.shift) for rows in vector.tables)
    return [
        (_decode_gaps(rows.gaps), values.reshape(-1, rows.width))
        for rows, values in zip(vector.tables, parts, strict=True)
    ]


def fingerprint_vector(vector: Vector | None) -> Fingerprint:
    if vector is None:
        return Fingerprint()
    tables = [_split_table(rows, number) for number, rows in enumerate(vector.tables, 1)]
    checksum, block_sum, resolution, block_count = 0, np.zeros(_BLOCK_SIZE), 0.0, 0
    for mantissas, units, numbers in (_split_share(vector.share, _BLOCK_SIZE), *tables):
        width, scales = mantissas.shape[1], units * 2.0**vector.shift
        block_checksums = mantissas.dot(_list_column_multipliers(width)) * (units << vector.shift)
        multipliers = _generate_odd_numbers(1, numbers)
        checksum += int(block_checksums.dot(multipliers))
        block_sum[:width] += np.copysign(scales, multipliers).dot(mantissas)
        resolution, block_count = resolution + float(scales.sum()), block_count + len(units)
    is_used = np.zeros(_ROW_MASK_BITS * bool(tables), bool)
    for table in tables:
        is_used[table.numbers % _ROW_MASK_BITS] = True
    row_mask = np.packbits(is_used).tobytes()
    return Fingerprint(checksum % MODULUS, block_sum.tobytes(), resolution, block_count, row_mask)


def _split_share(share: Buffer, width: int) -> _Blocks:
    """A share has a byte with the bits, an exponent byte for each block, then the mantissas."""
    block_count = (len(share) - 1) // (1 + width * share[0] // 8)
    exponents = np.frombuffer(share[1 : 1 + block_count], np.uint8).astype(np.int64)
    mantissas = np.frombuffer(share[1 + block_count :], f"<i{max(1, share[0] // 8)}")
    if share[0] == 4:
        mantissas = (np.column_stack((mantissas % 16, mantissas // 16)).ravel() + 8) % 16 - 8
    blocks = mantissas.astype(np.int64).reshape(-1, width)
    return _Blocks(blocks, 1 << exponents, np.arange(block_count))


def _split_table(rows: Rows, table_number: int) -> _Blocks:
    """A row has as few equal blocks as possible."""
    width = max(size for size in range(1, _BLOCK_SIZE + 1) if rows.width % size == 0)
    first_numbers = _decode_gaps(rows.gaps) * (rows.width // width)
    numbers = np.add.outer(first_numbers, np.arange(rows.width // width)).ravel()
    numbers += table_number << _TABLE_NUMBER_SHIFT
    return _split_share(rows.share, width)._replace(numbers=numbers)


def _decode_gaps(gaps: Buffer) -> Integers:
    """Each byte skips that many rows. Unless it is 255, it then lists one."""
    counts = np.frombuffer(gaps, np.uint8)
    indexes: Integers = counts.cumsum(dtype=np.int64)[counts != 255]
    return indexes + np.arange(len(indexes))


@cache
def _list_column_multipliers(width: int) -> Integers:
    return _generate_odd_numbers(2, np.arange(width))


def _generate_odd_numbers(seed: int, ordinals: Integers) -> Integers:
    """Return those outputs of SplitMix64, each with its lowest bit set."""
    numbers = (ordinals + 1).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) + np.uint64(seed)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        numbers = (numbers ^ numbers >> np.uint64(shift)) * np.uint64(multiplier)
    return (numbers | np.uint64(1)).view(np.int64)
