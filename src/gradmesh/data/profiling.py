"""Inference of a column's kind from all of its values in one shard.

The kind is never guessed: a column that is partly numeric is rejected, because hashing it would
train without an error and without the column's information.
"""

from collections import Counter
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gradmesh.data import keys, values
from gradmesh.data.column_names import is_key_name
from gradmesh.data.columns import Column
from gradmesh.data.distribution import Distribution, merge_distributions, summarize_numbers
from gradmesh.data.frequencies import KeyCounter, KeyCounts
from gradmesh.data.key_spellings import SpellingChecker
from gradmesh.data.key_text import normalize_keys
from gradmesh.errors import InputError

# A boolean column is numeric, unless another shard shows that its values are keys.
ColumnKind = Literal["empty", "boolean", "numeric", "timestamp", "categorical"]

_MONTH = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
_CURRENCY = r"(usd|eur|gbp|chf|jpy|cny|inr|cad|aud|kr|r\$)"
_CURRENCY_CODE = (
    "(aed|ars|aud|brl|cad|chf|clp|cny|cop|czk|dkk|egp|eur|gbp|hkd|huf|idr|ils|inr|jpy|kes|krw|mxn"
    "|myr|ngn|nok|nzd|pkr|pln|ron|rub|sar|sek|sgd|thb|try|twd|uah|usd|vnd|zar)"
)
# No unit has one letter, or only hexadecimal digits, because `12G` and `12cc` are ordinary keys.
_UNIT = "([mk]g|lbs?|oz|[mck]m|ft|mi|ml|ms|secs?|mins?|hrs?|[kmgt]i?b|kwh?|[kmg]?hz|[km]ph)"
_FORMATTED_DATE_PATTERN = (
    r"^(\d{1,4}[-/.]\d\d?[-/.]\d{1,4}([t ,].*)?|\d\d?:\d\d(:\d\d[.\d]*)?( ?[ap]m)?"
    rf"|([a-z]+,? )?(\d\d?[a-z.]*[- ]{_MONTH}|{_MONTH}\.? \d\d?[a-z]*)[-, ]+\d\d.*"
    rf"|\d\d{_MONTH}\d\d(\d\d)?([: ]\d\d?:.*)?"
    rf"|\d{{1,4}}[-/. ]{_MONTH}[-/. ]\d{{1,4}}([t :,].*)?"
    r"|\d{4}-\d\d-\d\d[-_]\d\d[-.:]\d\d.*|\d{8}(t\d{4}(\d\d[.,\d]*)?(z|[-+][\d:]+)?|[t ]\d\d:.*))$"
)
_FORMATTED_NUMBER_PATTERN = (
    rf"^[-+\x{{2212}}('=\x22]*({_CURRENCY}\pZ|\p{{Sc}}\pZ?)?-?[.,]?\d[\d.,'\x{{2019}}\pZ]*"
    rf"(e[+-]?\d+)?({_CURRENCY}|\p{{Sc}}|%|{_UNIT}|\pZ\pL{{1,3}})?[-)\x22]?$"
)
_AMOUNT_PATTERN = r"^-?([\d.]*\d,\d\d?|[\d,]+,\d{3}\.\d+|\p{Sc} ?[\d.,]+|[\d.,]+ ?\p{Sc})$"
_CURRENCY_AMOUNT_PATTERN = (
    rf"^(({_CURRENCY}|{_CURRENCY_CODE} |[a-z]{{1,3}}\p{{Sc}} ?)-?[\d.,]*\d[.,]\d\d"
    r"|[\d.,]*\d[.,]\d\d[cd]r)$"
)
# As pandas and ISO 8601 write them.
_DURATION_PATTERN = r"^(-?\d+ days?,? \+?\d\d?:.*|p(\d+d)?t([\d.]+[hms])+)$"
_CURRENCY_AFFIX = (
    rf"({_CURRENCY_CODE}|bdt|bgn|bhd|btc|crc|dop|dzd|etb|ghs|gtq|iqd|isk|jod|kwd|kzt|lkr|mad|mwk"
    r"|mzn|npr|omr|pen|php|qar|rsd|rwf|tnd|tzs|ugx|uyu|xaf|xof|zmw|[ktu]shs?|kr|r[mps]"
    r"|[a-z]{1,3}\p{Sc})"
)
_UNIT_NAME = (
    rf"({_UNIT}|((milli|centi|kilo)?(second|met(er|re)|lit(er|re)|gram)|minute|hour|day|week"
    "|mon(th)?|year|yr|mile|byte|dollar|euro|pound|cent|percent)s?)"
)
# After a prefix, a leading zero indicates a key.
_UNPADDED_NUMBER = r"[-+]?(0|0?[.,]\d+|[1-9]\d*([.,'\pZ]\d+)*)"
# Categories such as `30 days` and `Mac 10.15` have these forms too, but few distinct numbers.
_QUANTITY_OR_KEY_PATTERN = (
    rf"^((-?0*{_UNPADDED_NUMBER}\pZ?({_UNIT_NAME}(/[a-z]+)?|{_CURRENCY_AFFIX}),? ?)+"
    rf"|(\d+[dhm] ?)+[\d.]+([hms]|{_UNIT})"
    rf"|-?{_CURRENCY_AFFIX}\.?\pZ?{_UNPADDED_NUMBER}(/[-=])?|[a-z]{{3}} -?[\d.,]*\d[.,]\d\d"
    r"|-?(r|s/) -?[\d.,]*\d[.,]\d\d"
    r"|-?\d[\d,]*\.\d+\pZ?[a-z°µ][a-z/²³]*)$"
)
_MAX_QUANTITY_KEY_COUNT = 64
_DOT_GROUPED_PATTERN = r"^(0|[1-9]\d{0,2}(\.\d{3}){0,2})$"
_ZERO_PADDED_PATTERN = r"^0\d+$"
# The first matching pattern gives a string's form: in CSV, and in a column declared as strings.
_FORM_PATTERNS = (
    (_ZERO_PADDED_PATTERN, "zero_padded", "string_key"),
    (r"^[+-]?\d+$", "number", "string_key"),
    (values.NUMBER_PATTERN, "number", "string_number"),
    (values.BOOLEAN_PATTERN, "boolean", "boolean"),
    (values.TIMESTAMP_PATTERN, "timestamp", "timestamp"),
    (r"^\d{1,3}(\.(0|[1-9]\d{0,2})){3}$", "text", "text"),  # IPv4 addresses
    (_CURRENCY_AMOUNT_PATTERN, "formatted_number", "formatted_number"),
    (_DURATION_PATTERN, "formatted_number", "formatted_number"),
    (_QUANTITY_OR_KEY_PATTERN, "formatted_number", "formatted_number"),
    # The next two patterns cannot match these values, and are slow to compile for each chunk.
    (r"^(\D*|[a-z][!-~]*)$", "text", "text"),
    (_FORMATTED_DATE_PATTERN, "formatted_date", "formatted_date"),
    (_FORMATTED_NUMBER_PATTERN, "formatted_number", "formatted_number"),
    ("", "text", "text"),
)
_AMBIGUITIES = {
    "formatted_number": "a number has a decimal comma, a thousands separator or a unit; "
    "write numbers like -1234.5",
    "formatted_date": "a date or time is not in ISO 8601 format; "
    "write it like 2024-01-31T13:45:00Z",
    "text": "text occurs among numbers or timestamps; leave missing values empty",
    "timestamp": "timestamps and numbers are mixed; use one type",
    "zero_padded": "an integer has leading zeros; add the column to data.numeric",
    "string_number": "numbers are stored as strings; add the column to data.numeric",
}
_ALTERNATIVE = ", or add the column to data.categorical or data.ignore"
# A chunk with more numbers or timestamps than this, and nothing else, is not categorical.
_MAX_NUMERIC_KEY_COUNT = 1000
_MIN_LONG_INTEGER = 100_000


