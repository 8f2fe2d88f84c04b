"""Where each value of a vector goes in its *fold*, which is all that the clip measures.

Each row of a tensor is divided by the root of its frequency. A small tensor keeps all its values. A
large one keeps its most frequent rows, and adds the others into a few.
"""

from collections.abc import Sequence
from functools import lru_cache
from itertools import groupby
from typing import NamedTuple

import numpy as np

from gradmesh.kernels.folds import BAND_COUNT, BASIS_SIZE, Indexes, RowMap
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.wire.settings import TensorProfile

# The fold of a tensor has this many values or rows of its frequent rows, and as many of the others.
_FOLD_SIZE, _MIN_FOLD_ROWS = 1 << 13, 32
# A tensor whose rows need no scale and no basis is folded in rows of this width.
_UNIFORM_WIDTH = _FOLD_SIZE // _MIN_FOLD_ROWS
# Multiplies a worker's values in the rows that another shard owns. journal/clip-for-each-key.md
_FOREIGN_ROW_SCALE = 4
_NO_OWNER = -1


class OwnedRows(NamedTuple):
    """`owners` has the worker whose shard owns each row. It is None if no row has one."""

    rows: RowMap
    owners: Indexes | None

    def scale_rows(self, worker: int | None) -> RowMap:
        if worker is None or self.owners is None:
            return self.rows
        is_foreign, scales = (self.owners != _NO_OWNER) & (self.owners != worker), self.rows.scales
        return self.rows._replace(scales=np.where(is_foreign, _FOREIGN_ROW_SCALE * scales, scales))


class Segment(NamedTuple):
    """One tensor, or adjacent vectors, as rows of `width` values. The last row may be shorter.

    Attributes:
        start: Its offset in the dense part or, for a sparse table, that of its `frequent_rows` in
            `Calibration.model_share`.
        frequent_rows: Those that have a row of the fold to themselves, ascending.
        shared_row_count: The rows of the fold that the others share.
        listed: The rows with their own scale, target or owner. A last one stands for all others.
        table_number: Its index in `Vector.tables`, if it is sparse.
    """

    start: int
    size: int
    width: int
    frequent_rows: Indexes
    shared_row_count: int
    listed: OwnedRows
    has_basis: bool
    table_number: int | None = None

    @property
    def fold_size(self) -> int:
        return (len(self.frequent_rows) + self.shared_row_count) * self.width

    @property
    def is_lossy(self) -> bool:
        return self.size > self.shared_row_count * self.width

    def map_rows(self, indexes: Indexes) -> OwnedRows:
        (listed, owners), ranks = self.listed, np.full(len(indexes), -1)
        # Search the longer array for the items of the shorter one.
        if len(listed.indexes) < len(indexes):
            positions = indexes[:-1].searchsorted(listed.indexes)
            (found,) = (indexes[positions] == listed.indexes).nonzero()
            ranks[positions[found]] = found
        else:
            found = listed.indexes.searchsorted(indexes)
            ranks = np.where(listed.indexes[found] == indexes, found, ranks)
        targets, shared = listed.targets[ranks], indexes % self.shared_row_count
        targets = np.where(targets < 0, shared + len(self.frequent_rows), targets)
        rows = RowMap(indexes, targets, listed.scales[ranks])
        return OwnedRows(rows, None if owners is None else owners[ranks])


class Part(NamedTuple):
    """A segment at `offset` in the fold. A sparse table has no `rows`."""

    segment: Segment
    offset: int
    group: int
    rows: OwnedRows


class Group(NamedTuple):
    """A range of the fold: a matrix, a table, or all vectors. `width` is 0 without a basis."""

    values: slice
    width: int


class FoldLayout(NamedTuple):
    """The vectors are the last of `groups`, and each of those has `BAND_COUNT` bands.

    Attributes:
        model_size: The number of values in `Calibration.model_share`.
        owner_count: The workers whose shards have had the chance to own rows.
    """

    parts: list[Part]
    groups: list[Group]
    dense_size: int
    model_size: int
    owner_count: int

    @property
    def size(self) -> int:
        return int(self.groups[-1].values.stop)

    @property
    def band_count(self) -> int:
        return BAND_COUNT * len(self.groups)


def get_fold_layout(context: RoundContext) -> FoldLayout:
    settings = context.settings
    return _create_layout(settings.tensors, settings.owned_rows, context.parameter_count)


