"""Recognizes the accepted bytes of a file after an append, a renaming or a compression."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import xxhash

from gradmesh.data.csv_files import get_codec, is_blank, open_decompressed
from gradmesh.data.data_file import DataFile
from gradmesh.data.files import is_parquet, translate_read_errors
from gradmesh.errors import InputError, is_io_error, translate_os_errors
from gradmesh.paths import read_range, suppress_absence

_TAIL_BYTES = 4096
_BLOCK_BYTES = 1 << 20


class FileIdentity(NamedTuple):
    """Recognizes a version after its file was renamed or copied."""

    inode: int
    tail_digest: int


@contextmanager
def suppress_content_errors() -> Iterator[None]:
    try:
        yield
    except InputError as error:
        if is_io_error(error):
            raise


def is_empty(file: DataFile) -> bool:
    """Return whether it has not even a header."""
    with translate_read_errors(file.path):
        return not file.byte_count or (not is_parquet(file.path) and is_blank(file))


def has_line_break(file: DataFile, start: int, stop: int) -> bool:
    """Search a byte range of plain text. Other formats pass, since trailers show a truncation."""
    if start < 0 or get_codec(file) or is_parquet(file.path):
        return True
    with translate_read_errors(file.path):
        content = read_range(file.path, start, stop)
    return b"\n" in content or b"\r" in content


def begins_with(file: DataFile, size: int, identity: FileIdentity) -> bool:
    """Return whether `file` has the `size` bytes of `identity` first, possibly compressed."""
    with suppress_content_errors():
        return bool(identity.tail_digest) and (
            read_identity(file.path, size).tail_digest == identity.tail_digest
            or xxhash.xxh3_64_intdigest(_read_decompressed_tail(file, size)) == identity.tail_digest
        )
    return False


def read_identity(path: Path, size: int) -> FileIdentity:
    with translate_os_errors(path), suppress_absence():
        tail = read_range(path, max(size - _TAIL_BYTES, 0), size)
        return FileIdentity(path.stat().st_ino, xxhash.xxh3_64_intdigest(tail))
    return FileIdentity(0, 0)


def _read_decompressed_tail(file: DataFile, size: int) -> bytes:
    """Return the tail of the first `size` bytes, or none if `file` is shorter or uncompressed."""
    if not get_codec(file):
        return b""
    tail = b""
    with translate_read_errors(file.path), open_decompressed(file) as stream:
        while size and (block := stream.read(min(size, _BLOCK_BYTES))):
            tail = (tail + block)[-_TAIL_BYTES:]
            size -= len(block)
    return b"" if size else tail
