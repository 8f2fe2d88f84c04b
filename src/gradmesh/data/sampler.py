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
import secrets
import tempfile
import weakref
from collections.abc import Iterator, Mapping, Sequence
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
from gradmesh.data.config import DataConfig, RowIdentity
from gradmesh.data.data_file import DataFile
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.heavy_rows import RowCopies
from gradmesh.data.memo import Memo
from gradmesh.data.prefetch import Prefetcher
from gradmesh.data.read_ahead import map_ahead
from gradmesh.data.reader import encode_file
from gradmesh.data.row_cache import (
    BLOCK_ROW_COUNT,
    CachedRows,
    RowCache,
    RowReader,
    Rows,
    compute_mean_weight,
    pack_rows,
    unpack_rows,
    unpack_weights,
)
from gradmesh.data.row_roles import RowRoles, list_event_times
from gradmesh.data.segments import SegmentPartition, StratifiedPartition, Stripes, plan_segments
from gradmesh.data.shards import list_data_files
from gradmesh.data.sources import Source
from gradmesh.data.time_window import select_window_rows
from gradmesh.errors import GradmeshError, InputError

DEFAULT_MEMORY_BYTES = 64 << 20
# A window from the cache is a fraction of the memory budget, which keeps its load time short.
_WINDOWS_PER_BUDGET = 4
_MAX_THREAD_COUNT = 4
_MAX_PART_ROW_COUNT = 1 << 18
_MAX_SMALL_SHARD_BYTES = 16 << 20
_SEGMENT_STREAM, _WINDOW_STREAM, _ROW_STREAM = range(3)


class _Segment(NamedTuple):
    positions: range
    rows: Rows | CachedRows


