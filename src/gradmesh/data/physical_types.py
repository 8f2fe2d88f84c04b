"""Reduction of Arrow's many representations of a value to the few that the encoders handle."""

import re
from contextlib import suppress

import pyarrow as pa
import pyarrow.compute as pc

TICKS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_CONTROL_CHARACTER = re.compile(r"[\x00-\x08\x0e-\x1f]")


def simplify_type(values: pa.Array) -> pa.Array:
    """Decode dictionaries and extension types. Text becomes `string`, and durations seconds."""
    data_type = values.type
    if values.null_count == len(values):
        # Writers choose an arbitrary type for a column without values.
        return pa.nulls(len(values), pa.string())
    if pa.types.is_dictionary(data_type):
        return simplify_type(values.dictionary_decode())
    if isinstance(data_type, pa.UuidType | pa.Bool8Type | pa.JsonType):
        return simplify_type(_unwrap_extension(values))
    if data_type in (pa.large_string(), pa.string_view()):
        values = values.cast(pa.string())
    elif _is_binary_type(data_type):
        values = _decode_text(values.cast(pa.binary()))
    elif isinstance(data_type, pa.Decimal32Type | pa.Decimal64Type):
        values = values.cast(pa.decimal128(data_type.precision, data_type.scale))
    elif pa.types.is_duration(data_type):
        ticks = values.cast(pa.int64()).cast(pa.float64(), safe=False)
        values = pc.divide(ticks, TICKS_PER_SECOND[data_type.unit])
    return values


def format_bytes(value: bytes) -> str:
    """Return `value` as text if it is UTF-8 without control characters, or else as hexadecimal."""
    try:
        text = value.decode()
    except UnicodeDecodeError:
        return value.hex()
    return value.hex() if _CONTROL_CHARACTER.search(text) else text


def _is_binary_type(data_type: pa.DataType) -> bool:
    variable_types = (pa.binary(), pa.large_binary(), pa.binary_view())
    return data_type in variable_types or bool(pa.types.is_fixed_size_binary(data_type))


def _decode_text(values: pa.Array) -> pa.Array:
    """Impala and older Hive and Spark releases write strings without the UTF8 annotation."""
    with suppress(pa.ArrowInvalid):
        text = values.cast(pa.string())
        if not pc.match_substring_regex(text, _CONTROL_CHARACTER.pattern).true_count:
            return text
    return values


def _unwrap_extension(values: pa.Array) -> pa.Array:
    if values.type == pa.uuid():
        return pa.array([value and value.hex() for value in values.storage.to_pylist()])
    return values.storage.cast(pa.bool_()) if values.type == pa.bool8() else values.storage
