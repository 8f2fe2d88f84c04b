"""The rows that a worker sets aside for validation. journal/early-stopping.md has the reasons.

They are selected from the first shuffled rows of the shard, and stored. Training recognizes them by
content. After a change of files, each remaining row keeps its role, and new rows are sampled too.
"""

import math
from collections.abc import Iterator
from contextlib import suppress
from itertools import compress
from pathlib import Path
from typing import NamedTuple, Protocol

import numpy as np
import safetensors.numpy
import xxhash
from numpy.typing import NDArray

from gradmesh.data.batch import Batch, BatchSource
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.file_history import FileSet
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.data.row_cache import Rows, pack_rows, unpack_rows
from gradmesh.data.row_halves import HalfRoles, choose_split_index
from gradmesh.data.row_index import RowIndex
from gradmesh.errors import GradmeshError
from gradmesh.kernels.hashing import generate_integers
from gradmesh.paths import read_file
from gradmesh.storage.files import write_atomically

_FILE_NAME = "validation-rows.bin"
_CHECKSUM_BYTES = 8
DEFAULT_SAMPLE_ROW_COUNT = 1 << 16
# A directory with at most this many rows is read in full at each selection.
_MAX_TRACKED_ROW_COUNT = 1 << 20
# The hashes of removed rows are kept up to this total, because a rewrite can return those rows.
_MAX_STORED_HASH_COUNT = 1 << 22
# Without these last bits, most numeric inputs are unchanged by a rewrite as float32.
_ROUNDING_BIT_COUNT = 8
# The halves of the inputs are chosen on this many rows.
_SPLIT_SAMPLE_ROW_COUNT = 1 << 13
# All rows may have been trained on under an earlier release, so none can replace a removed one.
# Its validation rows all stay until the present ones give this part of the validation fraction.
_MIN_UPGRADED_FRACTION = 0.5
_NO_HASHES = np.empty(0, np.uint64)
_MAX_REPLACEMENT_BATCHES = 64
# A compaction of a few files has their rows twice, although the shard hardly grows.
_COMPACTION_COPY_FACTOR = 2
# Numeric inputs identify records if they distinguish this fraction of each label's distinct rows.
_MIN_IDENTIFIED_FRACTION = 0.9
# With the keys, this fraction suffices, because the copy counts must then indicate duplicates too.
_MIN_KEY_IDENTIFIED_FRACTION = 0.5
# A row with a larger share of the sample is a frequent value, and not one duplicated record.
_MAX_RECORD_FRACTION = 0.01
# So is a row with more copies than this multiple of the typical count of its label's distinct rows.
_MAX_RECORD_COPY_RATIO = 5
# A copy count is typical if it is the median, or if this fraction and number of rows reach it.
_MIN_OVERSAMPLED_FRACTION = 0.05
_MIN_OVERSAMPLED_ROW_COUNT = 10
# All copies are duplicates if a smaller fraction of the majority label's rows recurs by chance.
_MAX_RECURRING_FRACTION = 0.02
# More copies of each majority row indicate periodic rows, such as monthly ones, and not exports.
_MAX_EXPORT_COUNT = 3


class CountedSource(BatchSource, Protocol):
    @property
    def known_row_count(self) -> int:
        """The rows in the epoch of the latest batch."""
        ...


