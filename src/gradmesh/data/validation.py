"""Divides a shard into its training rows and its validation rows, by `Batch.is_withheld`."""

import itertools
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from typing import Any, Protocol, runtime_checkable

import numpy as np
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.data.batch import Batch, BatchSource, concatenate_batches, select_rows, slice_batch
from gradmesh.data.edited_rows import RowSamples, drop_excluded_rows, update_samples
from gradmesh.data.growing_shard import GrowingShard, get_latest_sampler
from gradmesh.data.row_cache import pack_rows, unpack_rows
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.sources import ALL_TIMES, TimeRange
from gradmesh.data.validation_record import (
    ValidationRecord,
    ValidationStore,
    compute_versions_digest,
    list_entries,
    track_changes,
)
from gradmesh.errors import GradmeshError

_MAX_REPLACEMENT_BATCHES = 64


class CountedSource(BatchSource, Protocol):
    @property
    def row_count(self) -> int:
        """The rows in the epoch of the latest batch."""
        ...


@runtime_checkable
class Split(BatchSource, Protocol):
    """The `BatchSource` of the rows that are not withheld.

    Attributes:
        validation_rows: As of the latest batch. There are none if they may have been trained on.
        revision: It has 31 bits, and changes with `validation_rows`.
    """

    validation_rows: Batch
    revision: int


class ShardSplit:
    """A `Split` that follows a directory's files. A `GrowingShard` must have read a batch.

    Args:
        scan_row_count: The validation rows are those withheld among this many shuffled rows.
        store: Without it, the files of `shard` must not be rewritten.
    """

    def __init__(
        self, shard: CountedSource, scan_row_count: int, store: ValidationStore | None = None
    ) -> None:
        self._shard = shard
        self._scan_row_count = scan_row_count
        self._store = store
        self._saved_record = store.load_record() if store else None
        # A sampler, the record that preceded it, and its own one.
        self._prepared: tuple[CountedSource, ValidationRecord, ValidationRecord] | None = None
        self._is_reported = False
        self._source = get_latest_sampler(self._shard)
        self._times = _get_times(self._source)
        record = self._create_record(self._source, self._saved_record)
        self._has_original_roles = True
        if store and not self._saved_record and isinstance(self._source, ShardSampler):
            self._has_original_roles = store.has_original_roles(self._source)
            record = record if store.has_inherited_roles(self._source) else record.revoke_trust()
        self._use_record(record)
        if isinstance(shard, GrowingShard):
            shard.prepare_sampler = self._prepare_record

    def read_batch(self, step_index: int) -> Batch:
        batch = read_training_rows(self._shard, step_index)
        source = get_latest_sampler(self._shard)
        if source is not self._source or _get_times(source) != self._times:
            self._source, self._times = source, _get_times(source)
            self._use_record(self._get_next_record(source, self._record))
            self._prepared = None
        if self._store and self._record is not self._saved_record:
            # Before its step 0, a worker has trained on no row.
            if not self._saved_record and step_index and not self._has_original_roles:
                self._use_record(self._record.revoke_trust())
            self._store.save_record(self._record)
            self._saved_record = self._record
        return batch

    def _prepare_record(self, source: CountedSource) -> None:
        """Runs on the scanner thread, because the whole job would wait for a delayed gradient."""
        previous = self._record
        self._prepared = source, previous, self._create_record(source, previous)

    def _get_next_record(
        self, source: CountedSource, previous: ValidationRecord
    ) -> ValidationRecord:
        prepared_source, predecessor, record = self._prepared or (None, None, previous)
        is_prepared = prepared_source is source and predecessor is previous
        if is_prepared and record.times == _get_times(source):
            return record
        # The shard replaces or reports unreadable files when training reaches them.
        with suppress(GradmeshError):
            return self._create_record(source, previous)
        return replace(previous, rows=b"", versions_digest=0)

    def _create_record(
        self, source: CountedSource, previous: ValidationRecord | None
    ) -> ValidationRecord:
        if not (self._store and isinstance(source, ShardSampler)):
            return self._collect_rows(source)
        if previous and previous.is_revoked:
            return previous
        fields: dict[str, Any] = {
            "files": list_entries(source, previous),
            "times": source.window_rows.times,
            "versions_digest": compute_versions_digest(source),
        }
        if previous and previous == replace(previous, **fields):
            return previous
        samples, is_edited = update_samples(previous.samples if previous else RowSamples(), source)
        record = replace(self._collect_rows(source, samples), samples=samples, **fields)
        if is_edited:
            return record.revoke_trust()
        return track_changes(previous, record, source) if previous else record

    def _collect_rows(
        self, source: CountedSource, samples: RowSamples | None = None
    ) -> ValidationRecord:
        batches = iterate_first_rows(source, self._scan_row_count)
        rows = concatenate_batches([select_rows(batch, _get_mask(batch)) for batch in batches])
        # `read_training_rows` trains on a shard that has no other rows.
        has_training_rows = len(rows.labels) < source.row_count
        if samples and isinstance(source, ShardSampler):
            rows = drop_excluded_rows(rows, samples, source)
        content = pack_rows(rows).tobytes() if has_training_rows else b""
        return ValidationRecord(
            content,
            rows.numeric.shape[1],
            rows.categorical.shape[1],
            has_weights=rows.weights is not None,
        )

    def _use_record(self, record: ValidationRecord) -> None:
        self._record = record
        content = record.rows if record.is_trusted else b""
        width = record.numeric_count + record.categorical_count + 1
        rows = np.frombuffer(content, np.int32).reshape(-1, width)
        self.validation_rows = unpack_rows(
            rows, record.numeric_count, mean_weight=1.0 if record.has_weights else None
        )
        self.revision = xxhash.xxh32_intdigest(content) >> 1
        was_reported, self._is_reported = self._is_reported, not record.is_trusted
        if self._store and self._is_reported and not was_reported:
            self._store.report_unknown_roles(
                "rows without an identifier may have changed their roles, because files were "
                "replaced or are missing, the state directory was lost, or another worker has "
                "trained on them"
            )


def iterate_first_rows(source: CountedSource, max_row_count: int) -> Iterator[Batch]:
    """Yield up to `max_row_count` distinct shuffled rows, in at least one batch."""
    remaining_count = min(source.row_count, max_row_count)
    start, read_batch = 0, source.read_batch
    if isinstance(source, ShardSampler):
        start = source.find_sample_step(remaining_count)
        read_batch = partial(source.read_batch, is_training=False)
    for batch in map(read_batch, itertools.count(start)):
        if len(batch.labels) >= remaining_count:
            yield slice_batch(batch, slice(remaining_count))
            return
        remaining_count -= len(batch.labels)
        yield batch


def read_training_rows(source: BatchSource, step_index: int) -> Batch:
    """A batch without rows means an empty shard, so the next one replaces a withheld batch."""
    for index in range(step_index, step_index + _MAX_REPLACEMENT_BATCHES):
        batch = source.read_batch(index)
        rows = select_rows(batch, ~_get_mask(batch))
        if len(rows.labels) or not len(batch.labels):
            return rows
    return select_rows(batch, _get_mask(batch))


def _get_times(source: CountedSource) -> TimeRange:
    return source.window_rows.times if isinstance(source, ShardSampler) else ALL_TIMES


def _get_mask(batch: Batch) -> NDArray[np.bool_]:
    if batch.is_withheld is None:
        raise ValueError("training.validation_fraction needs batches with is_withheld")
    return batch.is_withheld
