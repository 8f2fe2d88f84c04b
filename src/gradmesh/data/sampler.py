"""Shuffled minibatches of a shard of any size, addressed by step.

The sampler defines an endless sequence of rows, in which step `s` is the `batch_size` rows from
position `s * batch_size`. The sequence is a concatenation of epochs, each of which holds every row
once. An epoch consists of segments, which are decoded from the shard, and a segment consists of
windows, which are shuffled in memory. A shard that fits in memory is one segment of one window.
Each random choice is seeded by its position alone, so no state has to survive a restart.
The next segment and window load on other threads. journal/shuffling.md compares the alternatives.
"""

import itertools
import os
import tempfile
import weakref
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import CancelledError
from functools import partial
from pathlib import Path
from shutil import rmtree
from threading import Event, current_thread, main_thread
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import xxhash
from numpy.typing import NDArray

from gradmesh.data.batch import Batch, concatenate_batches
from gradmesh.data.children import run_in_children
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.files import translate_read_errors
from gradmesh.data.plan_cache import load_plan
from gradmesh.data.prefetch import Prefetcher
from gradmesh.data.reader import encode_file
from gradmesh.data.row_cache import (
    BLOCK_ROW_COUNT,
    CacheFile,
    Rows,
    pack_rows,
    unpack_roles,
    unpack_rows,
)
from gradmesh.data.row_roles import RowRoles
from gradmesh.data.segments import (
    RowGroup,
    SegmentPartition,
    StratifiedPartition,
    Stripes,
    plan_segments,
)
from gradmesh.data.shards import list_data_files
from gradmesh.errors import GradmeshError

DEFAULT_MEMORY_BYTES = 64 << 20
# A window from the cache is a fraction of the memory budget, which keeps its load time short.
_WINDOWS_PER_BUDGET = 4
_MAX_SMALL_SHARD_BYTES = 16 << 20
_SEGMENT_STREAM, _WINDOW_STREAM, _ROW_STREAM = range(3)

# Files with the stripes to read from each; None reads the whole file.
_Sources = Sequence[tuple[DataFile, list[Stripes] | None]]


class _Segment(NamedTuple):
    positions: range
    rows: Rows | CacheFile


class _Window(NamedTuple):
    positions: range
    rows: Rows
    order: NDArray[np.int64]

    def get_indexes(self, position: int, stop: int) -> NDArray[np.int64]:
        start = self.positions.start
        return self.order[position - start : stop - start]


