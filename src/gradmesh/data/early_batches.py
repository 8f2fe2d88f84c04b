"""Batches for the first steps on a large shard, from a part whose size does not grow with it.

They depend only on the files, the seed and the step, like those of `ShardSampler`, which prepares
meanwhile. Every row has the same chance to be in them. journal/shuffling.md has the reasons.
"""

import itertools
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from gradmesh.data.batch import Batch
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.prefetch import Prefetcher
from gradmesh.data.reader import encode_file
from gradmesh.data.row_cache import Rows, pack_rows, unpack_rows
from gradmesh.data.sampler import ShardSampler, create_generator
from gradmesh.data.segments import (
    MIN_ROW_GROUP_COUNT,
    RowGroup,
    StratifiedPartition,
    is_clustered_by_label,
    list_row_groups,
)
from gradmesh.errors import GradmeshError

SLICE_BYTES = 128 << 10
SLICES_PER_SEGMENT = 128
# A sample of a file that is sorted by label has fewer changes of label from one row to the next.
_MIN_LABEL_CHANGE_COUNT = 16
_SLICE_STREAM, _ORDER_STREAM = 3, 4


class EarlyBatches(Protocol):
    """A replacement for the first `step_count` batches."""

    step_count: int

    def read_batch(self, step_index: int) -> Batch | None:
        """Return None for a step that must take the batch of the whole shard's sampler."""

    def close(self) -> None:
        """Free the rows. A later `read_batch` loads them again."""


class FileSlices:
    """The concatenation of `files`, each cut into equal slices of at most `slice_bytes`."""

    def __init__(
        self, files: Sequence[DataFile], sizes: NDArray[np.int64], slice_bytes: int
    ) -> None:
        self._files, self._sizes = files, sizes
        self._counts = -(-sizes // slice_bytes)
        self._stops = np.cumsum(self._counts)

    def __len__(self) -> int:
        return int(self._stops[-1])

    def get_slice(self, index: int) -> tuple[DataFile, range, int]:
        """Return the file, the offsets in it, and its size."""
        rank = int(np.searchsorted(self._stops, index, side="right"))
        size, count = int(self._sizes[rank]), int(self._counts[rank])
        part = index - int(self._stops[rank]) + count
        return self._files[rank], range(part * size // count, (part + 1) * size // count), size


class ParquetBatches:
    """One pass over about 32 row groups, which needs only the footers of their files."""

    def __init__(
        self, groups: list[RowGroup], create_sampler: Callable[..., ShardSampler], batch_size: int
    ) -> None:
        self._create_sampler = partial(create_sampler, row_groups=groups)
        self._sampler: ShardSampler | None = None
        self.step_count = sum(group.row_count for group in groups) // batch_size

    def read_batch(self, step_index: int) -> Batch | None:
        self._sampler = self._sampler or self._create_sampler()
        return self._sampler.read_batch(step_index)

    def close(self) -> None:
        if self._sampler:
            self._sampler.close()
        self._sampler = None


def select_row_groups(
    files: Sequence[DataFile], sizes: NDArray[np.int64], label: str, seed: int
) -> list[RowGroup]:
    """Return a stratified sample, or no row group if no such sample represents the shard."""
    largest = int(sizes.argmax())
    group_count = len(list_row_groups(files[largest], label))
    slices = FileSlices(files, sizes, -(-int(sizes[largest]) // max(group_count, 1)))
    part_count = max(len(slices) // MIN_ROW_GROUP_COUNT, 1)
    partition = StratifiedPartition(
        len(slices), part_count, create_generator(seed, _SLICE_STREAM, 0)
    )
    selected = []
    for file, offsets, size in map(slices.get_slice, partition.get_items(0).tolist()):
        # Each row group belongs to exactly one slice of its file.
        groups = list_row_groups(file, label)
        start, stop = (round(len(groups) * end / size) for end in (offsets.start, offsets.stop))
        selected += groups[start:stop]
    is_sufficient = 2 * len(selected) >= MIN_ROW_GROUP_COUNT
    return selected if is_sufficient and not is_clustered_by_label(selected) else []


class _Segment(NamedTuple):
    """`positions` are steps, and `rows` has exactly their batches."""

    positions: range
    rows: Rows | None


class CsvBatches:
    """The first epoch of plain CSV, in segments of byte ranges that are spread over the shard.

    Each row is in one segment. A step must find its segment without counting rows, so all segments
    have the length of the first: one with more rows omits random ones, and one with fewer repeats.
    """

    def __init__(
        self, slices: FileSlices, encoding: FeatureEncoding, batch_size: int, seed: int
    ) -> None:
        self._slices, self._encoding = slices, encoding
        self._batch_size, self._seed = batch_size, seed
        segment_count = max(len(slices) // SLICES_PER_SEGMENT, 1)
        generator = create_generator(seed, _SLICE_STREAM, 0)
        self._partition = StratifiedPartition(len(slices), segment_count, generator)
        self._first_rows = rows = self._read_rows(0)
        self._segment_steps = 0
        if rows is not None and np.count_nonzero(np.diff(rows[:, -1])) >= _MIN_LABEL_CHANGE_COUNT:
            self._segment_steps = len(rows) // batch_size
        self.step_count = self._segment_steps * segment_count
        self._segments: Prefetcher[_Segment] | None = None

    def read_batch(self, step_index: int) -> Batch | None:
        self._segments = self._segments or Prefetcher(self._load_segment, is_enabled=True)
        steps, rows = self._segments.get_part(step_index)
        if rows is None:
            return None
        start = (step_index - steps.start) * self._batch_size
        return unpack_rows(rows[start : start + self._batch_size], self._encoding.numeric_count)

    def close(self) -> None:
        if self._segments:
            self._segments.close()
        self._segments = self._first_rows = None

    def _load_segment(self, step_index: int) -> _Segment:
        index = step_index // self._segment_steps
        steps = range(index * self._segment_steps, (index + 1) * self._segment_steps)
        first_rows, self._first_rows = self._first_rows if index == 0 else None, None
        rows = self._read_rows(index) if first_rows is None else first_rows
        if rows is None:
            return _Segment(steps, None)
        order = create_generator(self._seed, _ORDER_STREAM, index).permutation(len(rows))
        return _Segment(steps, rows[np.resize(order, len(steps) * self._batch_size)])

    def _read_rows(self, index: int) -> Rows | None:
        """Return None if a value spans lines, or is invalid, which `ShardSampler` then reports."""
        if index and index * self._segment_steps >= self.step_count:
            return None
        slices = map(self._slices.get_slice, self._partition.get_items(index).tolist())
        try:
            chunks = [
                pack_rows(batch)
                for file, group in itertools.groupby(slices, lambda item: item[0])
                for batch in encode_file(
                    file, self._encoding, byte_ranges=[item[1] for item in group]
                )
            ]
        except GradmeshError:
            return None
        return np.concatenate(chunks) if chunks else None
