"""Reduces vectors to their folds, at a cost in proportion to their bytes."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gradmesh.arrays import Buffer
from gradmesh.kernels.folds import (
    BAND_COUNT,
    Doubles,
    Floats,
    decode_range,
    find_basis,
    fold_rows,
    multiply_pair,
    separate_last_band,
)
from gradmesh.protocol.reduce.blocks import decode_table
from gradmesh.protocol.reduce.fold_layout import Chunk, FoldLayout, Segment
from gradmesh.protocol.wire.vectors import Vector

# Above every honest value. Squares of this still have a sum in float32.
_MAX_VALUE = 2.0**50


class Fold(NamedTuple):
    """What the clip measures of one vector.

    Attributes:
        growth: Its negated product with the model. Of a sparse table, only frequent rows count.
        min_energies: The squared length, before folding, in each band that has lost values.
        length: Its Euclidean norm.
    """

    values: Floats
    growth: float
    min_energies: Doubles
    length: float


class _Folder(NamedTuple):
    """Each array that a method gets or returns has a row for each of `vectors`."""

    vectors: Sequence[Vector]
    workers: Sequence[int | None]
    layout: FoldLayout
    model_share: Buffer | None

    def fold_chunks(
        self,
        folds: Floats,
        energies: Doubles,
        chunks: list[Chunk],
        width: int,
        basis: Floats | None,
    ) -> Doubles:
        """Return the unscaled products with itself and with the model."""
        products = np.zeros((len(folds), 2))
        for start, size, rows in chunks:
            matrix = np.zeros((-(-size // width), width), np.float32)
            values, model = matrix.ravel()[:size], self._decode_model(start, size)
            for i, (vector, worker) in enumerate(zip(self.vectors, self.workers, strict=True)):
                decode_range(values, vector.share, self.layout.dense_size, start)
                products[i] += multiply_pair(values, model)
                fold_rows(folds[i], energies[i], matrix, rows.scale_rows(worker), basis)
        return products

    def fold_table(
        self, folds: Floats, energies: Doubles, segment: Segment, number: int
    ) -> Doubles:
        count, products = len(segment.frequent_rows), np.zeros((len(folds), 2))
        model = self._decode_model(segment.start, count * segment.width).reshape(-1, segment.width)
        for i, (vector, worker) in enumerate(zip(self.vectors, self.workers, strict=True)):
            indexes, values = decode_table(vector.tables[number], 0, 1, np.float32)
            matrix = values.astype(np.float32, copy=False)
            rows = segment.map_rows(indexes).scale_rows(worker)
            fold_rows(folds[i], energies[i], matrix, rows)
            (frequent,) = (rows.targets < count).nonzero()
            _, model_product = multiply_pair(matrix[frequent], model[rows.targets[frequent]])
            products[i] = multiply_pair(matrix, matrix)[0], model_product
        return products

    def _decode_model(self, start: int, size: int) -> Floats:
        model = np.zeros(size, np.float32)
        if self.model_share:
            decode_range(model, self.model_share, self.layout.model_size, start)
        return model


def fold_vectors(
    vectors: Sequence[Vector],
    workers: Sequence[int | None],
    layout: FoldLayout,
    model_share: Buffer | None = None,
) -> list[Fold]:
    """For a vector that has a worker, the rows that other shards own count as longer."""
    workers = [i if i is not None and i < layout.owner_count else None for i in workers]
    folder, count = _Folder(vectors, workers, layout, model_share), len(vectors)
    values, products = np.zeros((count, layout.size), np.float32), np.zeros((count, 2))
    min_energies = np.zeros((count, len(layout.groups), BAND_COUNT))
    for segment, offset, group, chunks in layout.parts:
        folds, width, basis = values[:, offset : offset + segment.fold_size], segment.width, None
        energies = np.zeros((count, BAND_COUNT))
        if segment.has_basis and segment.is_lossy:
            sample = np.zeros(folds.shape, np.float32)
            folder.fold_chunks(sample, energies.copy(), chunks[:1], width, None)
            basis = find_basis(sample, width)
        if segment.table_number is None:
            products += folder.fold_chunks(folds, energies, chunks, width, basis)
        else:
            products += folder.fold_table(folds, energies, segment, segment.table_number)
        min_energies[:, group] += separate_last_band(energies) * segment.is_lossy
    units = np.array([[2.0**vector.shift] for vector in vectors])
    values = (values * units.astype(np.float32)).clip(-_MAX_VALUE, _MAX_VALUE)
    growths, lengths = -products[:, 1] * units[:, 0], np.sqrt(products[:, 0]) * units[:, 0]
    energies = min_energies.reshape(count, -1) * units * units
    return list(map(Fold, values, growths.tolist(), energies, lengths.tolist()))
