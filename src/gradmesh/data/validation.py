"""The rows that a worker sets aside for validation. journal/early-stopping.md has the reasons.

They are selected once, from the first shuffled rows of the shard, and stored. Training recognizes
them by content, so they stay excluded when files are added, rewritten or reordered.
"""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, Protocol

import numpy as np
import safetensors.numpy
import xxhash
from numpy.typing import NDArray

from gradmesh.data.batch import Batch, BatchSource
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.row_cache import Rows, pack_rows, unpack_rows
from gradmesh.data.row_index import RowIndex
from gradmesh.kernels.hashing import generate_integers
from gradmesh.storage.files import write_atomically

_FILE_NAME = "validation-rows.bin"
_CHECKSUM_BYTES = 8
DEFAULT_SAMPLE_ROW_COUNT = 1 << 16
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


class CountedSource(BatchSource, Protocol):
    @property
    def known_row_count(self) -> int:
        """The rows in the epoch of the latest batch."""
        ...


class _Selection(NamedTuple):
    """`excluded_hashes` is sorted. It omits each row that has an identical row in training.

    `record_hashes` are those of them whose copies are all duplicates. `shard_row_count` is the
    count at the selection. Files of earlier releases have neither.
    """

    rows: Rows
    numeric_count: NDArray[np.int64]
    excluded_hashes: NDArray[np.uint64]
    shard_row_count: NDArray[np.int64] | None = None
    record_hashes: NDArray[np.uint64] = np.empty(0, np.uint64)


def split_shard(
    shard: CountedSource,
    fraction: float,
    state_directory: Path | None,
    encoding: FeatureEncoding | None = None,
    sample_row_count: int = DEFAULT_SAMPLE_ROW_COUNT,
) -> tuple[BatchSource, Batch]:
    """Return the training rows and the validation rows, which can be none."""
    path = state_directory / _FILE_NAME if state_directory else None
    selection = _load_selection(path) if path else None
    is_new = selection is None
    if selection is None:
        selection = _select_rows(shard, fraction, sample_row_count)
        if path and len(selection.rows):
            content = safetensors.numpy.save(selection._asdict())
            write_atomically(path, xxhash.xxh3_64_digest(content) + content, 0o600)
    validation_rows = unpack_rows(selection.rows, int(selection.numeric_count))
    if len(selection.excluded_hashes) == 0:
        return shard, validation_rows
    return _TrainingRows(shard, selection, encoding, is_new), validation_rows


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
        hashes = _hash_rows(selection.rows, generate_integers(0, selection.rows.shape[1]))
        # Each row is indexed once, because the matches among its copies would be quadratic.
        _, first, counts = np.unique(hashes, return_index=True, return_counts=True)
        is_excluded = np.isin(hashes[first], selection.excluded_hashes)
        excluded, counts = first[is_excluded], counts[is_excluded]
        rows = unpack_rows(selection.rows, int(selection.numeric_count), excluded)
        self._index = RowIndex(rows, encoding)
        indexes, matches = self._index.find_matches(rows)
        self._copy_counts = np.bincount(matches, counts[indexes], len(excluded))
        self._is_withheld = np.ones(len(excluded), np.bool_)
        self._is_record = np.isin(hashes[excluded], selection.record_hashes)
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
        # Redundant files multiply the shard's row count together with the copies of each row.
        growth = max(row_count / max(self._original_row_count, 1), 1)
        copy_factor = 1 if self._has_original_files else math.ceil(_COMPACTION_COPY_FACTOR * growth)
        for position, row in zip(positions.tolist(), rows.tolist(), strict=True):
            epoch, epoch_positions = self._occurrences.get(row, (-1, set()))
            if epoch != position // row_count:
                self._occurrences[row] = position // row_count, (epoch_positions := set())
            if len(epoch_positions - {position}) < copy_factor * self._copy_counts[row]:
                epoch_positions.add(position)
            else:
                self._is_withheld[row] = False


def _select_rows(shard: CountedSource, fraction: float, sample_row_count: int) -> _Selection:
    """Select by position: a selection by content would withhold all copies of a frequent row."""
    batch_size, numeric_count = (first_batch := shard.read_batch(0)).numeric.shape
    sample_size = min(shard.known_row_count, sample_row_count)

    def read_sample() -> Iterator[tuple[slice, Rows]]:
        for step_index, start in enumerate(range(0, sample_size, max(batch_size, 1))):
            rows = pack_rows(shard.read_batch(step_index))[: sample_size - start]
            yield slice(start, start + batch_size), rows

    parts, hashes = [pack_rows(first_batch)[:0]], np.empty(sample_size, np.uint64)
    numeric_hashes, labels = np.empty(sample_size, np.uint64), np.empty(sample_size, np.bool_)
    keys = np.empty((sample_size, first_batch.categorical.shape[1]), np.int32)
    multipliers = generate_integers(0, parts[0].shape[1])
    for positions, rows in read_sample():
        hashes[positions] = _hash_rows(rows, multipliers)
        numeric_hashes[positions] = _hash_rows(rows[:, :numeric_count], multipliers[:numeric_count])
        keys[positions], labels[positions] = rows[:, numeric_count:-1], rows[:, -1]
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
    # A record's first copy decides for all, so that duplicates do not raise the withheld fraction.
    is_later_copy = is_record[inverse] & (first[inverse] != np.arange(sample_size))
    strata = 2 * is_later_copy + labels[inverse]
    is_selected = _sample_strata(strata, fraction, int(hashes.sum())) & ~is_later_copy
    # An identified row that stays in training would reward memorization, so it is not validated.
    repeat_counts = np.where(is_identified[inverse], 0, is_selected)
    for records in (is_record & (labels == label) for label in np.unique(labels[is_record])):
        # With equal weights no record dominates the loss, and the label keeps its share.
        indexes = first[records & is_selected[first]]
        repeat_counts[indexes] = _round_cumulatively(counts[records].mean(), len(indexes))
    parts += [rows.repeat(repeat_counts[positions], axis=0) for positions, rows in read_sample()]
    record_hashes = hashes[is_selected & is_record[inverse]]
    return _Selection(
        np.concatenate(parts),
        np.array(numeric_count),
        np.union1d(np.setdiff1d(hashes[repeat_counts > 0], hashes[~is_selected]), record_hashes),
        np.array(shard.known_row_count),
        record_hashes,
    )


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
    content = path.read_bytes() if path.exists() else b""
    checksum, content = content[:_CHECKSUM_BYTES], content[_CHECKSUM_BYTES:]
    if checksum != xxhash.xxh3_64_digest(content):
        return None
    return _Selection(**safetensors.numpy.load(content))


def _hash_rows(rows: Rows, multipliers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    hashes: NDArray[np.uint64] = rows.view(np.uint32) @ multipliers
    return hashes