class _Selection(NamedTuple):
    """`excluded_hashes` is sorted. It omits each row that has an identical row in training.

    Files of earlier releases lack the fields that have a default.

    Attributes:
        shard_row_count: The count when `distinct_row_count` last changed.
        record_hashes: Those of `excluded_hashes` whose copies are all duplicates.
        files_digest: That of a directory's file set.
        file_hashes: That of each file in the set.
        selected_fraction: The part of the shard that is selected, if the sample was all of it.
        trained_hashes: The rounded hashes of the training rows that chance did not repeat.
        withheld_hashes: `excluded_hashes`, and those of the earlier selections.
        inherited_row_count: How many of the first `rows` an earlier release selected.
        recurring_hashes: The hashes of the rows that chance repeated.
        split_index: The number of inputs in the first half of a row.
        half_hashes: With the next two fields, those of `HalfRoles`.
        labels_digest: That of the sample's labels in their order.
        excluded_positions: The positions in the sample of the rows of `excluded_hashes`.
    """

    rows: Rows
    numeric_count: NDArray[np.int64]
    excluded_hashes: NDArray[np.uint64]
    shard_row_count: NDArray[np.int64] | None = None
    record_hashes: NDArray[np.uint64] = _NO_HASHES
    files_digest: NDArray[np.uint64] = np.array(0, np.uint64)
    file_hashes: NDArray[np.uint64] = _NO_HASHES
    selected_fraction: NDArray[np.float64] = np.array(0.0)
    trained_hashes: NDArray[np.uint64] = _NO_HASHES
    withheld_hashes: NDArray[np.uint64] = _NO_HASHES
    distinct_row_count: NDArray[np.int64] = np.array(0)
    inherited_row_count: NDArray[np.int64] = np.array(0)
    recurring_hashes: NDArray[np.uint64] = _NO_HASHES
    split_index: NDArray[np.int64] = np.array(0)
    half_hashes: NDArray[np.uint64] = _NO_HASHES
    is_half_withheld: NDArray[np.bool_] = np.empty(0, np.bool_)
    half_capacity: NDArray[np.int64] = np.array(0)
    labels_digest: NDArray[np.uint64] = np.array(0, np.uint64)
    excluded_positions: NDArray[np.intp] = np.empty(0, np.intp)


def split_shard(
    shard: CountedSource,
    fraction: float,
    state_directory: Path | None,
    encoding: FeatureEncoding | None = None,
    sample_row_count: int = DEFAULT_SAMPLE_ROW_COUNT,
) -> tuple["ShardSplit", Batch]:
    """Return the training rows and the initial validation rows, which can be none."""
    split = ShardSplit(shard, fraction, state_directory, encoding, sample_row_count)
    return split, split.validation_rows


