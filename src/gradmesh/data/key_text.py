"""The canonical text of a key, which is the same in every file format and column type.

Stored models depend on it, so any change needs a new `FeatureEncoding.format_version`.
"""

import re
from collections.abc import Callable
from datetime import UTC, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gradmesh.data import values
from gradmesh.data.columns import Column
from gradmesh.data.encoding import ENCODING_VERSION, EncodingVersion
from gradmesh.data.physical_types import format_bytes

ROUNDED_KEY_PROBLEM = (
    "a spreadsheet or a floating-point type has rounded the key, so different keys may be equal; "
    "export the column from its source as text or integers, or add it to data.ignore"
)
# Without a decimal point or an exponent sign, such text is a hexadecimal key.
_SCIENTIFIC_PATTERN = r"^[+-]?\d(\.\d+e[+-]?|e[+-])\d{1,3}$"
_HEXADECIMAL_PATTERN = r"^((\\\\?|0)x[0-9a-f]+|\{?[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}\}?)$"
_DECIMAL_PATTERN = r"^([+-]?(\d+\.\d*|\.\d+|0\d+)|\+\d+|-0)$"
# Thousands separators, also with Indian grouping. NFKD has made every kind of space an ASCII one.
_GROUPED_PATTERN = r"^[+-]?[1-9]\d{0,2}((,\d\d)*(,\d{3})+|( \d{3})+|(['\x{2019}]\d{3})+)(\.0+)?$"
_TIME_PATTERN = r"^\d\d:\d\d:\d\d\.\d+$"
# Spreadsheets abbreviate numbers from this magnitude on to this many significant digits.
_MIN_ABBREVIATED_NUMBER, _ABBREVIATED_DIGIT_COUNT = 10**11, 6
# Spreadsheets replace further digits with zeros. This many keys do not all end in 0 by chance.
_SPREADSHEET_DIGIT_COUNT, _MIN_TRUNCATED_KEY_COUNT = 15, 12


def normalize_keys(
    column: Column, version: EncodingVersion = ENCODING_VERSION
) -> tuple[pa.Array, NDArray[np.int32]]:
    """Return the canonical text of each distinct value, and each row's index. A null gives ""."""
    try:
        encoded = column.values.dictionary_encode(null_encoding="encode")
        text = _format_keys(encoded.dictionary, version)
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        raise column.build_error(
            f"values of type {column.values.type} cannot be keys; "
            "convert the column to strings or add it to data.ignore"
        ) from None
    key_indices = encoded.indices.to_numpy()
    if pa.types.is_integer(column.values.type):
        if version > 2:
            _reject_truncated_keys(column, text)
        return text.fill_null(""), key_indices
    if pc.string_is_ascii(text).false_count:
        text = pc.utf8_normalize(text, "NFKD")
        if version > 2:
            text = pa.array([key and key.casefold() for key in text.to_pylist()], pa.string())
    text = values.normalize_text(text, values.NULL_TOKENS)
    text = values.replace_aliases(text, values.BOOLEAN_ALIASES).fill_null("")
    if version == 1:
        return pc.replace_substring_regex(text, r"^(-?)0*(\d+)(\.0*)?$", r"\1\2"), key_indices
    text = _rewrite_matches(text, b"x-", _HEXADECIMAL_PATTERN, _extract_hexadecimal_digits)
    is_rounded = _find_rounded_keys(encoded.dictionary, text)
    if is_rounded.any():
        raise column.build_error(ROUNDED_KEY_PROBLEM, int(is_rounded[key_indices].argmax()))
    text = _rewrite_matches(text, b".+-", _SCIENTIFIC_PATTERN, _expand_exponents)
    if version > 3:
        text = _rewrite_matches(text, b", '\xe2", _GROUPED_PATTERN, _remove_separators)
    text = _rewrite_matches(text, b".+0", _DECIMAL_PATTERN, _trim_decimals)
    if version > 2:
        _reject_truncated_keys(column, text)
    text = _rewrite_matches(text, b":", _TIME_PATTERN, _trim_fractions)
    # Stored encodings and validation roles have a time with a decimal comma as it is written.
    pattern = values.TIMESTAMP_PATTERN.replace("[.,]", "[.]")
    return _rewrite_matches(text, b"-", pattern, _convert_to_utc), key_indices


def _reject_truncated_keys(column: Column, text: pa.Array) -> None:
    is_long = pc.greater(pc.binary_length(text), _SPREADSHEET_DIGIT_COUNT)
    integers = text.filter(pc.and_(is_long, pc.ascii_is_decimal(text)))
    if len(integers) >= _MIN_TRUNCATED_KEY_COUNT:
        digit_counts = pc.binary_length(pc.ascii_rtrim(integers, "0"))
        if pc.max(digit_counts).as_py() <= _SPREADSHEET_DIGIT_COUNT:
            raise column.build_error(ROUNDED_KEY_PROBLEM)


