"""Random access to encoded rows that do not fit in memory.

A row is a vector of 32-bit words: numeric inputs, bucket indices, label. A cache file has the
rows of one part of a shard, in blocks of `BLOCK_ROW_COUNT` rows (the last may be shorter), each
after its checksum. It is recomputable, so it is never synced, and rebuilt if a checksum fails.
"""

import os
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

import numpy as np
import xxhash
from numpy.typing import NDArray

from gradmesh.data.batch import Batch
from gradmesh.errors import GradmeshError
from gradmesh.kernels.steps import split_rows

Rows = NDArray[np.int32]
# Decodes the rows of one part.
RowReader = Callable[[], Iterator[Rows]]

BLOCK_ROW_COUNT = 32
_CHECKSUM_BYTES = 8
_FILE_PREFIX = "rows-"


def pack_rows(batch: Batch) -> Rows:
    """Return the rows of `batch` as one matrix. The lowest bit of a label is `is_withheld`.

    With weights, the label's word has the weight, and the label is its sign bit.
    """
    labels = batch.labels
    if batch.weights is not None:
        labels = np.copysign(batch.weights, 0.5 - labels)
    words = labels.view(np.int32) & ~1
    if batch.is_withheld is not None:
        words |= batch.is_withheld
    return np.hstack([batch.numeric.view(np.int32), batch.categorical, words[:, None]])


def unpack_rows(
    rows: Rows,
    numeric_count: int,
    order: NDArray[np.int64] | None = None,
    *,
    has_roles: bool = False,
    mean_weight: float | None = None,
) -> Batch:
    """Invert `pack_rows` for `rows[order]`. The result shares no memory with `rows`.

    Args:
        mean_weight: The divisor of the weights, if the rows have any.
    """
    numeric, categorical, labels = split_rows(rows, numeric_count, order)
    is_withheld = weights = None
    if has_roles:
        words = labels.view(np.int32)
        labels, is_withheld = (words & ~1).view(np.float32), (words & 1).astype(np.bool_)
    if mean_weight is not None:
        weights = np.divide(np.abs(labels), mean_weight, dtype=np.float32)
        labels = np.signbit(labels).astype(np.float32)
    return Batch(numeric, categorical, labels, is_withheld, weights=weights)


def unpack_weights(rows: Rows) -> NDArray[np.float32]:
    return np.abs((rows[:, -1] & ~1).view(np.float32))


def compute_mean_weight(rows: Rows) -> float:
    """Return 1 unless some of `rows` have a weight."""
    total = unpack_weights(rows).sum(dtype=np.float64)
    return float(total / len(rows)) if total else 1.0