class ColumnStatistics(msgspec.Struct, frozen=True, omit_defaults=True):
    """One column of one shard.

    Attributes:
        null_count: The number of nulls, for a numeric, timestamp or empty column.
        increment_count: The number of values that exceed the preceding value by exactly 1.
        key_sketch: See `keys.build_sketch`.
        chunk_key_count: The sum over the chunks of the number of distinct values in each.
        long_repeat_count: The number of values that repeat an earlier one of their chunk, in chunks
            that hold only integers of at least six digits.
        key_count: An estimate of the distinct values. Unlike `key_sketch`, it does not saturate.
        decrease_count: The number of values that are below the preceding value of their chunk.
        max_key_row_count: The rows of the most frequent key, other than the null.
    """

    kind: ColumnKind
    null_count: int = 0
    increment_count: int = 0
    distribution: Distribution = Distribution()
    key_sketch: tuple[int, ...] = ()
    chunk_key_count: int = 0
    key_counts: KeyCounts = msgspec.field(default_factory=KeyCounts)
    long_repeat_count: int = 0
    key_count: int = 0
    decrease_count: int = 0
    max_key_row_count: int = 0


class ColumnProfiler:
    """Accumulates the chunks of one column. `role` is its key in the job, if it is declared."""

    def __init__(
        self,
        role: str | None,
        spelling: str,
        *,
        allows_merged_keys: bool = False,
        hash_key: str | None = None,
    ) -> None:
        self._hash_key = hash_key
        self._has_key_name = is_key_name(spelling)
        self._smallest_hashes = np.empty(0, np.uint64)
        self._role = role
        self._form_counts: Counter[str] = Counter()
        self._ambiguity_errors: dict[str, InputError] = {}
        self._null_count = 0
        self._increment_count = 0
        self._decrease_count = 0
        self._distribution = Distribution()
        self._key_sketch: tuple[int, ...] = ()
        self._chunk_key_count = 0
        self._key_counter = KeyCounter()
        self._spelling_checker = None if allows_merged_keys else SpellingChecker()
        self._has_all_keys = True
        self._key_error: InputError | None = None
        self._long_repeat_count = 0
        # Whether every value so far can be an integer key with dots as thousands separators.
        self._is_dot_grouped = self._has_key_name and role is None
        self._has_dots = False
        self._quantities: set[str] = set()

    def add_chunk(self, column: Column) -> None:
        """Summarize `column` for each kind that it can still turn out to have."""
        if self._is_dot_grouped:
            self._check_dots(column.values)
        if self._role == "categorical":
            self._add_keys(column)
        elif self._role is None and _has_identifiers(column, self._has_key_name):
            self._form_counts["string_key"] += self._add_keys(column)
            if (numbers := values.cast_plain_numbers(column.values)) is not None:
                self._count_increments(numbers.filter(pc.is_finite(numbers)).to_numpy())
        elif self._role == "numeric" or _has_only_numbers(column):
            self._form_counts["number"] += self._add_numbers(column)
            self._has_all_keys = False
        elif _has_only_timestamps(column):
            self._form_counts["timestamp"] += self._add_timestamps(column)
            self._has_all_keys = False
        elif pa.types.is_string(column.values.type):
            self._add_strings(column)
        else:
            raise column.build_error(
                f"type {column.values.type} is not supported; convert the column to numbers, "
                "strings or timestamps, or add it to data.ignore"
            )

    def build_statistics(self, location: str, max_bucket_count: int) -> ColumnStatistics:
        """Return the summary of all chunks. `location` names the shard and column in errors."""
        if self._is_dot_grouped and self._has_dots:
            raise InputError(
                f"{location}: the name is that of a key, and each dot in the values can be a "
                "thousands separator or a decimal point; write integers without separators, or "
                "add the column to data.categorical, data.numeric or data.ignore"
            )
        kind = self._infer_kind(location)
        statistics = ColumnStatistics(
            kind, increment_count=self._increment_count, decrease_count=self._decrease_count
        )
        if kind != "categorical":
            statistics = msgspec.structs.replace(
                statistics,
                null_count=self._null_count,
                distribution=self._distribution,
                long_repeat_count=self._long_repeat_count,
            )
        if kind in ("numeric", "timestamp"):
            return statistics
        if self._key_error:
            raise self._key_error
        return msgspec.structs.replace(
            statistics,
            key_sketch=self._key_sketch,
            key_count=keys.estimate_key_count(tuple(self._smallest_hashes.tolist()), 64),
            chunk_key_count=self._chunk_key_count,
            key_counts=self._key_counter.build_counts(max_bucket_count),
            max_key_row_count=self._key_counter.find_max_row_count(),
        )

    def _check_dots(self, array: pa.Array) -> None:
        self._is_dot_grouped = pa.types.is_string(array.type)
        if self._is_dot_grouped:
            text = values.normalize_text(array.unique())
            self._is_dot_grouped = not pc.match_substring_regex(
                text, _DOT_GROUPED_PATTERN
            ).false_count
            self._has_dots |= pc.match_substring(text, ".").true_count > 0

    def _infer_kind(self, location: str) -> ColumnKind:
        counts = +self._form_counts
        if self._role == "categorical":
            return "categorical"
        if not counts:
            return "empty"
        if counts.keys() == {"boolean"}:
            return "boolean"
        if counts.keys() <= {"number", "boolean"}:
            return "numeric"
        if counts.keys() == {"timestamp"}:
            return "timestamp"
        del counts["boolean"]
        if 2 * (counts["text"] + counts["string_key"]) > counts.total() and self._has_all_keys:
            return "categorical"
        for form in _AMBIGUITIES:
            if form in self._ambiguity_errors:
                raise self._ambiguity_errors[form]
        raise InputError(f"{location}: the type differs between files; use one type{_ALTERNATIVE}")

    def _add_strings(self, column: Column) -> None:
        """Count distinct values by form, so that a frequent placeholder cannot decide the kind."""
        remaining = values.normalize_text(column.values.unique()).drop_null()
        is_long_run = len(remaining) > _MAX_NUMERIC_KEY_COUNT
        forms = set()
        is_boolean = len(remaining.unique()) <= 2 and values.find_boolean_aliases(remaining)
        patterns = (("", "boolean", "boolean"),) if is_boolean else _FORM_PATTERNS
        for pattern, untyped_form, typed_form in patterns:
            if len(remaining) == 0:
                break
            is_match = pc.match_substring_regex(remaining, pattern)
            if is_match.true_count == 0:
                continue
            if pattern == _QUANTITY_OR_KEY_PATTERN and not self._has_many_quantities(
                remaining.filter(is_match)
            ):
                continue
            form = typed_form if column.is_typed else untyped_form
            forms.add(form)
            self._form_counts[form] += is_match.true_count
            if form in _AMBIGUITIES and form not in self._ambiguity_errors:
                text = values.normalize_text(column.values)
                row_index = pc.index(text, remaining.filter(is_match)[0]).as_py()
                problem = _AMBIGUITIES[form] + _ALTERNATIVE
                self._ambiguity_errors[form] = column.build_error(problem, row_index)
            remaining = remaining.filter(pc.invert(is_match))
        if forms <= {"number", "boolean"}:
            self._add_numbers(column)
        elif forms == {"timestamp"}:
            self._add_timestamps(column)
        if forms in ({"number"}, {"timestamp"}) and is_long_run:
            self._has_all_keys = False
        else:
            self._add_keys(column)

    def _has_many_quantities(self, text: pa.Array) -> bool:
        """Add the numbers in `text` to those of `_QUANTITY_OR_KEY_PATTERN` in earlier chunks."""
        if len(self._quantities) <= _MAX_QUANTITY_KEY_COUNT:
            self._quantities.update(pc.replace_substring_regex(text, r"[^-\d.,]", "").to_pylist())
        return len(self._quantities) > _MAX_QUANTITY_KEY_COUNT

    def _add_numbers(self, column: Column) -> int:
        numbers = values.parse_numbers(column)
        part = summarize_numbers(numbers)
        self._distribution = merge_distributions([self._distribution, part], [1.0, 1.0])
        self._count_increments(numbers)
        if not (np.abs(numbers) < _MIN_LONG_INTEGER).any() and not _has_fractions(numbers):
            integers = pa.array(numbers[~np.isnan(numbers)])
            self._long_repeat_count += len(integers) - len(integers.unique())
        return self._count_values(numbers)

    def _count_increments(self, numbers: NDArray[np.float64]) -> None:
        differences = np.diff(numbers)
        self._increment_count += int(np.count_nonzero(differences == 1))
        self._decrease_count += int(np.count_nonzero(differences < 0))

    def _add_timestamps(self, column: Column) -> int:
        return self._count_values(values.parse_timestamps(column))

    def _count_values(self, numbers: NDArray[np.float64]) -> int:
        null_count = int(np.isnan(numbers).sum())
        self._null_count += null_count
        return len(numbers) - null_count

    def _add_keys(self, column: Column) -> int:
        """Return the number of distinct values. An error counts only if the column holds keys."""
        try:
            text, key_indices = normalize_keys(column)
        except InputError as error:
            self._key_error = self._key_error or error
            return len(column.values)
        hashes = keys.hash_keys(text, self._hash_key)
        if self._spelling_checker and not self._key_error:
            self._key_error = self._spelling_checker.add_keys(column, hashes, key_indices)
        self._key_counter.add_keys(hashes, np.bincount(key_indices, minlength=len(hashes)))
        self._smallest_hashes = np.union1d(self._smallest_hashes, hashes)[: keys.SKETCH_SIZE]
        digests = keys.compute_digests(hashes)
        self._chunk_key_count += len(digests)
        self._key_sketch = keys.build_sketch([*self._key_sketch, *digests.tolist()])
        return len(digests)