class ShardSampler:
    """A `BatchSource` over the file or directory `path`.

    Args:
        cache_directory: A directory private to this sampler, used only if the shard exceeds
            `memory_bytes`. The default is a temporary directory, which a restart cannot reuse.
        memory_bytes: The budget for encoded rows. The order of a larger shard depends on it.
        files: The files to read, instead of all that `path` has.
        cancellation: Once it is set, decoding raises `CancelledError`. `close` sets it.
        may_fork: Decode a small shard in a child process, if this is the main thread. That saves
            5 MiB for each process, and suits only a process without threads of a user's program.
        previous: The sampler that has the rows of each of `files` that `is_overwritten`.
        roles: Sets `Batch.is_withheld`. The batches still have all rows.
    """

    def __init__(
        self,
        path: Path,
        encoding: FeatureEncoding,
        batch_size: int,
        seed: int,
        cache_directory: Path | None = None,
        *,
        memory_bytes: int = DEFAULT_MEMORY_BYTES,
        files: Sequence[DataFile] | None = None,
        cancellation: Event | None = None,
        may_fork: bool = False,
        previous: "ShardSampler | None" = None,
        roles: RowRoles | None = None,
    ) -> None:
        self._path = path
        self._encoding = encoding
        self._roles = roles
        self._encode_file = partial(roles.encode_file if roles else encode_file, encoding=encoding)
        self._numeric_count = encoding.numeric_count
        self._width = encoding.numeric_count + encoding.categorical_count + 1
        self._batch_size = batch_size
        self._seed = seed
        self._cache_directory = cache_directory
        self._max_row_count = max(memory_bytes // (4 * self._width), batch_size)
        self.files = files = list_data_files(path) if files is None else files
        self._cancellation = cancellation or Event()
        self._all_rows: Rows | CacheFile | None = None
        self._row_groups: list[RowGroup] = []
        self._segment_count = 1
        self._file_names = [file.name for file in files]
        # The row count of each file, if `_all_rows` has them.
        self._file_row_counts: list[int] = []
        self._retained_rows = {
            file.name: previous._iterate_file_rows(file)
            for file in files
            if previous and file.is_overwritten
        }
        if may_fork and current_thread() is main_thread():
            self._all_rows = self._load_rows_in_child(files)
        if self._all_rows is None:
            self._row_groups, self._segment_count = self._plan_segments(files)
        if self._segment_count == 1:
            if self._all_rows is None:
                sources = [(file, None) for file in files]
                self._all_rows, self._file_row_counts = self._load_rows(sources)
            self.row_count = len(self._all_rows)
        else:
            self.row_count = sum(group.row_count for group in self._row_groups)
        self._retained_rows.clear()
        is_in_memory = isinstance(self._all_rows, np.ndarray)
        self._segments = Prefetcher(self._load_segment, is_enabled=self._segment_count > 1)
        self._windows = Prefetcher(self._load_window, is_enabled=not is_in_memory)

    def read_batch(self, step_index: int) -> Batch:
        """Return the minibatch for `step_index`: the whole shard if it has too few rows."""
        batch = self._read_rows(step_index)
        return unpack_roles(batch) if self._roles else batch

    def has_row_identity(self, file: DataFile) -> bool:
        return self._roles is not None and self._roles.has_identity(file, self._encoding)

    def _read_rows(self, step_index: int) -> Batch:
        if self.row_count <= self._batch_size and isinstance(self._all_rows, np.ndarray):
            return unpack_rows(self._all_rows, self._numeric_count)
        position = step_index * self._batch_size
        stop = position + self._batch_size
        parts = []
        while position < stop:
            window = self._windows.get_part(position)
            indexes = window.get_indexes(position, stop)
            parts.append(unpack_rows(window.rows, self._numeric_count, indexes))
            position += len(indexes)
        return parts[0] if len(parts) == 1 else concatenate_batches(parts)

    def close(self) -> None:
        """End the prefetching, so that nothing writes to the cache directory any more."""
        self._cancellation.set()
        self._windows.close()
        self._segments.close()

    def _iterate_file_rows(self, file: DataFile) -> Iterator[Rows]:
        """Yield the loaded rows of the file with the name of `file`."""
        row_counts = self._file_row_counts
        if self._all_rows is None or not row_counts or file.name not in self._file_names:
            raise _build_overwritten_error(file)
        index = self._file_names.index(file.name)
        start, stop = sum(row_counts[:index]), sum(row_counts[: index + 1])
        if isinstance(self._all_rows, CacheFile):
            yield from self._all_rows.iterate_rows(range(start, stop))
        else:
            yield self._all_rows[start:stop]

    def _plan_segments(self, files: Sequence[DataFile]) -> tuple[list[RowGroup], int]:
        plan = partial(
            plan_segments, files, self._encoding, self._max_row_count, self._cancellation
        )
        if self._cache_directory is None or not files:
            return plan()
        digest = self._compute_digest([(file, None) for file in files])
        return load_plan(self._cache_directory, digest, files, plan)

    def _load_rows_in_child(self, files: Sequence[DataFile]) -> Rows | None:
        """Return None unless the shard is small, so that little is decoded twice."""

        def read_rows() -> bytes:
            sizes = itertools.accumulate(file.path.stat().st_size for file in files)
            if any(size > _MAX_SMALL_SHARD_BYTES for size in sizes):
                return b""
            content, sources = bytearray(), [(file, None) for file in files]
            for chunk in _read_sources(
                sources, self._encode_file, self._cancellation, self._retained_rows, row_counts
            ):
                content += chunk.tobytes()
                if len(content) > 4 * self._width * self._max_row_count:
                    return b""
            return np.array(row_counts, np.int32).tobytes() + content

        row_counts: list[int] = []
        (result,) = run_in_children([read_rows])
        if not result:
            return None
        words = np.frombuffer(result, np.int32)
        self._file_row_counts = words[: len(files)].tolist()
        return words[len(files) :].reshape(-1, self._width)

    def _load_window(self, position: int) -> _Window:
        positions, rows = self._segments.get_part(position)
        if isinstance(rows, CacheFile):
            block_count = -(-len(positions) // BLOCK_ROW_COUNT)
            window_count = -(-len(positions) * _WINDOWS_PER_BUDGET // self._max_row_count)
            generator = create_generator(self._seed, _WINDOW_STREAM, positions.start)
            partition = StratifiedPartition(block_count, window_count, generator)
            sizes = partition.compute_part_sizes(BLOCK_ROW_COUNT, len(positions))
            index, positions = _locate_part(sizes, positions.start, position)
            rows = rows.read_blocks(partition.get_items(index).tolist())
        generator = create_generator(self._seed, _ROW_STREAM, positions.start)
        return _Window(positions, rows, generator.permutation(len(positions)))

    def _load_segment(self, position: int) -> _Segment:
        epoch_index = position // self.row_count
        epoch_start = epoch_index * self.row_count
        if self._all_rows is not None:
            return _Segment(range(epoch_start, epoch_start + self.row_count), self._all_rows)
        generator = create_generator(self._seed, _SEGMENT_STREAM, epoch_start)
        partition = SegmentPartition(self._row_groups, self._segment_count, generator)
        index, positions = _locate_part(partition.row_counts, epoch_start, position)
        sources = _list_sources(partition.list_stripes(index))
        # Consecutive segments alternate between two caches, because both are in use.
        rows, _ = self._load_rows(sources, str((epoch_index * self._segment_count + index) % 2))
        if len(rows) != len(positions):
            raise _build_changed_error(self._path)
        return _Segment(positions, rows)

    def _load_rows(
        self, sources: _Sources, cache_name: str = ""
    ) -> tuple[Rows | CacheFile, list[int]]:
        """Return the rows of `sources`, in memory if they fit, and the row count of each."""
        if self._cache_directory and len(cache := self._open_cache(sources, cache_name)):
            return cache, cache.load_source_row_counts() if len(sources) > 1 else [len(cache)]
        row_counts: list[int] = []
        chunks = _read_sources(
            sources, self._encode_file, self._cancellation, self._retained_rows, row_counts
        )
        loaded, row_count = [np.empty((0, self._width), np.int32)], 0
        for chunk in chunks:
            loaded.append(chunk)
            row_count += len(chunk)
            if row_count > self._max_row_count:
                cache = self._open_cache(sources, cache_name)
                cache.write_rows(itertools.chain(loaded, chunks))
                if len(sources) > 1:
                    cache.save_source_row_counts(row_counts)
                return cache, row_counts
        return np.concatenate(loaded), row_counts

    def _open_cache(self, sources: _Sources, cache_name: str) -> CacheFile:
        if self._cache_directory is None:
            self._cache_directory = Path(tempfile.mkdtemp(prefix="gradmesh-"))
            weakref.finalize(self, rmtree, self._cache_directory, ignore_errors=True)
        read_source = partial(_read_sources, sources, self._encode_file, self._cancellation, {}, [])
        directory = self._cache_directory / cache_name
        return CacheFile(directory, self._compute_digest(sources), self._width, read_source)

    def _compute_digest(self, sources: _Sources) -> str:
        digest = xxhash.xxh3_128(
            f"{self._encoding.compute_fingerprint()} {self._max_row_count}".encode()
        )
        digest.update(msgspec.json.encode(self._roles) if self._roles else b"")
        for file, stripes in sources:
            row_groups = (
                None
                if stripes is None
                else [(item.group.index, item.group.stripe_count, item.indexes) for item in stripes]
            )
            with translate_read_errors(path := file.path):
                status = path.stat()
            # An append does not change a listed version, which has its own cache directory.
            version = [file.byte_count] if file.byte_count else [status.st_size, status.st_mtime_ns]
            identity = (os.path.abspath(path), *version, row_groups)
            digest.update(ascii((identity, file.name, file.compute_table_digest())).encode())
        return digest.hexdigest()


def create_generator(seed: int, stream: int, position: int) -> np.random.Generator:
    return np.random.default_rng([stream, *divmod(position, 2**32), seed % 2**64])


def _list_sources(stripes: Sequence[Stripes]) -> _Sources:
    by_file = itertools.groupby(stripes, lambda item: item.group.file)
    return [(file, list(file_stripes)) for file, file_stripes in by_file]


def _read_sources(
    sources: _Sources,
    encode_rows: Callable[..., Iterator[Batch]],
    cancellation: Event,
    retained_rows: dict[str, Iterator[Rows]],
    row_counts: list[int],
) -> Iterator[Rows]:
    """Append the row count of each source to `row_counts`."""
    for file, stripes in sources:
        if file.is_overwritten and file.name not in retained_rows:
            raise _build_overwritten_error(file)
        row_groups = None if stripes is None else [item.group.index for item in stripes]
        chunks = retained_rows.get(file.name) or map(
            pack_rows, encode_rows(file, row_groups=row_groups)
        )
        row_counts.append(0)
        for chunk in chunks if stripes is None else _select_stripes(chunks, stripes):
            if cancellation.is_set():
                raise CancelledError
            row_counts[-1] += len(chunk)
            yield chunk
    # The allocator would keep the decoding buffers, in each of up to 1,000 processes.
    pa.default_memory_pool().release_unused()


def _select_stripes(chunks: Iterator[Rows], stripes: list[Stripes]) -> Iterator[Rows]:
    """Filter `chunks`, which hold the whole row groups of `stripes`."""
    masks = (item.compute_row_mask() for item in stripes)
    mask = np.empty(0, np.bool_)
    for chunk in chunks:
        while len(mask) < len(chunk):
            if (next_mask := next(masks, None)) is None:
                raise _build_changed_error(stripes[0].group.file.path)
            mask = np.concatenate([mask, next_mask])
        yield chunk[mask[: len(chunk)]]
        mask = mask[len(chunk) :]


def _build_changed_error(path: Path) -> GradmeshError:
    return GradmeshError(f"{path}: a file changed during training; restart the worker")


def _build_overwritten_error(file: DataFile) -> GradmeshError:
    return GradmeshError(f"{file}: the file was overwritten, and the cache lacks its earlier rows")


def _locate_part(sizes: NDArray[np.int64], start: int, position: int) -> tuple[int, range]:
    """Return the index and positions of the part that holds `position`; part 0 is at `start`."""
    stops = start + np.cumsum(sizes)
    index = int(np.searchsorted(stops, position, side="right"))
    return index, range(int(stops[index] - sizes[index]), int(stops[index]))
