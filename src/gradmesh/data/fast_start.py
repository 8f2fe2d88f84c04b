"""Starts training on a large shard before its footers are read or its rows are cached."""

from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event
from typing import Any, Protocol

import numpy as np

from gradmesh.data import early_batches
from gradmesh.data.batch import Batch
from gradmesh.data.data_file import DataFile
from gradmesh.data.early_batches import CsvBatches, EarlyBatches, FileSlices, ParquetBatches
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.files import translate_read_errors
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.segments import MIN_ROW_GROUP_COUNT
from gradmesh.data.shards import list_data_files
from gradmesh.data.validation import CountedSource

# A smaller shard is ready in about a second.
MIN_SHARD_BYTES = 128 << 20
_PLAIN_TEXT_SUFFIXES = {".csv", ".tsv", ".txt"}
_EARLY_CACHE_NAME = "early"


class Sampler(CountedSource, Protocol):
    @property
    def row_count(self) -> int: ...

    def close(self) -> None: ...


def open_sampler(
    path: Path,
    encoding: FeatureEncoding,
    batch_size: int,
    seed: int,
    cache_directory: Path | None = None,
    *,
    files: Sequence[DataFile] | None = None,
    cancellation: Event | None = None,
    **options: Any,
) -> Sampler:
    """Return a `ShardSampler`, behind early batches if the shard's layout allows them."""
    files, cancellation = list_data_files(path) if files is None else files, cancellation or Event()
    create = partial(ShardSampler, path, encoding, batch_size, seed, files=files, **options)
    create_whole = partial(create, cache_directory=cache_directory, cancellation=cancellation)
    paths = [file.path for file in files]
    with translate_read_errors(path):
        sizes = np.array([file.stat().st_size for file in paths], np.int64)
    if sizes.sum() < MIN_SHARD_BYTES:
        return create_whole()
    suffixes = {file.suffix.lower() for file in paths}
    early: EarlyBatches | None = None
    if suffixes <= _PLAIN_TEXT_SUFFIXES:
        slices = FileSlices(files, sizes, early_batches.SLICE_BYTES)
        early = CsvBatches(slices, encoding, batch_size, seed)
    elif suffixes == {".parquet"} and len(files) > MIN_ROW_GROUP_COUNT:
        groups = early_batches.select_row_groups(files, sizes, encoding.label, seed)
        directory = cache_directory and cache_directory / _EARLY_CACHE_NAME
        early = ParquetBatches(groups, partial(create, cache_directory=directory), batch_size)
    if early is None or not early.step_count:
        return create_whole()
    return FastStartSampler(early, batch_size, create_whole, cancellation)


class FastStartSampler:
    """Gives the `early` batches, and later those of a sampler that another thread has created."""

    def __init__(
        self,
        early: EarlyBatches,
        batch_size: int,
        create_sampler: partial[ShardSampler],
        cancellation: Event,
    ) -> None:
        self.known_row_count = early.step_count * batch_size
        self._early = early
        self._create_sampler = create_sampler
        self._cancellation = cancellation
        self._executor = ThreadPoolExecutor(1, "prepare")
        self._sampler: Future[ShardSampler] | None = None

    @property
    def row_count(self) -> int:
        """This waits until the whole shard is prepared."""
        return self._start_preparation(0).result().row_count

    def read_batch(self, step_index: int) -> Batch:
        batch = None
        if step_index < self._early.step_count:
            batch = self._early.read_batch(step_index)
        else:
            self._early.close()
        sampler = self._start_preparation(step_index)
        if batch is None:
            return sampler.result().read_batch(step_index)
        if sampler.done():
            # An invalid file must not go unreported for an epoch.
            sampler.result()
        return batch

    def close(self) -> None:
        self._cancellation.set()
        self._early.close()
        self._executor.shutdown()
        if self._sampler is not None and self._sampler.exception() is None:
            self._sampler.result().close()

    def _start_preparation(self, step_index: int) -> Future[ShardSampler]:
        def prepare_sampler() -> ShardSampler:
            sampler = self._create_sampler()
            sampler.read_batch(max(step_index, self._early.step_count))
            return sampler

        if self._sampler is None:
            self._sampler = self._executor.submit(prepare_sampler)
        return self._sampler
