"""Strict conversion of columns to numbers, timestamps and labels.

A value is converted, recognized as null, or rejected. It is never replaced silently.
"""

import time
from bisect import bisect_left
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gradmesh.data.columns import Column
from gradmesh.data.physical_types import TICKS_PER_SECOND

# Patterns and tokens apply to the result of `normalize_text`.
NUMBER_PATTERN = r"^[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|inf|infinity)$"
BOOLEAN_PATTERN = r"^(true|false)$"
BOOLEAN_ALIASES = {"true": "1", "false": "0"}
# All but the first can be codes or placeholders, so they are booleans only without other values.
BOOLEAN_SPELLINGS = (
    BOOLEAN_ALIASES,
    {"t": "1", "f": "0"},
    {"yes": "1", "no": "0"},
    {"y": "1", "n": "0"},
)
ALL_BOOLEAN_ALIASES = {text: key for aliases in BOOLEAN_SPELLINGS for text, key in aliases.items()}
_ZONE_PATTERN = r"( ?(z|utc|[+-]\d\d(:?\d\d)?))"
_TIME_PATTERN = r"[t ]\d\d:\d\d(:\d\d([.,]\d{1,9})?)?"
TIMESTAMP_PATTERN = rf"^\d{{4}}-\d\d-\d\d({_TIME_PATTERN}{_ZONE_PATTERN}?)?$"
NULL_TOKENS = ("", "null", "nan", "n/a", "#n/a", "<na>", "\\n")
# These can be keys ("NA" is Namibia), so they are nulls only in numeric and timestamp columns.
_NUMERIC_NULL_TOKENS = (*NULL_TOKENS, "na", "nat", "none", "-", "?")

_MAX_MAGNITUDE = float(np.finfo(np.float32).max)
_PREFIX_LENGTH = 32
# This covers local times without a zone, and the skew of clocks.
MAX_FUTURE_SECONDS = 86_400


def is_number_type(data_type: pa.DataType) -> bool:
    """Return whether `data_type` converts to a float without parsing."""
    checks = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_boolean)
    return any(check(data_type) for check in checks)


def is_timestamp_type(data_type: pa.DataType) -> bool:
    """Return whether `data_type` is a timestamp or a date."""
    return bool(pa.types.is_timestamp(data_type) or pa.types.is_date(data_type))


def normalize_text(text: pa.Array, null_tokens: tuple[str, ...] = _NUMERIC_NULL_TOKENS) -> pa.Array:
    """Trim `text`, convert it to lower case, and replace `null_tokens` with nulls."""
    text = pc.utf8_lower(pc.utf8_trim_whitespace(text))
    return pc.if_else(pc.is_in(text, pa.array(null_tokens)), None, text)


def replace_aliases(text: pa.Array, aliases: dict[str, str]) -> pa.Array:
    """Replace each value of `text` that is a key of `aliases`."""
    alias_indices = pc.index_in(text, pa.array(list(aliases)))
    return pc.coalesce(pa.array(list(aliases.values())).take(alias_indices), text)


def find_boolean_aliases(text: pa.Array) -> dict[str, str] | None:
    """Return the member of `BOOLEAN_SPELLINGS` that covers all values of the normalized `text`."""
    for aliases in BOOLEAN_SPELLINGS:
        if pc.is_in(text, pa.array(list(aliases))).false_count == text.null_count:
            return aliases
    return None


def cast_plain_numbers(values: pa.Array) -> pa.Array | None:
    """Return `values` as floats, or None if any of them needs more than a cast."""
    return _cast_to_first_valid_type(values, [pa.float64()])


def cast_plain_timestamps(text: pa.Array) -> pa.Array | None:
    """Return `text` as timestamps, or None if any value needs more than a cast."""
    return _cast_to_first_valid_type(text, [pa.timestamp("us"), pa.timestamp("us", "UTC")])


def parse_numbers(column: Column) -> NDArray[np.float64]:
    """Return the values of `column`, with NaN for nulls and infinities."""
    numbers = _convert_to_floats(
        column,
        BOOLEAN_ALIASES,
        "the value is not a number; write numbers like -1234.5, without decimal commas, "
        "thousands separators or units, and leave missing values empty",
    )
    is_too_large = np.abs(numbers) > _MAX_MAGNITUDE
    if is_too_large.any():
        _reject_rows(
            column,
            is_too_large & np.isfinite(numbers),
            "the value exceeds the range of a 32-bit float; rescale the column",
        )
        return np.where(is_too_large, np.nan, numbers)
    return numbers


def parse_labels(column: Column, *, may_be_missing: bool = False) -> NDArray[np.float32]:
    """Return the values of `column` as 0 or 1, and NaN for a missing one."""
    problem = "the label is not 0, 1, true or false; convert the column, or correct data.label"
    labels = _convert_to_floats(column, ALL_BOOLEAN_ALIASES, problem)
    is_missing = np.isnan(labels)
    if not may_be_missing:
        remedy = "remove rows without a label, or let data.label_delay cover them"
        _reject_rows(column, is_missing, f"the label is missing; {remedy}")
    _reject_rows(column, (labels != 0) & (labels != 1) & ~is_missing, problem)
    return labels.astype(np.float32)