class ShardSplit:
    """The `BatchSource` of the training rows.

    Attributes:
        validation_rows: They follow a directory's files, as of the latest batch.
        revision: The number of times that they were selected again.
    """

    def __init__(
        self,
        shard: CountedSource,
        fraction: float,
        state_directory: Path | None,
        encoding: FeatureEncoding | None,
        sample_row_count: int,
    ) -> None:
        self._shard = shard
        self._path = state_directory / _FILE_NAME if state_directory else None
        self._encoding = encoding
        self._fraction = fraction
        self._sample_row_count = sample_row_count
        self._file_set: FileSet | None = None
        # A file set, the selection that preceded it, and its own one.
        self._prepared: tuple[FileSet, _Selection, _Selection] | None = None
        self.revision = 0
        if isinstance(shard, GrowingShard):
            shard.prepare_files = self._prepare_selection
        if stored := self._path and _load_selection(self._path):
            self._use_selection(stored, is_new=False)
            return
        shard.read_batch(0)
        selection = self._create_selection(shard, getattr(shard, "file_set", None), None)
        self._use_selection(selection, is_new=True)
        if len(selection.rows):
            self._save_selection()

    def read_batch(self, step_index: int) -> Batch:
        batch = self._training_rows.read_batch(step_index)
        if not isinstance(self._shard, GrowingShard):
            return batch
        files, sampler = self._shard.get_latest_files()
        is_changed, self._file_set = files is not self._file_set, files
        if not is_changed or _hash_files(files) == self._selection.files_digest:
            return batch
        selection = self._get_next_selection(files, sampler, self._selection)
        self._prepared = None
        if selection is self._selection:
            return batch
        self._use_selection(selection, is_new=False)
        self._save_selection()
        self.revision += 1
        return self._training_rows.read_batch(step_index)

    def _prepare_selection(self, files: FileSet, source: CountedSource) -> None:
        """Runs on the scanner thread, because the whole job would wait for a delayed gradient."""
        previous = self._selection
        self._prepared = files, previous, self._get_next_selection(files, source, previous)

    def _get_next_selection(
        self, files: FileSet, source: CountedSource, previous: _Selection
    ) -> _Selection:
        assert isinstance(self._shard, GrowingShard)
        if (prepared := self._prepared) and prepared[0] == files and prepared[1] is previous:
            return prepared[2]
        # The shard replaces or reports unreadable files when training reaches them.
        with suppress(GradmeshError), self._shard.pause_scanning():
            return self._create_selection(source, files, previous)
        return previous

    def _create_selection(
        self, source: CountedSource, files: FileSet | None, previous: _Selection | None
    ) -> _Selection:
        fraction, sample_size = self._fraction, self._sample_row_count
        row_count, digest = source.known_row_count, _hash_files(files or frozenset())
        file_hashes = _hash_each_file(files or frozenset())
        if files is None or row_count > max(sample_size, _MAX_TRACKED_ROW_COUNT):
            if previous and not previous.files_digest:
                # An earlier release stored no digest, so its files count as unchanged.
                selection = previous
            else:
                selection = _select_rows(source, fraction, sample_size)
                if previous and files:
                    selection = self._replace_trained_rows(selection, previous, files, row_count)
            return _Selection(
                *selection[:3], np.array(row_count), selection.record_hashes, digest, file_hashes
            )
        # Only a sample of all rows tells which of them a change has added or removed.
        fraction *= min(1, sample_size / max(row_count, 1))
        if previous and previous.selected_fraction:
            fraction = float(previous.selected_fraction)
        elif previous and previous.files_digest:
            previous = None
        selection = _select_rows(source, fraction, row_count, previous, self._encoding)
        is_too_small = len(selection.rows) < _MIN_UPGRADED_FRACTION * fraction * row_count
        if previous and (is_too_small or not row_count):
            selection = _add_inherited_rows(selection, previous)
        return selection._replace(
            files_digest=digest, file_hashes=file_hashes, selected_fraction=np.array(fraction)
        )

    def _replace_trained_rows(
        self, sample: _Selection, previous: _Selection, files: FileSet, row_count: int
    ) -> _Selection:
        """Return as many rows as `sample` has, from `previous` and from the added files.

        After a removal, `sample` stays, because a stored row does not tell which file had it.
        """
        assert isinstance(self._shard, GrowingShard)
        is_added = ~np.isin(_hash_each_file(files), previous.file_hashes)
        if not 0 < len(previous.file_hashes) == np.count_nonzero(~is_added):
            return sample
        with self._shard.open_subset(frozenset(compress(files, is_added))) as source:
            added = _select_rows(source, self._fraction, self._sample_row_count)
        generator, size = np.random.default_rng(row_count), len(sample.rows)
        # Random rounding gives many small files their share.
        added_size = int(size * source.row_count / row_count + generator.random())
        added_rows = generator.permutation(added.rows)[:added_size]
        kept_rows = generator.permutation(previous.rows)[: size - len(added_rows)]
        rows = np.concatenate([kept_rows, added_rows])
        hashes = _hash_rows(rows, generate_integers(0, rows.shape[1]))
        excluded = np.intersect1d(hashes, np.r_[previous.excluded_hashes, added.excluded_hashes])
        records = np.intersect1d(hashes, np.r_[previous.record_hashes, added.record_hashes])
        # Rows can be unique within each file, although they recur in the shard.
        records = records if len(sample.record_hashes) else _NO_HASHES
        return sample._replace(rows=rows, excluded_hashes=excluded, record_hashes=records)

    def _use_selection(self, selection: _Selection, *, is_new: bool) -> None:
        self._selection = selection
        self.validation_rows = unpack_rows(selection.rows, int(selection.numeric_count))
        self._training_rows: BatchSource = self._shard
        if len(selection.excluded_hashes):
            self._training_rows = _TrainingRows(self._shard, selection, self._encoding, is_new)

    def _save_selection(self) -> None:
        if self._path:
            content = safetensors.numpy.save(self._selection._asdict())
            write_atomically(self._path, xxhash.xxh3_64_digest(content) + content, 0o600)