class _Window(NamedTuple):
    positions: range
    rows: Rows
    order: NDArray[np.int64]
    mean_weight: float | None
    copies: RowCopies | None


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
        previous: A sampler over earlier files. Those that are unchanged are not read again.
        roles: Sets `Batch.is_withheld`. The batches still have all rows.
        config: The job's table, for its time window and its weights.
        mean_weight: The divisor of the weights. The default is their mean in the shard.

    Attributes:
        window_rows: The selected rows, and the problems of their selection.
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
        config: DataConfig | None = None,
        mean_weight: float | None = None,
    ) -> None:
        self._path = path
        self._encoding = encoding
        self._roles = roles
        self._mean_weight = mean_weight
        self._unpack_rows = partial(
            unpack_rows, numeric_count=encoding.numeric_count, has_roles=bool(roles)
        )
        self._width = encoding.numeric_count + encoding.categorical_count + 1
        self._batch_size = self._changed_batch_size = batch_size
        self._seed = seed
        self._cache_directory = cache_directory
        self._max_row_count = max(memory_bytes // (4 * self._width), batch_size)
        self.files = list_data_files(path) if files is None else files
        self._cancellation = cancellation or Event()
        self._config = config or DataConfig(shards=(), label=encoding.label)
        row_format = encoding.compute_fingerprint(), roles, self._config.list_row_columns()
        self._format_digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode(row_format))
        self._load_shard(self._config, previous, may_fork and current_thread() is main_thread())

    @property
    def window_ages(self) -> tuple[float, float | None]:
        return self._config.window_ages

    def update_config(self, config: DataConfig) -> None:
        """Apply another window or label delay. This blocks until the rows are loaded."""
        if config != self._config:
            self.close()
            self._cancellation.clear()
            self._load_shard(config, self, may_fork=False)

    def update_batch_size(self, batch_size: int) -> None:
        """Give `batch_size` rows to each group of as many steps as it needs of the first size."""
        self._changed_batch_size = batch_size

    def read_batch(self, step_index: int, *, is_training: bool = True) -> Batch:
        """Return the minibatch for `step_index`: the whole shard if it has too few rows.

        With `is_training`, it follows `update_batch_size`, and also has copies of heavy rows,
        which share their weights.
        """
        size = self._changed_batch_size if is_training else self._batch_size
        stride = -(-size // self._batch_size)
        position, stop = step_index * size // stride, (step_index + 1) * size // stride
        if self.row_count <= size / stride and isinstance(rows := self._all_rows, np.ndarray):
            return self._unpack_rows(rows, mean_weight=self._get_mean_weight(rows))
        row_count, parts = stop - position, []
        while position < stop:
            window = self._windows.get_part(position)
            start = position - window.positions.start
            position = min(stop, window.positions.stop)
            selection: slice | NDArray[np.int64] = slice(start, position - window.positions.start)
            if copies := is_training and window.copies:
                selection, copy_counts = copies.list_rows(start, position - window.positions.start)
            order = window.order[selection]
            parts.append(
                self._unpack_rows(window.rows, order=order, mean_weight=window.mean_weight)
            )
            if copies and (weights := parts[-1].weights) is not None:
                weights /= copy_counts
        batch = parts[0] if len(parts) == 1 else concatenate_batches(parts)
        if (weights := batch.weights) is not None:
            # A trainer takes the mean over the rows.
            weights *= len(weights) / row_count
        return batch

    def find_sample_step(self, row_count: int) -> int:
        """Return a step from which `row_count` rows are distinct. A loaded segment is preferred."""
        segment = self._segments.part if self._segment_count > 1 else None
        if segment is None or len(segment.positions) < row_count + 2 * self._batch_size:
            return 0
        return -(-segment.positions.start // self._batch_size)

    @property
    def needs_content_digests(self) -> bool:
        """Whether its rows have only their numbers, and it is small enough to be read whole."""
        is_numbered = self._roles is not None and self._roles.identity.uses_row_numbers
        return is_numbered and self._segment_count == 1

    @property
    def needs_row_samples(self) -> bool:
        """As `needs_content_digests`, for rows that only their values identify."""
        identity = self._roles.identity if self._roles else RowIdentity()
        return identity.id_column is None and identity.uses_values and self._segment_count == 1

    def count_sample_words(self) -> int:
        """Return the 64-bit words that `hash_withheld_rows` has for each row."""
        return 1 + len(list_event_times(self._encoding, self._config))

    def hash_withheld_rows(self, source: Source) -> bytes:
        assert self._roles is not None
        content = bytearray()
        for hashes in self._roles.hash_withheld_rows(source, self._encoding, self._config):
            self.check_cancellation()
            content += hashes.tobytes()
        return bytes(content)

    def check_cancellation(self) -> None:
        self._memo.check_cancellation()

    def has_row_identity(self, file: DataFile) -> bool:
        return self._roles is not None and self._roles.has_identity(file, self._encoding)

    def close(self) -> None:
        """End the prefetching, so that nothing writes to the cache directory any more."""
        self._cancellation.set()
        self._windows.close()
        self._segments.close()

    def _load_shard(
        self, config: DataConfig, previous: "ShardSampler | None", may_fork: bool
    ) -> None:
        memo = Memo(self._cache_directory, previous._memo if previous else None, self._cancellation)
        window_rows = select_window_rows(self.files, config, memo)
        sources = window_rows.sources
        reader = SourceReader(self._encoding, self._roles, config, self._cancellation)
        readers: dict[str, RowReader] = {
            self._format_digest + source.compute_digest(): partial(reader.read_rows, source)
            for source in sources
        }
        arrays = self._load_arrays_in_child(sources, readers) if may_fork and not previous else {}
        row_groups, segment_count = (
            ([], 1)
            if arrays
            else plan_segments(sources, self._encoding, config, self._max_row_count, memo)
        )
        memo.save_values()
        all_rows: Rows | CachedRows | None = None
        if segment_count == 1:
            rows = previous._all_rows if previous else None
            cache = rows.cache if isinstance(rows, CachedRows) else None
            arrays = previous._arrays if previous else arrays
            all_rows, arrays = self._load_rows(readers, "", arrays, cache)
        self._config, self._reader = config, reader
        self._memo: Memo = memo
        self._all_rows: Rows | CachedRows | None = all_rows
        # The views of `_all_rows` for each part, if it is in memory.
        self._arrays: dict[str, Rows] = arrays
        self._row_groups, self._segment_count = row_groups, segment_count
        self.row_count = sum(g.row_count for g in row_groups) if all_rows is None else len(all_rows)
        self.window_rows = window_rows.add_row_count(self.row_count)
        is_in_memory = isinstance(all_rows, np.ndarray)
        self._segments = Prefetcher(self._load_segment, is_enabled=segment_count > 1)
        self._windows = Prefetcher(self._load_window, is_enabled=not is_in_memory)

    def _load_arrays_in_child(
        self, sources: Sequence[Source], readers: Mapping[str, RowReader]
    ) -> dict[str, Rows]:
        """Return none unless the shard is small, so that little is decoded twice."""

        def read_parts() -> bytes:
            sizes = itertools.accumulate(source.file.path.stat().st_size for source in sources)
            if any(size > _MAX_SMALL_SHARD_BYTES for size in sizes):
                return b""
            parts, row_count = {digest: bytearray() for digest in readers}, 0
            for digest, read_rows in readers.items():
                for chunk in read_rows():
                    parts[digest] += chunk.tobytes()
                    if (row_count := row_count + len(chunk)) > self._max_row_count:
                        return b""
            return msgspec.msgpack.encode(parts)

        (result,) = run_in_children([read_parts])
        parts = msgspec.msgpack.decode(result, type=dict[str, memoryview]) if result else {}
        return {k: np.frombuffer(v, np.int32).reshape(-1, self._width) for k, v in parts.items()}

    def _load_window(self, position: int) -> _Window:
        positions, rows = self._segments.get_part(position)
        if isinstance(rows, CachedRows):
            block_count = -(-len(positions) // BLOCK_ROW_COUNT)
            window_count = -(-len(positions) * _WINDOWS_PER_BUDGET // self._max_row_count)
            generator = create_generator(self._seed, _WINDOW_STREAM, positions.start)
            partition = StratifiedPartition(block_count, window_count, generator)
            sizes = partition.compute_part_sizes(BLOCK_ROW_COUNT, len(positions))
            index, positions = _locate_part(sizes, positions.start, position)
            rows = rows.read_blocks(partition.get_items(index))
        generator = create_generator(self._seed, _ROW_STREAM, positions.start)
        order, mean_weight = generator.permutation(len(positions)), self._get_mean_weight(rows)
        copies = RowCopies(unpack_weights(rows)[order], self._batch_size) if mean_weight else None
        return _Window(positions, rows, order, mean_weight, copies)

    def _get_mean_weight(self, rows: Rows) -> float | None:
        """`rows` are all of the shard's, or a sample of them."""
        if self._config.weight_column is None:
            return None
        return self._mean_weight or compute_mean_weight(rows)

    def _load_segment(self, position: int) -> _Segment:
        epoch_index = position // self.row_count
        epoch_start = epoch_index * self.row_count
        if self._all_rows is not None:
            return _Segment(range(epoch_start, epoch_start + self.row_count), self._all_rows)
        generator = create_generator(self._seed, _SEGMENT_STREAM, epoch_start)
        partition = SegmentPartition(self._row_groups, self._segment_count, generator)
        index, positions = _locate_part(partition.row_counts, epoch_start, position)
        parts = list(_group_stripes(partition.list_stripes(index)))
        identity = [
            (source.compute_digest(), [(item.group.stripe_count, item.indexes) for item in stripes])
            for source, stripes in parts
        ]

        def read_part(part: tuple[Source, list[Stripes]]) -> list[Rows]:
            return list(_select_stripes(self._reader.read_rows(part[0]), part[1]))

        def read_rows() -> Iterator[Rows]:
            return itertools.chain.from_iterable(map_ahead(read_part, parts, thread_count))

        # A prefetch has time, and would take the cores from training.
        max_count = 1 if self._segments.part else _MAX_THREAD_COUNT
        thread_count = min(len(os.sched_getaffinity(0)), max_count)
        digest = self._format_digest + xxhash.xxh3_128_hexdigest(msgspec.json.encode(identity))
        # Consecutive segments alternate between two caches, because both are in use.
        cache_name = str((epoch_index * self._segment_count + index) % 2)
        rows, _ = self._load_rows({digest: read_rows}, cache_name, {}, None)
        if len(rows) != len(positions):
            raise _build_changed_error(self._path)
        return _Segment(positions, rows)

    def _load_rows(
        self,
        readers: Mapping[str, RowReader],
        cache_name: str,
        known_arrays: Mapping[str, Rows],
        known_cache: RowCache | None,
    ) -> tuple[Rows | CachedRows, dict[str, Rows]]:
        """Return the rows of all parts. If they fit in memory, also return each part's view."""
        cache = RowCache(self._get_cache_directory() / cache_name, self._width, readers)
        empty = np.empty((0, self._width), np.int32)
        arrays: dict[str, Rows] = {}
        row_count = 0
        for digest, read_rows in readers.items():
            if known_cache:
                cache.link_part(digest, known_cache)
            if digest not in cache.row_counts:
                chunks = iter([known_arrays[digest]]) if digest in known_arrays else read_rows()
                loaded = [empty]
                for chunk in chunks:
                    loaded.append(chunk)
                    if row_count + sum(map(len, loaded)) > self._max_row_count:
                        cache.write_rows(digest, itertools.chain(loaded, chunks))
                        break
                else:
                    arrays[digest] = np.concatenate(loaded)
            row_count += len(arrays[digest]) if digest in arrays else cache.row_counts[digest]
        # The allocator would keep the decoding buffers, in each of up to 1,000 processes.
        pa.default_memory_pool().release_unused()
        if row_count > self._max_row_count:
            for digest, rows in arrays.items():
                cache.write_rows(digest, [rows])
            return CachedRows(cache, readers), {}
        for digest, count in cache.row_counts.items():
            blocks = list(range(-(-count // BLOCK_ROW_COUNT)))
            arrays[digest] = cache.read_blocks(digest, blocks, readers[digest])
        parts = [arrays[digest] for digest in readers]
        rows = parts[0] if len(parts) == 1 else np.concatenate([empty, *parts])
        views = np.split(rows, list(itertools.accumulate(map(len, parts))))
        return rows, dict(zip(readers, views, strict=False))

    def _get_cache_directory(self) -> Path:
        """A temporary directory exists only once a cache file is written to it."""
        if self._cache_directory is None:
            self._cache_directory = Path(tempfile.gettempdir(), f"gradmesh-{secrets.token_hex(8)}")
            weakref.finalize(self, rmtree, self._cache_directory, ignore_errors=True)
        return self._cache_directory


class SourceReader(NamedTuple):
    """Decodes rows for training, and for the validation of a new file."""

    encoding: FeatureEncoding
    roles: RowRoles | None
    config: DataConfig | None
    cancellation: Event

    def encode_source(self, source: Source) -> Iterator[Batch]:
        file = source.file
        if file.is_overwritten:
            raise InputError(
                f"{file}: the file was overwritten, and the cache lacks its earlier rows"
            )
        encode = self.roles.encode_file if self.roles else encode_file
        for batch in encode(
            file, self.encoding, self.config, row_groups=source.row_groups, times=source.times
        ):
            if self.cancellation.is_set():
                raise CancelledError
            yield batch

    def read_rows(self, source: Source) -> Iterator[Rows]:
        """As `encode_source`, for rows whose labels are due."""
        for batch in self.encode_source(source):
            if np.isnan(batch.labels).any():
                raise InputError(
                    f"{source.file}: a row that is older than data.label_delay lacks its label or "
                    "its weight; write the file again with both"
                )
            yield pack_rows(batch)


def create_generator(seed: int, stream: int, position: int) -> np.random.Generator:
    return np.random.default_rng([stream, *divmod(position, 2**32), seed % 2**64])


def _group_stripes(stripes: Sequence[Stripes]) -> Iterator[tuple[Source, list[Stripes]]]:
    """Yield parts of one source each, which are small enough for memory or have one row group."""
    offsets = itertools.accumulate(item.group.row_count for item in stripes)
    keys = ((item.group.source, next(offsets) // _MAX_PART_ROW_COUNT) for item in stripes)
    for (source, _), members in itertools.groupby(stripes, lambda _: next(keys)):
        items = list(members)
        yield Source(source.file, tuple(item.group.index for item in items), source.times), items


def _select_stripes(chunks: Iterator[Rows], stripes: list[Stripes]) -> Iterator[Rows]:
    """Filter `chunks`, which hold the whole row groups of `stripes`."""
    masks = (item.compute_row_mask() for item in stripes)
    mask = np.empty(0, np.bool_)
    for chunk in chunks:
        while len(mask) < len(chunk):
            if (next_mask := next(masks, None)) is None:
                raise _build_changed_error(stripes[0].group.source.file.path)
            mask = np.concatenate([mask, next_mask])
        yield chunk[mask[: len(chunk)]]
        mask = mask[len(chunk) :]


def _build_changed_error(path: Path) -> GradmeshError:
    return GradmeshError(f"{path}: a file changed during training; restart the worker")


def _locate_part(sizes: NDArray[np.int64], start: int, position: int) -> tuple[int, range]:
    """Return the index and positions of the part that holds `position`; part 0 is at `start`."""
    stops = start + np.cumsum(sizes)
    index = int(np.searchsorted(stops, position, side="right"))
    return index, range(int(stops[index] - sizes[index]), int(stops[index]))