def parse_weights(column: Column, *, may_be_missing: bool = False) -> NDArray[np.float32]:
    weights = parse_numbers(column)
    problem = "data.weight_column is missing, infinite or negative; write a number of at least 0"
    _reject_rows(column, weights < 0 if may_be_missing else ~(weights >= 0), problem)
    return weights.astype(np.float32)


def compute_max_row_time() -> float:
    """A later time, as from a typing error, would move every other row out of the window."""
    return time.time() + MAX_FUTURE_SECONDS


def parse_row_times(column: Column) -> NDArray[np.float64]:
    """As `parse_timestamps`, for `data.time_column`."""
    times = parse_timestamps(column)
    problem = "data.time_column has no value; remove the row, or give it a time"
    _reject_rows(column, np.isnan(times), problem)
    problem = "the time is over a day in the future; correct it, or this machine's clock"
    _reject_rows(column, times > compute_max_row_time(), problem)
    return times


def parse_timestamps(column: Column) -> NDArray[np.float64]:
    """Return whole seconds since 1970 in UTC, with NaN for nulls. No time zone means UTC."""
    values = column.values
    if pa.types.is_string(values.type):
        values = cast_plain_timestamps(values) or _parse_timestamp_text(column)
    elif pa.types.is_date(values.type):
        values = values.cast(pa.timestamp("ms"))
    elif not pa.types.is_timestamp(values.type):
        raise column.build_error(f"the type is {values.type}; convert the column to timestamps")
    ticks = values.cast(pa.int64()).fill_null(0).to_numpy()
    is_null = values.is_null().to_numpy(zero_copy_only=False)
    return np.where(is_null, np.nan, ticks // TICKS_PER_SECOND[values.type.unit])


def _cast_to_first_valid_type(values: pa.Array, data_types: list[pa.DataType]) -> pa.Array | None:
    for data_type in data_types:
        with suppress(pa.ArrowInvalid):
            # A failing cast is slow because it formats an error for every value, so test a prefix.
            values[:_PREFIX_LENGTH].cast(data_type, safe=False)
            return values.cast(data_type, safe=False)
    return None


def _parse_timestamp_text(column: Column) -> pa.Array:
    text = normalize_text(column.values)
    problem = "the value is not an ISO 8601 timestamp; write it like 2024-01-31T13:45:00Z"
    _require_pattern(column, text, TIMESTAMP_PATTERN, problem)
    has_zone = pc.match_substring_regex(text, f"{_TIME_PATTERN}{_ZONE_PATTERN}$")
    text = pc.replace_substring_regex(text, r"[.,]\d+", "")
    text = pc.replace_substring(pc.ascii_upper(text), "UTC", "Z")
    text = pc.replace_substring_regex(text, " ([Z+-])", r"\1")
    utc_type = pa.timestamp("s", "UTC")

    def cast_rows(row_count: int) -> pa.Array | None:
        rows, is_zoned = text[:row_count], has_zone[:row_count]
        with suppress(pa.ArrowInvalid):
            return pc.coalesce(
                pc.if_else(is_zoned, rows, None).cast(utc_type),
                pc.if_else(is_zoned, None, rows).cast(pa.timestamp("s")).cast(utc_type),
            )
        return None

    if (times := cast_rows(len(text))) is None:
        index = bisect_left(range(1, len(text)), True, key=lambda count: cast_rows(count) is None)
        raise column.build_error("the date or time does not exist; correct it", index)
    return times


def _convert_to_floats(
    column: Column, aliases: dict[str, str], problem: str
) -> NDArray[np.float64]:
    values = column.values
    if not (pa.types.is_string(values.type) or is_number_type(values.type)):
        raise column.build_error(f"the type is {values.type}; convert the column to numbers")
    floats = cast_plain_numbers(values)
    if floats is None:
        text = normalize_text(values)
        text = replace_aliases(text, find_boolean_aliases(text) or aliases)
        _require_pattern(column, text, NUMBER_PATTERN, problem)
        floats = text.cast(pa.float64())
    return np.asarray(floats.to_numpy(zero_copy_only=False))


def _require_pattern(column: Column, text: pa.Array, pattern: str, problem: str) -> None:
    is_valid = pc.match_substring_regex(text, pattern).fill_null(True)
    _reject_rows(column, ~is_valid.to_numpy(zero_copy_only=False), problem)


def _reject_rows(column: Column, is_invalid: NDArray[np.bool_], problem: str) -> None:
    if is_invalid.any():
        raise column.build_error(problem, int(is_invalid.argmax()))