class _TrainingRows:
    """Withholds each excluded row: a record always, another until one epoch has further copies.

    Args:
        is_new: Whether `selection` was made from the shard's present files.
    """

    def __init__(
        self,
        shard: CountedSource,
        selection: _Selection,
        encoding: FeatureEncoding | None,
        is_new: bool,
    ) -> None:
        self._shard = shard
        rows, hashes, counts = _find_excluded_rows(selection)
        self._index = RowIndex(rows, encoding)
        indexes, matches = self._index.find_matches(rows)
        self._copy_counts = np.bincount(matches, counts[indexes], len(hashes))
        self._is_withheld = np.ones(len(hashes), np.bool_)
        self._is_record = np.isin(hashes, selection.record_hashes)
        # For each row: the latest epoch that had it, and its positions in that epoch.
        self._occurrences: dict[int, tuple[int, set[int]]] = {}
        self._file_set = getattr(shard, "file_set", None)
        self._has_original_files = is_new
        self._original_row_count = int(selection.shard_row_count or 0)

    def read_batch(self, step_index: int) -> Batch:
        # A batch without rows means an empty shard, so the next one replaces it.
        for index in range(step_index, step_index + _MAX_REPLACEMENT_BATCHES):
            batch = self._shard.read_batch(index)
            is_kept = np.ones(len(batch.labels), np.bool_)
            offsets, rows = self._index.find_matches(batch)
            is_counted = ~self._is_record[rows]
            self._count_copies(index * len(is_kept) + offsets[is_counted], rows[is_counted])
            is_kept[offsets[self._is_withheld[rows]]] = False
            if is_kept.any() or len(is_kept) == 0:
                break
        return unpack_rows(pack_rows(batch), batch.numeric.shape[1], np.flatnonzero(is_kept))

    def _count_copies(self, positions: NDArray[np.intp], rows: NDArray[np.intp]) -> None:
        """An epoch has each row once, but other files are shuffled in another order."""
        if (file_set := getattr(self._shard, "file_set", None)) is not self._file_set:
            if file_set and self._file_set and not file_set >= self._file_set:
                # The copies may have been in the removed files.
                self._is_withheld[:] = True
            self._file_set, self._occurrences = file_set, {}
            self._has_original_files = False
        row_count = self._shard.known_row_count
        self._original_row_count = self._original_row_count or row_count
        copy_factor = _limit_temporary_copies(row_count, self._original_row_count)
        copy_factor = 1 if self._has_original_files else copy_factor
        for position, row in zip(positions.tolist(), rows.tolist(), strict=True):
            epoch, epoch_positions = self._occurrences.get(row, (-1, set()))
            if epoch != position // row_count:
                self._occurrences[row] = position // row_count, (epoch_positions := set())
            if len(epoch_positions - {position}) < copy_factor * self._copy_counts[row]:
                epoch_positions.add(position)
            else:
                self._is_withheld[row] = False


def _add_inherited_rows(selection: _Selection, previous: _Selection) -> _Selection:
    """Keep the validation rows of an earlier release, also those that have left the shard."""
    rows = previous.rows[: int(previous.inherited_row_count) if previous.files_digest else None]
    multipliers = generate_integers(0, rows.shape[1])
    hashes = _hash_rows(rows, multipliers)
    is_new = ~np.isin(_hash_rows(selection.rows, multipliers), hashes)
    excluded = np.intersect1d(hashes, previous.excluded_hashes)
    return selection._replace(
        rows=np.concatenate([rows, selection.rows[is_new]]),
        excluded_hashes=np.union1d(excluded, selection.excluded_hashes),
        inherited_row_count=np.array(len(rows)),
    )