class RowCache:
    """The cache files in `directory`, which a later process reuses.

    Attributes:
        row_counts: By the digest of each part that has a file.
    """

    def __init__(self, directory: Path, width: int, digests: Collection[str]) -> None:
        """Delete the files of all parts but `digests`."""
        self._directory = directory
        self._width = width
        self.row_counts: dict[str, int] = {}
        for path in directory.glob(f"{_FILE_PREFIX}*"):
            # The row count is in the name, so that a truncated file cannot pass for a shorter one.
            digest, _, row_count = path.name.removeprefix(_FILE_PREFIX).rpartition("-")
            if digest in digests and row_count.isdigit():
                self.row_counts[digest] = int(row_count)
            else:
                with suppress(OSError):
                    path.unlink()

    def link_part(self, digest: str, other: "RowCache") -> None:
        """Share the file of `other`, if it still has one and the file system has hard links."""
        if digest not in self.row_counts and (count := other.row_counts.get(digest)) is not None:
            with suppress(OSError):
                self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
                os.link(other._get_path(digest, count), self._get_path(digest, count))
                self.row_counts[digest] = count

    def write_rows(self, digest: str, chunks: Iterable[Rows]) -> None:
        partial_path, row_count = self._get_path(digest, "partial"), 0
        try:
            self._directory.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._directory.mkdir(mode=0o700, exist_ok=True)
            partial_path.touch(mode=0o600)
            with partial_path.open("wb", buffering=1 << 20) as stream:
                for index, block in enumerate(_split_blocks(chunks, self._width)):
                    stream.write(xxhash.xxh3_64_digest(block.data, index))
                    stream.write(block.data)
                    row_count += len(block)
            partial_path.replace(self._get_path(digest, row_count))
        except OSError as error:
            with suppress(OSError):
                partial_path.unlink()
            raise GradmeshError(
                f"{self._directory}: cannot write the shuffle cache: {error.strerror}; "
                f"it needs {4 * self._width} bytes for each row"
            ) from error
        self.row_counts.setdefault(digest, row_count)

    def read_blocks(self, digest: str, block_indexes: list[int], read_rows: RowReader) -> Rows:
        """Return the rows of the given blocks, after rebuilding the file if it is damaged."""
        rows = self._read_verified_blocks(digest, block_indexes)
        if rows is None:
            self.write_rows(digest, read_rows())
            rows = self._read_verified_blocks(digest, block_indexes)
        if rows is None:
            raise GradmeshError(
                f"{self._directory}: the shuffle cache fails its checksum after a rebuild; "
                "check the disk, and that the shard is not being modified"
            )
        return rows

    def _get_path(self, digest: str, row_count: int | str) -> Path:
        return self._directory / f"{_FILE_PREFIX}{digest}-{row_count}"

    def _read_verified_blocks(self, digest: str, block_indexes: list[int]) -> Rows | None:
        content, block_bytes = bytearray(), _CHECKSUM_BYTES + 4 * self._width * BLOCK_ROW_COUNT
        try:
            with self._get_path(digest, self.row_counts[digest]).open("rb") as stream:
                for index in block_indexes:
                    record = os.pread(stream.fileno(), block_bytes, index * block_bytes)
                    block = record[_CHECKSUM_BYTES:]
                    if record[:_CHECKSUM_BYTES] != xxhash.xxh3_64_digest(block, index):
                        return None
                    content += block
        except OSError:
            return None
        return np.frombuffer(content, np.int32).reshape(-1, self._width)


class CachedRows:
    """The concatenation of the parts in `cache`, in the order of `readers`."""

    def __init__(self, cache: RowCache, readers: Mapping[str, RowReader]) -> None:
        self.cache = cache
        self._readers = readers
        self._starts = np.cumsum([0, *(cache.row_counts[digest] for digest in readers)])

    def __len__(self) -> int:
        return int(self._starts[-1])

    def read_blocks(self, block_indexes: NDArray[np.int64]) -> Rows:
        """Return the ascending blocks of the concatenation. One can span two blocks of a file."""
        indexes = (BLOCK_ROW_COUNT * block_indexes[:, None] + np.arange(BLOCK_ROW_COUNT)).ravel()
        bounds, parts = indexes.searchsorted(self._starts), []
        for number, (digest, read_rows) in enumerate(self._readers.items()):
            if bounds[number] < bounds[number + 1]:
                own_indexes = indexes[bounds[number] : bounds[number + 1]] - self._starts[number]
                blocks, offsets = np.divmod(own_indexes, BLOCK_ROW_COUNT)
                is_first = np.diff(blocks, prepend=-1) > 0
                rows = self.cache.read_blocks(digest, blocks[is_first].tolist(), read_rows)
                parts.append(rows.take(BLOCK_ROW_COUNT * (is_first.cumsum() - 1) + offsets, 0))
        return np.concatenate(parts)


def _split_blocks(chunks: Iterable[Rows], width: int) -> Iterator[Rows]:
    remainder = np.empty((0, width), np.int32)
    for chunk in chunks:
        rows = np.concatenate([remainder, chunk])
        full_row_count = len(rows) - len(rows) % BLOCK_ROW_COUNT
        yield from rows[:full_row_count].reshape(-1, BLOCK_ROW_COUNT, width)
        remainder = rows[full_row_count:]
    if len(remainder):
        yield remainder
