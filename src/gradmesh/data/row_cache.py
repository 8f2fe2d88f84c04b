"""Random access to encoded rows that do not fit in memory.

A row is a vector of 32-bit words: numeric inputs, bucket indices, label. A cache file is a
sequence of blocks of `BLOCK_ROW_COUNT` rows (the last may be shorter), each after its checksum.
The file is recomputable, so it is never synced: a block that fails its checksum is rebuilt.
"""

import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from gradmesh.data.batch import Batch
from gradmesh.errors import GradmeshError
from gradmesh.kernels.steps import split_rows

Rows = NDArray[np.int32]

BLOCK_ROW_COUNT = 32
_COPY_BLOCK_COUNT = 1024
_CHECKSUM_BYTES = 8
_FILE_PREFIX = "rows-v1-"


def pack_rows(batch: Batch) -> Rows:
    """Return the rows of `batch` as one matrix. The label's lowest bit is `is_withheld`."""
    labels = batch.labels.view(np.int32)[:, None]
    if batch.is_withheld is not None:
        labels = labels | batch.is_withheld[:, None]
    return np.hstack([batch.numeric.view(np.int32), batch.categorical, labels])


def unpack_rows(rows: Rows, numeric_count: int, order: NDArray[np.int64] | None = None) -> Batch:
    """Invert `pack_rows` for `rows[order]`. The result shares no memory with `rows`."""
    return Batch(*split_rows(rows, numeric_count, order))


def unpack_roles(batch: Batch) -> Batch:
    """Complete `unpack_rows` for rows that were packed with `is_withheld`."""
    words = batch.labels.view(np.int32)
    labels = (words & ~1).view(np.float32)
    return Batch(batch.numeric, batch.categorical, labels, (words & 1).astype(np.bool_))


class CacheFile:
    """Rows on disk. `source_digest` identifies what `read_source` yields.

    A directory holds one cache file at a time, which a later process reuses.
    """

    def __init__(
        self,
        directory: Path,
        source_digest: str,
        width: int,
        read_source: Callable[[], Iterator[Rows]],
    ) -> None:
        self._directory = directory
        self._prefix = f"{_FILE_PREFIX}{source_digest}-"
        self._width = width
        self._read_source = read_source
        self._block_bytes = _CHECKSUM_BYTES + 4 * width * BLOCK_ROW_COUNT
        # The row count is in the name, so that a truncated file cannot pass for a shorter shard.
        paths = directory.glob(f"{self._prefix}[0-9]*")
        self._row_count = next((int(path.name.removeprefix(self._prefix)) for path in paths), 0)

    def __len__(self) -> int:
        return self._row_count

    def write_rows(self, chunks: Iterable[Rows]) -> None:
        """Replace any cache file in the directory with one that holds `chunks`."""
        partial_path = self._directory / f"{self._prefix}partial"
        row_count = 0
        try:
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            for path in self._directory.glob(f"{_FILE_PREFIX}*"):
                path.unlink()
            partial_path.touch(mode=0o600)
            with partial_path.open("wb", buffering=1 << 20) as stream:
                for index, block in enumerate(_split_blocks(chunks, self._width)):
                    stream.write(xxhash.xxh3_64_digest(block.data, index))
                    stream.write(block.data)
                    row_count += len(block)
            partial_path.replace(self._directory / f"{self._prefix}{row_count}")
        except OSError as error:
            with suppress(OSError):
                partial_path.unlink()
            raise GradmeshError(
                f"{self._directory}: cannot write the shuffle cache: {error.strerror}; "
                f"it needs {4 * self._width} bytes for each row"
            ) from error
        self._row_count = row_count

    def read_blocks(self, block_indices: list[int]) -> Rows:
        """Return the rows of the given blocks, after rebuilding the file if it is damaged."""
        rows = self._read_verified_blocks(block_indices)
        if rows is None:
            self.write_rows(self._read_source())
            rows = self._read_verified_blocks(block_indices)
        if rows is None:
            raise GradmeshError(
                f"{self._directory}: the shuffle cache fails its checksum after a rebuild; "
                "check the disk, and that the shard is not being modified"
            )
        return rows

    def iterate_rows(self, indexes: range) -> Iterator[Rows]:
        """Yield the rows at `indexes`, without a rebuild, for which the source may be gone."""
        start = indexes.start
        while start < indexes.stop:
            first, offset = divmod(start, BLOCK_ROW_COUNT)
            stop = min(first + _COPY_BLOCK_COUNT, -(-indexes.stop // BLOCK_ROW_COUNT))
            if (rows := self._read_verified_blocks(range(first, stop))) is None:
                raise GradmeshError(f"{self._directory}: the shuffle cache is damaged")
            yield rows[offset : offset + indexes.stop - start]
            start = stop * BLOCK_ROW_COUNT

    def save_source_row_counts(self, row_counts: list[int]) -> None:
        with suppress(OSError):
            (self._directory / f"{self._prefix}counts").write_bytes(msgspec.json.encode(row_counts))

    def load_source_row_counts(self) -> list[int]:
        """Return none if they are lost or damaged."""
        with suppress(OSError, ValueError):
            content = (self._directory / f"{self._prefix}counts").read_bytes()
            if sum(row_counts := msgspec.json.decode(content, type=list[int])) == len(self):
                return row_counts
        return []

    def _read_verified_blocks(self, block_indices: Iterable[int]) -> Rows | None:
        content = bytearray()
        try:
            with (self._directory / f"{self._prefix}{self._row_count}").open("rb") as stream:
                for index in block_indices:
                    record = os.pread(stream.fileno(), self._block_bytes, index * self._block_bytes)
                    block = record[_CHECKSUM_BYTES:]
                    if record[:_CHECKSUM_BYTES] != xxhash.xxh3_64_digest(block, index):
                        return None
                    content += block
        except OSError:
            return None
        return np.frombuffer(content, np.int32).reshape(-1, self._width)


def _split_blocks(chunks: Iterable[Rows], width: int) -> Iterator[Rows]:
    remainder = np.empty((0, width), np.int32)
    for chunk in chunks:
        rows = np.concatenate([remainder, chunk])
        full_row_count = len(rows) - len(rows) % BLOCK_ROW_COUNT
        yield from rows[:full_row_count].reshape(-1, BLOCK_ROW_COUNT, width)
        remainder = rows[full_row_count:]
    if len(remainder):
        yield remainder