def _find_excluded_rows(
    selection: _Selection,
) -> tuple[Batch, NDArray[np.uint64], NDArray[np.intp]]:
    """Return each row once, with its hash and count. Matches among copies would be quadratic."""
    hashes = _hash_rows(selection.rows, generate_integers(0, selection.rows.shape[1]))
    hashes, first, counts = np.unique(hashes, return_index=True, return_counts=True)
    is_excluded = np.isin(hashes, selection.excluded_hashes)
    rows = unpack_rows(selection.rows, int(selection.numeric_count), first[is_excluded])
    return rows, hashes[is_excluded], counts[is_excluded]


def _limit_temporary_copies(row_count: int, original_row_count: int) -> int:
    """Redundant files multiply the shard's row count together with the copies of each row."""
    return math.ceil(_COMPACTION_COPY_FACTOR * max(row_count / max(original_row_count, 1), 1))


def _select_rows(
    shard: CountedSource,
    fraction: float,
    sample_row_count: int,
    previous: _Selection | None = None,
    encoding: FeatureEncoding | None = None,
) -> _Selection:
    """Select by position: a selection by content would withhold all copies of a frequent row.

    A row that `previous` withheld or left in training keeps that role, unless it now recurs.
    """
    batch_size, numeric_count = (first_batch := shard.read_batch(0)).numeric.shape
    sample_size = min(shard.known_row_count, sample_row_count)

    def read_sample(row_count: int = sample_size) -> Iterator[tuple[slice, Rows]]:
        for step_index, start in enumerate(range(0, row_count, max(batch_size, 1))):
            rows = pack_rows(shard.read_batch(step_index))[: row_count - start]
            yield slice(start, start + batch_size), rows

    parts, hashes = [pack_rows(first_batch)[:0]], np.empty(sample_size, np.uint64)
    numeric_hashes, labels = np.empty(sample_size, np.uint64), np.empty(sample_size, np.bool_)
    keys = np.empty((sample_size, first_batch.categorical.shape[1]), np.int32)
    multipliers = generate_integers(0, parts[0].shape[1])
    was_withheld = np.zeros(sample_size, np.bool_)
    columns, half_hashes = np.arange(len(multipliers)), np.empty((sample_size, 2), np.uint64)
    masks = np.where(columns < numeric_count, -1 << _ROUNDING_BIT_COUNT, -1).astype(np.int32)
    if previous and len(previous.half_hashes):
        earlier_roles = HalfRoles(
            previous.half_hashes, previous.is_half_withheld, int(previous.half_capacity)
        )
        split_index = int(previous.split_index)
    else:
        earlier_roles = HalfRoles()
        batches = [rows for _, rows in read_sample(min(sample_size, _SPLIT_SAMPLE_ROW_COUNT))]
        split_index = choose_split_index(np.concatenate(parts + batches) & masks, multipliers)
    # Each half of the inputs has the label too. One half survives the change of a column.
    half_multipliers = multipliers[:, None] * np.c_[columns < split_index, columns >= split_index]
    half_multipliers[-1], rounded_hashes = multipliers[-1], np.empty_like(hashes)
    index = None
    if previous and len(previous.excluded_hashes):
        index = RowIndex(_find_excluded_rows(previous)[0], encoding)
    for positions, rows in read_sample():
        hashes[positions] = _hash_rows(rows, multipliers)
        rounded_hashes[positions] = _hash_rows(rounded := rows & masks, multipliers)
        half_hashes[positions] = _hash_rows(rounded, half_multipliers)
        if index:
            was_withheld[positions][index.find_matches(unpack_rows(rows, numeric_count))[0]] = True
        numeric_hashes[positions] = _hash_rows(rows[:, :numeric_count], multipliers[:numeric_count])
        keys[positions], labels[positions] = rows[:, numeric_count:-1], rows[:, -1]
    labels_digest = np.array(xxhash.xxh3_64_intdigest(labels.tobytes()), np.uint64)
    _, first, inverse, counts = np.unique(hashes, True, True, True)
    labels, numeric_hashes = labels[first], numeric_hashes[first]
    is_identified = _find_identified_rows(numeric_hashes, labels, _MIN_IDENTIFIED_FRACTION)
    if sample_size and not is_identified.any():
        input_hashes = numeric_hashes + _hash_rows(keys[first], multipliers[numeric_count:-1])
        is_identified = _find_identified_rows(input_hashes, labels, _MIN_KEY_IDENTIFIED_FRACTION)
        is_identified &= _find_duplicated_rows(counts, labels, sample_size / shard.known_row_count)
        for column in (numeric_hashes, *keys[first].T):
            # No value may leave training. One that determines its row has two, one for each label.
            is_identified &= _count_equal_values(column) > 2
    is_record = is_identified.copy()
    for has_label in (labels == label for label in np.unique(labels)):
        is_record[has_label] &= counts[has_label] <= _limit_copies(counts[has_label], sample_size)
    is_unrepeated, rounded_hashes = is_identified | (counts == 1), rounded_hashes[first]
    has_role, was_withheld = np.zeros(len(first), np.bool_), was_withheld[first]
    original_row_count, half_hashes = shard.known_row_count, half_hashes[first]
    is_unique_half = np.column_stack([_count_equal_values(half) == 1 for half in half_hashes.T])
    if previous:
        copy_factor = _infer_copy_factor(counts)
        if len(first) == previous.distinct_row_count:
            original_row_count = int(previous.shard_row_count or original_row_count)
            copy_limit = _limit_temporary_copies(sample_size, original_row_count)
        else:
            # New data repeats rows by chance, so only the copy counts can indicate a compaction.
            copy_limit = copy_factor if copy_factor <= _MAX_EXPORT_COUNT else 1
        was_withheld |= _find_hashes(hashes[first], previous.withheld_hashes)
        # An earlier release did not record its training rows.
        was_trained = is_unrepeated.copy()
        if previous.files_digest:
            was_trained = _find_hashes(rounded_hashes, previous.trained_hashes)
        is_unknown = ~(was_withheld | was_trained)
        was_withheld[is_unknown], was_trained[is_unknown] = earlier_roles.match_rows(
            half_hashes[is_unknown], is_unique_half[is_unknown]
        )
        if labels_digest == previous.labels_digest:
            # The shuffled order depends only on the row count, so an edit keeps each position.
            # A retention window can keep the labels too, but it moves the withheld rows.
            is_withheld_position = np.isin(first, previous.excluded_positions)
            is_edited = is_unrepeated & ~(was_withheld | was_trained)
            moved_count = np.count_nonzero(was_withheld & ~is_withheld_position)
            if moved_count < np.count_nonzero(is_edited & is_withheld_position):
                was_withheld |= is_edited & is_withheld_position
                was_trained |= is_edited & ~is_withheld_position
        was_recurring = _find_hashes(hashes[first], previous.recurring_hashes)
        was_recurring &= counts > copy_factor
        is_copied = (counts <= copy_limit) & ~was_recurring
        has_role = (was_withheld | was_trained) & (is_unrepeated | is_copied)
        is_record |= is_identified & was_withheld
    # A record's first copy decides for all, so that duplicates do not raise the withheld fraction.
    is_later_copy = is_record[inverse] & (first[inverse] != np.arange(sample_size))
    strata = 2 * (is_later_copy | has_role[inverse]) + labels[inverse]
    is_selected = _sample_strata(strata, fraction, int(hashes.sum()))
    is_selected = np.where(has_role[inverse], was_withheld[inverse], is_selected) & ~is_later_copy
    # An identified row that stays in training would reward memorization, so it is not validated.
    repeat_counts = np.where(is_identified[inverse], 0, is_selected)
    for records in (is_record & (labels == label) for label in np.unique(labels[is_record])):
        # With equal weights no record dominates the loss, and the label keeps its share.
        indexes = first[records & is_selected[first]]
        repeat_counts[indexes] = _round_cumulatively(counts[records].mean(), len(indexes))
    parts += [rows.repeat(repeat_counts[positions], axis=0) for positions, rows in read_sample()]
    record_hashes = hashes[is_selected & is_record[inverse]]
    is_excluded = np.bincount(inverse, repeat_counts, len(first)) > 0
    is_excluded &= np.bincount(inverse, is_selected, len(first)) == counts
    is_excluded |= is_record & is_selected[first]
    excluded, is_trained = hashes[first][is_excluded], is_unrepeated & ~is_excluded
    trained = rounded_hashes[is_trained]
    is_stored_half = is_unique_half & (is_trained | is_excluded)[:, None]
    roles = HalfRoles(half_hashes[is_stored_half], is_excluded[is_stored_half.nonzero()[0]])
    roles = roles.add_history(
        earlier_roles, ~_find_hashes(earlier_roles.hashes, half_hashes.ravel())
    )
    return _Selection(
        np.concatenate(parts),
        np.array(numeric_count),
        excluded,
        np.array(original_row_count),
        record_hashes,
        trained_hashes=_merge_hashes(trained, previous.trained_hashes if previous else _NO_HASHES),
        withheld_hashes=_merge_hashes(
            excluded, previous.withheld_hashes if previous else _NO_HASHES
        ),
        distinct_row_count=np.array(len(first)),
        recurring_hashes=hashes[first][~(is_unrepeated | has_role)],
        split_index=np.array(split_index),
        half_hashes=roles.hashes,
        is_half_withheld=roles.is_withheld,
        half_capacity=np.array(roles.capacity),
        labels_digest=labels_digest,
        excluded_positions=np.flatnonzero(is_excluded[inverse]),
    )


