"""Divides matrices into the tiles of SOAP, which kernels/native/soap.h steps."""

from collections.abc import Iterable, Iterator
from itertools import accumulate, product

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.kernels.update_rules import StepSettings, step_tiles

Shape = tuple[int, int]

# The cost of a step for each parameter is proportional to this. journal/root-optimizer.md
_MAX_TILE_SIZE = 128
# Up to this ratio of its sides, a tile's bases have at most 6 values for each parameter.
_MAX_ASPECT_RATIO = 5
# A small model may have this many more.
_SPARE_BASIS_VALUES = 1 << 23


class Soap:
    """A side of a tile that is over `max_aspect_ratio` times the other has no basis."""

    def __init__(self, shape: Shape, max_aspect_ratio: int = _MAX_TILE_SIZE) -> None:
        tiles, offset, self._shape, self._diagonals = [], 0, shape, []
        for start, sizes in _split_tiles(shape):
            basis_sizes = [size * (size <= max_aspect_ratio * min(sizes)) for size in sizes]
            tiles.append((start, offset, *sizes, *basis_sizes))
            offset += 2 * sizes[0] * sizes[1] + sum(size * size for size in basis_sizes)
            for size in basis_sizes:
                self._diagonals.append(slice(offset, offset := offset + size * size, size + 1))
        self._tiles = np.array(tiles, np.int64)
        self.state_size = offset

    def initialize_state(self, state: FloatVector) -> None:
        for diagonal in self._diagonals:
            state[diagonal] = 1

    def compute_step(self, values: FloatVector, state: FloatVector, settings: StepSettings) -> None:
        step_tiles(values.reshape(self._shape), state, settings, self._tiles)


def select_aspect_ratio(shapes: Iterable[Shape], parameter_count: int) -> int:
    """Give every side a basis, which converges faster, unless that state is too large."""
    tiles = (sizes for shape in shapes for _, sizes in _split_tiles(shape))
    value_count = sum(size * size for sizes in tiles for size in sizes)
    max_value_count = (_MAX_ASPECT_RATIO + 1) * parameter_count + _SPARE_BASIS_VALUES
    return _MAX_TILE_SIZE if value_count <= max_value_count else _MAX_ASPECT_RATIO


def select_rotated_matrices(shapes: dict[str, Shape], max_value_count: int | None) -> set[str]:
    """Return the smallest matrices that together have at most `max_value_count` values."""
    sizes = {name: row_count * width for name, (row_count, width) in shapes.items()}
    names = sorted(sizes, key=sizes.__getitem__)
    totals = zip(names, accumulate(sizes[name] for name in names), strict=True)
    return {name for name, total in totals if max_value_count is None or total <= max_value_count}


def _split_tiles(shape: Shape) -> Iterator[tuple[int, Shape]]:
    """Yield the offsets and shapes of tiles of nearly equal size."""
    for (row, row_count), (column, width) in product(*map(_split_side, shape)):
        yield row * shape[1] + column, (row_count, width)


def _split_side(size: int) -> list[tuple[int, int]]:
    part_count = -(-size // _MAX_TILE_SIZE)
    length, remainder = divmod(size, part_count)
    return [(i * length + min(i, remainder), length + (i < remainder)) for i in range(part_count)]