def _rewrite_matches(
    text: pa.Array, characters: bytes, pattern: str, rewrite_text: Callable[[pa.Array], pa.Array]
) -> pa.Array:
    """Rewrite the values that match `pattern`. Every match has one of `characters`."""
    if not _has_any_character(text, characters):
        return text
    is_match = pc.match_substring_regex(text, pattern)
    if not is_match.true_count:
        return text
    return pc.replace_with_mask(text, is_match, rewrite_text(text.filter(is_match)))


def _has_any_character(text: pa.Array, characters: bytes) -> bool:
    """A search of the whole buffer is much faster than a regular expression on each value."""
    content = bytes(text.buffers()[2] or b"")
    return any(character in content for character in characters)


def _format_keys(keys: pa.Array, version: EncodingVersion) -> pa.Array:
    if version > 1 and pa.types.is_binary(keys.type):
        return pa.array([format_bytes(key or b"") for key in keys.to_pylist()], pa.string())
    text = keys.cast(pa.string())
    if not pa.types.is_floating(keys.type):
        return text
    # Arrow formats large floats with an exponent, which no integer key has.
    keys = keys.cast(pa.float64())
    is_integer = pc.and_(pc.equal(pc.floor(keys), keys), pc.less(pc.abs(keys), 2.0**63))
    integers = pc.if_else(is_integer, keys, None).cast(pa.int64())
    return pc.coalesce(integers.cast(pa.string()), text)


def _find_rounded_keys(keys: pa.Array, text: pa.Array) -> NDArray[np.bool_]:
    """Return which of `keys` stand for several integers. `text` is their normalized form."""
    if pa.types.is_floating(keys.type):
        numbers = keys.to_numpy(zero_copy_only=False)
        limit = 2 ** (np.finfo(numbers.dtype).nmant + 1)
        return np.asarray(np.isfinite(numbers) & (np.abs(numbers) >= limit))
    is_rounded = np.zeros(len(keys), np.bool_)
    if pa.types.is_string(keys.type) and _has_any_character(text, b".+-"):
        indices = pc.indices_nonzero(pc.match_substring_regex(text, _SCIENTIFIC_PATTERN))
        spellings = pc.utf8_normalize(keys.take(indices), "NFKD").to_pylist()
        is_rounded[indices.to_numpy()] = list(map(_is_rounded, spellings))
    return is_rounded


def _is_rounded(scientific_text: str) -> bool:
    """Spreadsheets write "E+" and omit any digits. Python, R and Java omit only trailing zeros."""
    number = abs(Decimal(scientific_text))
    digit_count = len(number.as_tuple().digits)
    return (
        number >= 2**53
        or ("E+" in scientific_text and digit_count <= number.adjusted())
        or (number >= _MIN_ABBREVIATED_NUMBER and digit_count <= _ABBREVIATED_DIGIT_COUNT)
    )


def _expand_exponents(text: pa.Array) -> pa.Array:
    return pa.array([format(Decimal(number), "f") for number in text.to_pylist()])


def _extract_hexadecimal_digits(text: pa.Array) -> pa.Array:
    if _has_any_character(text, b"x{}"):
        text = pc.ascii_trim(pc.replace_substring(text, "0x", ""), "\\x{}")
    return pc.replace_substring(text, "-", "")


def _remove_separators(text: pa.Array) -> pa.Array:
    return pc.replace_substring_regex(text, r"[^-\d.]", "")


def _trim_fractions(text: pa.Array) -> pa.Array:
    trimmed = pc.ascii_rtrim(pc.ascii_rtrim(text, "0"), ".")
    return pc.if_else(pc.match_substring(text, "."), trimmed, text)


def _trim_decimals(text: pa.Array) -> pa.Array:
    """Data frames and spreadsheets turn the key 0123 into 123 or 123.0."""
    digits = _trim_fractions(pc.ascii_ltrim(text, "+-0"))
    signs = pc.if_else(pc.starts_with(text, "-"), "-", "")
    return pc.if_else(pc.equal(digits, ""), "0", pc.binary_join_element_wise(signs, digits, ""))


def _convert_to_utc(text: pa.Array) -> pa.Array:
    def convert_timestamp(timestamp: str) -> str:
        iso_text = re.sub(" (?=[Z+-])", "", timestamp.upper().replace("UTC", "Z"))
        try:
            time = datetime.fromisoformat(iso_text)
            return time.replace(tzinfo=time.tzinfo or UTC).astimezone(UTC).isoformat()
        except (ValueError, OverflowError):
            # A key such as 1234-56-78 only resembles a date.
            return timestamp

    timestamps = map(convert_timestamp, text.to_pylist())
    return pa.array([timestamp.removesuffix("T00:00:00+00:00") for timestamp in timestamps])