def _merge_hashes(hashes: NDArray[np.uint64], earlier: NDArray[np.uint64]) -> NDArray[np.uint64]:
    return np.append(hashes, earlier[~_find_hashes(earlier, hashes)])[:_MAX_STORED_HASH_COUNT]


def _find_hashes(hashes: NDArray[np.uint64], known: NDArray[np.uint64]) -> NDArray[np.bool_]:
    """Return `np.isin(hashes, known)`, which takes seconds for a million distinct values."""
    known, (values, inverse) = np.sort(known), np.unique(hashes, return_inverse=True)
    return np.asarray(known.searchsorted(values, "right") > known.searchsorted(values))[inverse]


def _sample_strata(strata: NDArray[np.integer], fraction: float, seed: int) -> NDArray[np.bool_]:
    """Select `fraction` of each stratum. `seed` sets the rounding, so small shards have no bias."""
    is_selected = _round_cumulatively(fraction, len(strata)) > 0
    offset = np.random.default_rng(seed).integers(len(strata) or 1)
    is_selected[np.argsort(strata, kind="stable")] = np.roll(is_selected, offset)
    return is_selected


def _round_cumulatively(value: float, count: int) -> NDArray[np.intp]:
    """Return `count` integers whose running mean approaches `value`."""
    return np.asarray(np.diff(np.floor(value * np.arange(count + 1))), np.intp)