def _has_identifiers(column: Column, has_key_name: bool) -> bool:
    """Return whether `column` is binary, or is named as a key and holds integers or text."""
    data_type = column.values.type
    if not has_key_name or pa.types.is_binary(data_type):
        return bool(pa.types.is_binary(data_type))
    if pa.types.is_string(data_type):
        text = values.normalize_text(column.values.unique())
        pattern = f"{_AMOUNT_PATTERN}|{_CURRENCY_AMOUNT_PATTERN}"
        if 2 * pc.match_substring_regex(text, pattern).true_count > len(text):
            return False
        numbers = values.cast_plain_numbers(text)
    elif values.is_number_type(data_type):
        numbers = values.cast_plain_numbers(column.values)
    else:
        return False
    return numbers is None or (
        pc.is_finite(numbers).true_count > 0
        and not _has_fractions(numbers.to_numpy(zero_copy_only=False))
    )


def _has_fractions(numbers: NDArray[np.float64]) -> bool:
    return bool((np.floor(numbers) < numbers).any())


def _has_only_numbers(column: Column) -> bool:
    """Return whether `column` is numeric by its type, or by a test that is fast for CSV."""
    if column.is_typed:
        return values.is_number_type(column.values.type)
    floats = values.cast_plain_numbers(column.values)
    return (
        floats is not None
        and pc.is_finite(floats).true_count > _MAX_NUMERIC_KEY_COUNT
        and pc.match_substring_regex(column.values, _ZERO_PADDED_PATTERN).true_count == 0
    )


def _has_only_timestamps(column: Column) -> bool:
    if not pa.types.is_string(column.values.type):
        return values.is_timestamp_type(column.values.type)
    value_count = len(column.values) - column.values.null_count
    return (
        value_count > _MAX_NUMERIC_KEY_COUNT
        and values.cast_plain_timestamps(column.values) is not None
    )
