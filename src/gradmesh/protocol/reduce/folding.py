"""Reduces vectors to their folds, at a cost in proportion to their bytes."""

import math
from collections.abc import Sequence
from itertools import starmap
from typing import NamedTuple, cast

import numpy as np

from gradmesh.arrays import Buffer
from gradmesh.kernels.folds import (
    BAND_COUNT,
    Doubles,
    Floats,
    FoldSums,
    OtherRows,
    compute_band_products,
    fold_share,
    fold_table,
)
from gradmesh.kernels.shares import Blocks
from gradmesh.protocol.reduce.fold_layout import FoldLayout, Segment
from gradmesh.protocol.wire.vectors import Rows, Vector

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


def fold_vectors(
    vectors: Sequence[Vector],
    workers: Sequence[int | None],
    layout: FoldLayout,
    model_share: Buffer | None = None,
) -> list[Fold]:
    """For a vector that has a worker, the rows that other shards own count as longer.

    Each vector caches its latest fold, which nobody may change.
    """
    model = Blocks(model_share, layout.model_size) if model_share else None

    def get_fold(vector: Vector, worker: int | None) -> Fold:
        worker = worker if worker is not None and worker < layout.owner_count else None
        cached = vector.__dict__.get("fold")
        if not (
            cached and cached[0] is layout and cached[1] is model_share and cached[2] == worker
        ):
            cached = layout, model_share, worker, fold_vector(vector, worker)
            vector.__dict__["fold"] = cached
        return cast(Fold, cached[-1])

    def fold_vector(vector: Vector, worker: int | None) -> Fold:
        values, blocks = np.zeros(layout.size, np.float32), Blocks(vector.share, layout.dense_size)
        min_energies, squared_length, product = np.zeros((len(layout.groups), BAND_COUNT)), 0.0, 0.0
        for segment, offset, group, rows in layout.parts:
            fold, part = (
                values[offset : offset + segment.fold_size],
                range(segment.start, segment.start + segment.size),
            )
            if segment.table_number is None:
                sums = fold_share(fold, rows.scale_rows(worker), segment.width, part, blocks, model)
            else:
                sums = _fold_table(
                    fold, vector.tables[segment.table_number], segment, worker, model
                )
            min_energies[group, -1] += sums.energy * segment.is_lossy
            squared_length += sums.squared_length
            product += sums.model_product
        unit = 2.0**vector.shift
        values *= unit
        values.clip(-_MAX_VALUE, _MAX_VALUE, out=values)
        length = math.sqrt(squared_length) * unit
        return Fold(values, -product * unit, min_energies.ravel() * unit**2, length)

    return list(starmap(get_fold, zip(vectors, workers, strict=True)))


def _fold_table(
    fold: Floats, table: Rows, segment: Segment, worker: int | None, model: Blocks | None
) -> FoldSums:
    indexes, (listed, _) = table.indexes, segment.listed
    shorter, longer = sorted((indexes, listed.indexes[:-1]), key=len)
    common = shorter[longer[longer[:-1].searchsorted(shorter)] == shorter]
    rows = segment.map_rows(common).scale_rows(worker)
    others = OtherRows(len(segment.frequent_rows), segment.shared_row_count, listed.scales[-1])
    blocks = Blocks(table.share, len(indexes) * table.width, table.block_width)
    sums, product = fold_table(fold, rows, table.width, blocks, indexes, others), 0.0
    if model and (count := len(segment.frequent_rows)):
        # The fold has each frequent row with its sign and its scale, which this undoes.
        frequent = segment.map_rows(segment.frequent_rows).scale_rows(worker)
        frequent, size = (
            frequent._replace(scales=np.reciprocal(frequent.scales)),
            count * segment.width,
        )
        folded_model = np.zeros((count, segment.width), np.float32)
        fold_share(
            folded_model, frequent, segment.width, range(segment.start, segment.start + size), model
        )
        product = compute_band_products(np.stack([fold[:size], folded_model.ravel()]), None)[
            0, 1, -1
        ]
    return sums._replace(model_product=float(product))