def _find_identified_rows(
    input_hashes: NDArray[np.uint64], labels: NDArray[np.bool_], min_fraction: float
) -> NDArray[np.bool_]:
    """Return which of the sample's distinct rows no independent row would equal.

    Independent rows that are equal by chance also occur with other keys or the other label.
    """
    is_unique = _count_equal_values(input_hashes) == 1
    is_identifying = _MAX_RECORD_FRACTION * len(labels) >= 1 and all(
        is_unique[labels == label].mean() >= min_fraction for label in np.unique(labels)
    )
    return np.asarray(is_unique & is_identifying)


def _find_duplicated_rows(
    counts: NDArray[np.intp], labels: NDArray[np.bool_], sample_fraction: float
) -> NDArray[np.bool_]:
    """Return the distinct rows whose copy `counts` are not explained by independent draws."""
    factors = np.array([_infer_copy_factor(counts[labels == label]) for label in (False, True)])
    factors = factors[labels.astype(np.intp)]
    is_recurring, is_majority = counts > factors, labels == (labels.mean() > 0.5)
    recurring_fraction = np.average(is_recurring[is_majority], weights=counts[is_majority])
    if factors[is_majority].max() > _MAX_EXPORT_COUNT:
        return np.zeros(len(counts), np.bool_)
    if recurring_fraction < _MAX_RECURRING_FRACTION * sample_fraction:
        return np.ones(len(counts), np.bool_)
    return np.asarray(~is_recurring & (factors > 1))


