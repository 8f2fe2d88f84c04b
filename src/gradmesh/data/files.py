"""Streaming of Parquet and CSV files on the calling thread.

PyArrow's messages quote row values, so they are replaced here and never chained.
"""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path

import pyarrow as pa

from gradmesh.data.columns import Column, ColumnSelection
from gradmesh.data.config import normalize_name
from gradmesh.data.csv_files import read_csv
from gradmesh.data.data_file import DataFile, parse_partition_values
from gradmesh.data.parquet_files import read_parquet
from gradmesh.data.physical_types import simplify_type
from gradmesh.data.tables.records import decode_schema, decode_values
from gradmesh.errors import InputError, ReadError, find_os_error

# PyArrow loses the error of an object store if that is longer than the requested range.
_HEAD_BYTES = 4096


@contextmanager
def translate_read_errors(file: Path) -> Iterator[None]:
    """Turn a failure to read `file` into an `InputError` without row values."""
    try:
        yield
    except FileNotFoundError:
        raise ReadError(f"{file}: the file is missing; copy it again") from None
    except PermissionError:
        raise ReadError(f"{file}: permission denied; make the file readable") from None
    except UnicodeEncodeError:
        raise InputError(f"{str(file)!a}: the path is not valid UTF-8; rename it") from None
    except MemoryError:
        raise
    except (pa.ArrowException, OSError, UnicodeDecodeError) as error:
        if cause := find_os_error(error):
            raise ReadError(f"{file}: {cause.strerror}; check its file system", cause) from None
        if _read_magic(file) == b"PARE" or _is_decryption_error(error):
            raise InputError(
                f"{file}: the file has Parquet's modular encryption, for which gradmesh has no "
                "keys; export it without encryption, onto an encrypted disk if necessary"
            ) from None
        raise InputError(
            f"{file}: the file is corrupt, truncated, or not a valid Parquet or CSV file; "
            "copy or export it again"
        ) from None


def _read_magic(file: Path) -> bytes:
    """Return the first four bytes, if they are also the last four."""
    with suppress(OSError), file.open("rb") as stream:
        head = stream.read(4)
        stream.seek(-4, os.SEEK_END)
        return head if head == stream.read() else b""
    return b""


def _is_decryption_error(error: Exception) -> bool:
    """A file with a plaintext footer fails at its first encrypted column."""
    return isinstance(error, OSError) and "decrypt" in str(error).lower()


def is_parquet(file: Path) -> bool:
    """Return whether `file` has the suffix or the magic number of Parquet."""
    with translate_read_errors(file), file.open("rb") as stream:
        if file.suffix.lower() == ".parquet" or (head := stream.read(_HEAD_BYTES)).startswith(
            b"PAR1\x15"
        ):
            return True
    return head.startswith((b"PAR1", b"PARE")) and bool(_read_magic(file))


def read_chunks(
    file: DataFile,
    selection: ColumnSelection,
    row_groups: Sequence[int] | None = None,
) -> Iterator[dict[str, Column]]:
    """Yield the selected columns in non-empty chunks.

    Args:
        row_groups: Read only these, from a Parquet file.
    """
    return map(simplify_types, read_raw_chunks(file, selection, row_groups))


def read_raw_chunks(
    file: DataFile,
    selection: ColumnSelection,
    row_groups: Sequence[int] | None = None,
) -> Iterator[dict[str, Column]]:
    """As `read_chunks`, with the file's own types. A stored column overrides a partition value."""
    path = file.path
    partitions = select_partition_values(file, selection)
    stored_selection = replace(
        selection,
        required=[name for name in selection.required if name not in partitions],
        is_optional=lambda name: name in partitions or selection.is_optional(name),
    )
    if is_typed := is_parquet(path):
        batches = read_parquet(file, stored_selection, row_groups)
    else:
        batches = read_csv(file, stored_selection)
    row_offset = 0
    with translate_read_errors(path):
        for batch in filter(len, batches):
            chunk = {
                name: Column(path, name, values, row_offset, is_typed)
                for name, values in zip(batch.schema.names, batch.columns, strict=True)
            }
            for name, (value, has_type) in partitions.items():
                if name not in chunk or pa.types.is_null(chunk[name].values.type):
                    values = pa.repeat(value, len(batch))
                    chunk[name] = Column(path, name, values, row_offset, has_type)
            yield chunk
            row_offset += len(batch)


def simplify_types(chunk: dict[str, Column]) -> dict[str, Column]:
    return {
        name: replace(column, values=simplify_type(column.values)) for name, column in chunk.items()
    }


def select_partition_values(
    file: DataFile, selection: ColumnSelection
) -> dict[str, tuple[pa.Scalar, bool]]:
    """Return each value, and whether its type is declared.

    Directories above the shard give only required columns, because a shard may be moved.
    """
    inner_values = parse_partition_values(file.name)
    values = {
        name: (pa.scalar(text, pa.string()), False)
        for name, text in parse_partition_values(
            os.path.abspath(file.path), keeps_zeros=selection.is_verbatim
        ).items()
        if name in inner_values or name in selection.required
    }
    if entry := file.table_entry:
        if entry.schema:
            # Iceberg names directories after transforms, such as time_day=2024-01-31.
            names = {normalize_name(column.name) for column in decode_schema(entry.schema)}
            for name in parse_partition_values(entry.name).keys() - names:
                values.pop(name, None)
        logged_values = decode_values(entry.partition_values)
        values |= {normalize_name(name): (value, True) for name, value in logged_values.items()}
    return {
        name: value
        for name, value in values.items()
        if name in selection.required or selection.is_optional(name)
    }
