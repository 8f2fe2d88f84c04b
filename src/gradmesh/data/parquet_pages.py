"""Hides the empty data pages of a Parquet file, at which PyArrow ends a column chunk.

PyArrow skips index pages, so it suffices to change the type of an empty page in a private mapping.
"""

import mmap
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from gradmesh.objects import ObjectPath

# Type codes of the Thrift compact protocol.
_TRUE, _FALSE, _I16, _I32, _I64, _BINARY, _STRUCT = 1, 2, 4, 5, 6, 8, 12
# Field IDs of Parquet's PageHeader, and of its two kinds of data page header.
_COMPRESSED_SIZE_ID, _DATA_HEADER_ID, _DATA_HEADER_V2_ID = 3, 5, 8
_VALUE_COUNT_ID = 1
# A page header's first field, with the value INDEX_PAGE.
_INDEX_PAGE_PREFIX = b"\x15\x02"


def hide_empty_pages(path: Path, metadata: pq.FileMetaData, row_groups: list[int]) -> pa.Buffer:
    """Return the content of `path`, in which `row_groups` have no empty data page."""
    with path.open("rb") as stream:
        if isinstance(path, ObjectPath):
            content = mmap.mmap(-1, path.stat().st_size)
            stream.readinto(content)
        else:
            content = mmap.mmap(stream.fileno(), 0, access=mmap.ACCESS_COPY)
    try:
        for group in map(metadata.row_group, row_groups):
            for chunk in map(group.column, range(group.num_columns)):
                _hide_in_chunk(content, chunk)
    except (LookupError, TypeError, ValueError, OverflowError, RecursionError):
        raise pa.ArrowInvalid("a page header is invalid") from None
    return pa.py_buffer(content)


def _hide_in_chunk(content: mmap.mmap, chunk: pq.ColumnChunkMetaData) -> None:
    content.seek(min(filter(None, (chunk.dictionary_page_offset, chunk.data_page_offset))))
    remaining_count = chunk.num_values
    while remaining_count > 0:
        start, header = content.tell(), _read_struct(content)
        if data_header := header.get(_DATA_HEADER_ID) or header.get(_DATA_HEADER_V2_ID):
            if data_header[_VALUE_COUNT_ID] == 0:
                content[start : start + len(_INDEX_PAGE_PREFIX)] = _INDEX_PAGE_PREFIX
            remaining_count -= data_header[_VALUE_COUNT_ID]
        content.seek(content.tell() + header[_COMPRESSED_SIZE_ID])


def _read_struct(content: mmap.mmap) -> dict[int, Any]:
    """Return the nested structs and the integers, without their sign, by field ID."""
    fields: dict[int, Any] = {}
    field_id = 0
    while field_header := content.read_byte():
        id_delta, type_code = divmod(field_header, 16)
        field_id = field_id + id_delta if id_delta else _read_varint(content) >> 1
        if type_code in (_I16, _I32, _I64):
            fields[field_id] = _read_varint(content) >> 1
        elif type_code == _STRUCT:
            fields[field_id] = _read_struct(content)
        elif type_code == _BINARY:
            content.seek(_read_varint(content) + content.tell())
        elif type_code not in (_TRUE, _FALSE):
            raise ValueError(f"unexpected Thrift type {type_code}")
    return fields


def _read_varint(content: mmap.mmap) -> int:
    byte = content.read_byte()
    return byte if byte < 128 else byte - 128 + (_read_varint(content) << 7)
