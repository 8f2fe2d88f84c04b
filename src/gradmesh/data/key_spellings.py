"""Detects different keys of one shard that have the same canonical text, such as 1.1 and 1.10."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gradmesh.data.columns import Column
from gradmesh.data.keys import SKETCH_SIZE
from gradmesh.errors import InputError

# The number of keys, those with the smallest hashes, that are compared between chunks.
_SAMPLE_KEY_COUNT = 1 << 14
# In a hashed column, a quarter of the keys share a bucket anyway, so a few more do no harm.
_MAX_HASHED_MERGE_FRACTION = 0.1
# A sign and a fraction of zeros distinguish no keys: data frames write 7 as 7.0.
_NUMBER_PATTERN = (
    r"^\s*[+-]?(?P<digits>\d+\.\d*[1-9]0*|\d+(?:[,'\x{2019}\pZ]\d{2,3})*)(?:\.0*)?\s*$"
)
_FRACTION_PATTERN = r"^\s*[+-]?\d+\.(?P<fraction>\d+)\s*$"


class SpellingChecker:
    """Accumulates the chunks of one column.

    Different files may spell a number differently, unless one shows that its final zeros count.
    """

    def __init__(self) -> None:
        self._file = Path()
        self._max_key_count = 0
        self._hashes = np.empty(0, np.uint64)
        self._lengths = np.empty(0, np.int32)
        # The digits after the dot: of each key in all files, and of any key in the current one.
        self._fraction_lengths: dict[int, int] = {}
        self._file_fraction_lengths: set[int] = set()
        self._has_final_zero = self._are_zeros_significant = False
        self._fraction_error: InputError | None = None

    def add_keys(
        self, column: Column, hashes: NDArray[np.uint64], key_indices: NDArray[np.int32]
    ) -> InputError | None:
        """Return an error if the file has one number with different zeros or separators.

        Args:
            hashes: Those of the canonical texts. `key_indices` has each row's index in them.
        """
        if not pa.types.is_string(column.values.type):
            return None
        if column.file != self._file:
            self._file, self._hashes, self._lengths = column.file, hashes[:0], self._lengths[:0]
            self._file_fraction_lengths, self._has_final_zero = set(), False
        rows = np.unique(key_indices, return_index=True)[1]
        if max(self._max_key_count, len(rows)) < SKETCH_SIZE:
            self._compare_fractions(column, rows, hashes[key_indices[rows]])
        matches = pc.extract_regex(column.values.take(rows), _NUMBER_PATTERN)
        lengths = pc.binary_length(pc.struct_field(matches, "digits")).fill_null(0).to_numpy()
        rows, lengths = rows[lengths > 0], lengths[lengths > 0]
        all_hashes = np.append(self._hashes, hashes[key_indices[rows]])
        unique_hashes, first, inverse = np.unique(all_hashes, True, True)
        first_lengths = np.append(self._lengths, lengths)[first]
        is_different = first_lengths[inverse[len(self._hashes) :]] != lengths
        self._hashes = unique_hashes[:_SAMPLE_KEY_COUNT]
        self._lengths = first_lengths[:_SAMPLE_KEY_COUNT]
        self._max_key_count = key_count = max(self._max_key_count, len(np.unique(hashes)))
        if is_different.sum() <= _MAX_HASHED_MERGE_FRACTION * key_count * (
            key_count >= SKETCH_SIZE
        ):
            return self._fraction_error if self._are_zeros_significant else None
        return _build_error(column, int(rows[is_different.argmax()]))

    def _compare_fractions(
        self, column: Column, rows: NDArray[np.intp], hashes: NDArray[np.uint64]
    ) -> None:
        """A decimal type writes 1.90 beside 1.10, and a float 1.1 beside 1.9. Text can mix."""
        matches = pc.extract_regex(column.values.take(rows), _FRACTION_PATTERN)
        fractions = pc.struct_field(matches, "fraction").to_pylist()
        for row, key_hash, fraction in zip(rows.tolist(), hashes.tolist(), fractions, strict=True):
            if not fraction:
                continue
            self._file_fraction_lengths.add(length := len(fraction))
            if fraction.strip("0") and len(self._fraction_lengths) < _SAMPLE_KEY_COUNT:
                self._has_final_zero |= fraction.endswith("0")
                if self._fraction_lengths.setdefault(key_hash, length) != length:
                    self._fraction_error = self._fraction_error or _build_error(column, row)
        self._are_zeros_significant |= self._has_final_zero and len(self._file_fraction_lengths) > 1


def _build_error(column: Column, row_index: int) -> InputError:
    return column.build_error(
        "the key differs from an earlier one only in leading or trailing zeros or in thousands "
        "separators, as 0123 from 123, 1.10 from 1.1 or 5,411 from 5411, so both would be one "
        "key; if they are different keys, prefix all values with a letter, and otherwise write "
        "each key in one way",
        row_index,
    )