def _infer_copy_factor(counts: NDArray[np.intp]) -> int:
    """Return the least copy count that is too frequent for independent draws, or 1.

    Draws from any distribution give a mixture of Poisson counts. If `n[k]` rows have `k` copies,
    it satisfies `k * n[k] ** 2 <= (k + 1) * n[k - 1] * n[k + 1]`, and so the weaker bound with all
    rows below and above `k`.
    """
    copy_counts, row_counts = np.unique(counts, return_counts=True)
    rows_below, rows_above = row_counts.cumsum() - row_counts, len(counts) - row_counts.cumsum()
    # The square root of a Poisson count has a standard deviation of 0.5. The margins are two.
    bounds = (np.sqrt(rows_below + 1) + 1) * (np.sqrt(rows_above + 1) + 1)
    is_excess = (np.sqrt(row_counts) - 1) ** 2 > np.sqrt(1 + 1 / copy_counts) * bounds
    return int(min(copy_counts[is_excess & (copy_counts > 1)], default=1))


def _count_equal_values(values: NDArray[np.integer]) -> NDArray[np.intp]:
    _, inverse, counts = np.unique(values, return_inverse=True, return_counts=True)
    return counts[inverse]


def _limit_copies(counts: NDArray[np.intp], sample_size: int) -> float:
    """Return the most copies of a record, given the `counts` of its label's distinct rows."""
    rank = max(_MIN_OVERSAMPLED_ROW_COUNT, int(_MIN_OVERSAMPLED_FRACTION * len(counts)))
    oversampled_count = int(np.sort(counts)[-rank]) if rank <= len(counts) else 1
    return min(
        _MAX_RECORD_COPY_RATIO * max(float(np.median(counts)), oversampled_count),
        max(_MAX_RECORD_FRACTION * sample_size, oversampled_count),
    )


def _load_selection(path: Path) -> _Selection | None:
    """Return None if the file is missing or fails its checksum, because it is recomputable."""
    content = read_file(path) if path.exists() else b""
    checksum, content = content[:_CHECKSUM_BYTES], content[_CHECKSUM_BYTES:]
    if checksum != xxhash.xxh3_64_digest(content):
        return None
    return _Selection(**safetensors.numpy.load(content))


def _hash_files(files: FileSet) -> NDArray[np.uint64]:
    return np.array(
        xxhash.xxh3_64_intdigest(" ".join(sorted(map(ascii, files))).encode()), np.uint64
    )


def _hash_each_file(files: FileSet) -> NDArray[np.uint64]:
    return np.array([xxhash.xxh3_64_intdigest(ascii(file).encode()) for file in files], np.uint64)


def _hash_rows(rows: Rows, multipliers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    hashes: NDArray[np.uint64] = rows.view(np.uint32) @ multipliers
    return hashes
