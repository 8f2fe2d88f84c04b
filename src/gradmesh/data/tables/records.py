"""The encodings of the fields of a `TableEntry`, which are hashable and independent of format."""

import zlib
from collections.abc import Iterable
from functools import lru_cache
from urllib.parse import urlsplit

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import Struct
from numpy.typing import NDArray

from gradmesh.errors import InputError


class TableColumn(Struct, frozen=True, array_like=True):
    """A file has the column under `field_id` if it stores field IDs, else under a stored name."""

    name: str
    stored_names: tuple[str, ...]
    field_id: int | None = None


def encode_schema(columns: Iterable[TableColumn]) -> bytes:
    return msgspec.msgpack.encode(list(columns))


@lru_cache(maxsize=16)
def decode_schema(schema: bytes) -> list[TableColumn]:
    return msgspec.msgpack.decode(schema, type=list[TableColumn])


def map_columns(schema: bytes, file_schema: pa.Schema) -> dict[str, str | None]:
    """Map each column of the table to its name in a file, or to None if the file lacks it."""
    names = {name.casefold(): name for name in file_schema.names}
    names_by_id = {
        int(field.metadata[b"PARQUET:field_id"]): field.name
        for field in file_schema
        if b"PARQUET:field_id" in (field.metadata or {})
    }

    def find_stored_name(column: TableColumn) -> str | None:
        if names_by_id and column.field_id is not None:
            return names_by_id.get(column.field_id)
        return next(
            filter(None, (names.get(name.casefold()) for name in column.stored_names)), None
        )

    return {column.name: find_stored_name(column) for column in decode_schema(schema)}


def encode_values(values: dict[str, pa.Scalar]) -> bytes:
    if not values:
        return b""
    row = pa.record_batch({name: pa.repeat(value, 1) for name, value in values.items()})
    return bytes(row.schema.serialize()) + bytes(row.serialize())


def decode_values(content: bytes) -> dict[str, pa.Scalar]:
    if not content:
        return {}
    row = pa.ipc.open_stream(content).read_next_batch()
    return {name: row[name][0] for name in row.schema.names}


def encode_mask(mask: NDArray[np.bool_]) -> bytes:
    return zlib.compress(np.packbits(mask).tobytes()) if mask.any() else b""


def decode_mask(content: bytes, row_count: int) -> NDArray[np.bool_]:
    """Rows beyond the end of the encoded mask are False."""
    bits = np.frombuffer(zlib.decompress(content), np.uint8)
    return np.unpackbits(bits, count=row_count).view(np.bool_)


def convert_to_local_path(location: str) -> str:
    """Return `location` without the scheme `file:`. Percent escapes are unchanged."""
    scheme, host = urlsplit(location)[:2]
    if scheme not in ("", "file"):
        raise InputError(
            f"the log refers to {location}, which is not a local file; write a self-contained "
            "copy of the table to this machine"
        )
    return location.removeprefix("file:").removeprefix(f"//{host}") if scheme else location