@lru_cache(4)
def _create_layout(
    tensors: tuple[TensorProfile, ...], owned_rows: tuple[bytes, ...], parameter_count: int
) -> FoldLayout:
    tensors = _join_vectors(tensors or (TensorProfile(parameter_count, 1),))
    sparse = [tensor for tensor in tensors if tensor.is_sparse]
    dense_size = model_size = parameter_count - sum(t.row_count * t.width for t in sparse)
    owned_table = next((tensor for tensor in tensors if tensor.is_table), None)
    matrices: list[Segment] = []
    vectors: list[Segment] = []
    start = table_count = 0
    for tensor in tensors:
        segment = _create_segment(tensor, start, owned_rows if tensor is owned_table else ())
        if tensor.is_sparse:
            segment = segment._replace(start=model_size, table_number=table_count)
            model_size += len(segment.frequent_rows) * segment.width
            table_count += 1
        else:
            start += segment.size
        (matrices if _is_matrix(tensor) else vectors).append(segment)
    parts, groups, offset = [], list[Group](), 0
    for rank, segment in enumerate(matrices + vectors):
        row_count = -(-segment.size // segment.width) if segment.table_number is None else 0
        rows = segment.map_rows(np.arange(row_count))
        parts.append(Part(segment, offset, min(rank, len(matrices)), rows))
        start = groups.pop().values.start if rank > len(matrices) else offset
        offset += segment.fold_size
        groups.append(Group(slice(start, offset), segment.width * segment.has_basis))
    return FoldLayout(parts, groups, dense_size, model_size, len(owned_rows))


def _create_segment(tensor: TensorProfile, start: int, owned_rows: Sequence[bytes]) -> Segment:
    size, frequencies = tensor.row_count * tensor.width, dict(tensor.row_frequencies)
    is_uniform = not (tensor.is_sparse or _has_basis(tensor) or frequencies or any(owned_rows))
    width = min(size, _UNIFORM_WIDTH) if is_uniform else tensor.width
    max_count = max(_MIN_FOLD_ROWS, _FOLD_SIZE // width)
    ranked = sorted(frequencies, key=lambda row: (-frequencies[row], row))
    is_whole = size <= max_count * width and not tensor.is_sparse
    frequent = np.array(sorted(ranked[: 0 if is_whole else max_count]), np.int64)
    owned = [np.frombuffer(rows, "<i4") for rows in owned_rows]
    indexes = np.unique(np.concatenate([np.array([*frequencies, size], np.int64), *owned]))
    targets, owners = np.full(len(indexes), -1), np.full(len(indexes), _NO_OWNER)
    row_frequencies = np.full(len(indexes), tensor.frequency)
    row_frequencies[indexes.searchsorted(list(frequencies))] = list(frequencies.values())
    targets[indexes.searchsorted(frequent)] = np.arange(len(frequent))
    for worker, rows in enumerate(owned):
        owners[indexes.searchsorted(rows)] = worker
    scales = (1 / np.sqrt(row_frequencies)).astype(np.float32)
    listed = OwnedRows(RowMap(indexes, targets, scales), owners if any(owned_rows) else None)
    shared_count = min(max_count, -(-size // width))
    return Segment(start, size, width, frequent, shared_count, listed, _has_basis(tensor))


def _join_vectors(tensors: tuple[TensorProfile, ...]) -> tuple[TensorProfile, ...]:
    """Drop empty tensors, and join adjacent unscaled vectors, which saves calls of the kernels."""
    joined: list[TensorProfile] = []
    for is_separate, group in groupby(
        (tensor for tensor in tensors if tensor.row_count * tensor.width),
        lambda tensor: _is_matrix(tensor) or bool(tensor.row_frequencies),
    ):
        parts = list(group)
        size = sum(part.row_count * part.width for part in parts)
        joined += parts if is_separate else [TensorProfile(size, 1)]
    return tuple(joined)


def _is_matrix(tensor: TensorProfile) -> bool:
    return tensor.is_table or tensor.is_sparse or min(tensor.row_count, tensor.width) > BASIS_SIZE


def _has_basis(tensor: TensorProfile) -> bool:
    """Directions gain nothing in a folded matrix, where an attacker can cancel its bias."""
    is_whole = tensor.row_count <= max(_MIN_FOLD_ROWS, _FOLD_SIZE // tensor.width)
    return is_whole and _is_matrix(tensor) and not (tensor.is_table or tensor.is_sparse)
