"""Hides the empty data pages of a Parquet file, at which PyArrow ends a column chunk.

PyArrow skips index pages, so it suffices to change the type of an empty page as it is read.
"""

import io
from collections.abc import Iterator
from typing import Any, BinaryIO

import pyarrow as pa
import pyarrow.parquet as pq

# Type codes of the Thrift compact protocol.
_TRUE, _FALSE, _I16, _I32, _I64, _BINARY, _STRUCT = 1, 2, 4, 5, 6, 8, 12
# Field IDs of Parquet's PageHeader, and of its two kinds of data page header.
_COMPRESSED_SIZE_ID, _DATA_HEADER_ID, _DATA_HEADER_V2_ID = 3, 5, 8
_VALUE_COUNT_ID = 1
# A page header's first field, with the value INDEX_PAGE.
_INDEX_PAGE_PREFIX = b"\x15\x02"


class _PatchedFile(io.RawIOBase):
    """Reads `stream` with `_INDEX_PAGE_PREFIX` at each of `offsets`."""

    def __init__(self, stream: BinaryIO, offsets: list[int]) -> None:
        self._stream = stream
        self._offsets = offsets

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return self._stream.seek(offset, whence)

    def read(self, size: int = -1) -> bytes:
        start, content = self._stream.tell(), bytearray(self._stream.read(size))
        for offset in self._offsets:
            for index, byte in enumerate(_INDEX_PAGE_PREFIX, offset - start):
                if 0 <= index < len(content):
                    content[index] = byte
        return bytes(content)


def hide_empty_pages(
    stream: BinaryIO, metadata: pq.FileMetaData, row_groups: list[int]
) -> pa.NativeFile:
    """Return the content of `stream`, in which `row_groups` have no empty data page.

    The file is not mapped, because an access after a concurrent truncation would raise SIGBUS.
    """
    offsets: list[int] = []
    try:
        for group in map(metadata.row_group, row_groups):
            for chunk in map(group.column, range(group.num_columns)):
                offsets += _find_empty_pages(stream, chunk)
    except (LookupError, TypeError, ValueError, OverflowError, RecursionError):
        raise pa.ArrowInvalid("a page header is invalid") from None
    return pa.PythonFile(_PatchedFile(stream, offsets), "r")


def _find_empty_pages(stream: BinaryIO, chunk: pq.ColumnChunkMetaData) -> Iterator[int]:
    stream.seek(min(filter(None, (chunk.dictionary_page_offset, chunk.data_page_offset))))
    remaining_count = chunk.num_values
    while remaining_count > 0:
        start, header = stream.tell(), _read_struct(stream)
        if data_header := header.get(_DATA_HEADER_ID) or header.get(_DATA_HEADER_V2_ID):
            if data_header[_VALUE_COUNT_ID] == 0:
                yield start
            remaining_count -= data_header[_VALUE_COUNT_ID]
        stream.seek(stream.tell() + header[_COMPRESSED_SIZE_ID])


def _read_struct(stream: BinaryIO) -> dict[int, Any]:
    """Return the nested structs and the integers, without their sign, by field ID."""
    fields: dict[int, Any] = {}
    field_id = 0
    while field_header := stream.read(1)[0]:
        id_delta, type_code = divmod(field_header, 16)
        field_id = field_id + id_delta if id_delta else _read_varint(stream) >> 1
        if type_code in (_I16, _I32, _I64):
            fields[field_id] = _read_varint(stream) >> 1
        elif type_code == _STRUCT:
            fields[field_id] = _read_struct(stream)
        elif type_code == _BINARY:
            stream.seek(_read_varint(stream) + stream.tell())
        elif type_code not in (_TRUE, _FALSE):
            raise ValueError(f"unexpected Thrift type {type_code}")
    return fields


def _read_varint(stream: BinaryIO) -> int:
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte - 128 + (_read_varint(stream) << 7)
