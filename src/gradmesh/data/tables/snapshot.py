"""Recognition of a table, and the files of its current version.

Each format's library runs in a new interpreter: its threads do not survive the forks that start
workers, and its memory would stay in each of them. Imports neither NumPy nor PyArrow.
"""

import os
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash
from msgspec import Struct

from gradmesh.errors import GradmeshError, InputError


class TableFormat(NamedTuple):
    """`module_name` is also the extra that installs the library. Patterns start at the root."""

    title: str
    module_name: str
    marker_pattern: str
    log_patterns: tuple[str, ...]


# A Delta or Hudi table can also have Iceberg metadata, which may lag behind its own log.
_FORMATS = (
    TableFormat("Delta Lake", "delta", "_delta_log", ("_delta_log/*",)),
    TableFormat("Hudi", "hudi", ".hoodie", (".hoodie/*", ".hoodie/timeline/*")),
    TableFormat("Iceberg", "iceberg", "metadata/*.metadata.json", ("metadata/*.metadata.json",)),
    TableFormat("Spark streaming", "spark_stream", "_spark_metadata", ("_spark_metadata/*",)),
)


class TableEntry(Struct, frozen=True, array_like=True, gc=False):
    """What the log records for one file. `records` encodes and decodes the fields.

    Attributes:
        name: The file's key in `Snapshot.entries`.
        schema: The table's columns, if the log defines them.
        partition_values: One row, with the values of columns that the file need not store.
        deletion_mask: The file's rows that are no longer in the table.
    """

    name: str = ""
    schema: bytes = b""
    partition_values: bytes = b""
    deletion_mask: bytes = b""

    def compute_digest(self) -> str:
        """Identify the fields that can change while the file does not."""
        return xxhash.xxh3_64_hexdigest(self.schema + self.deletion_mask)


class Snapshot(Struct):
    """The keys of `entries` are absolute, or relative to the root. `schema` applies to all."""

    entries: dict[str, TableEntry]
    schema: bytes = b""


_cached_entries: dict[Path, tuple[int, dict[str, TableEntry]]] = {}


def detect_format(directory: Path) -> TableFormat | None:
    """Return the format of the table whose root is `directory`."""
    for table_format in _FORMATS:
        log_name, _, pattern = table_format.marker_pattern.partition("/")
        if os.path.isdir(f"{directory}/{log_name}") and (
            not pattern or any((directory / log_name).glob(pattern))
        ):
            return table_format
    return None


def find_table(path: Path) -> tuple[Path, TableFormat] | None:
    """Return the root and the format of the table that is, or contains, `path`.

    The root is resolved, unless `path` leads out of it through a symbolic link.
    """
    real_path, absolute_path = Path(os.path.realpath(path)), Path(os.path.abspath(path))
    for root in (real_path, *real_path.parents, *absolute_path.parents):
        if table_format := detect_format(root):
            return root, table_format
    return None


def load_entries(root: Path, table_format: TableFormat) -> dict[str, TableEntry]:
    """Return the current files by name. The library runs again only after the log has changed."""
    log_hash = _hash_log(root, table_format)
    if root not in _cached_entries or _cached_entries[root][0] != log_hash:
        snapshot = _read_snapshot(root, table_format)
        entries = {
            name: msgspec.structs.replace(entry, name=name, schema=snapshot.schema)
            for name, entry in snapshot.entries.items()
        }
        _cached_entries[root] = log_hash, entries
    return _cached_entries[root][1]


def _hash_log(root: Path, table_format: TableFormat) -> int:
    versions = set()
    for pattern in table_format.log_patterns:
        for path in root.glob(pattern):
            try:
                status = path.stat()
            except OSError:
                continue
            versions.add((path.name, status.st_size, status.st_mtime_ns))
    return hash(frozenset(versions))


def _read_snapshot(root: Path, table_format: TableFormat) -> Snapshot:
    prefix = f"{root}: cannot read the {table_format.title} table"
    command = [sys.executable, "-P", "-m", __package__, table_format.module_name, str(root)]
    try:
        output = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True).stdout
        result: Snapshot | str = msgspec.msgpack.decode(output, type=Snapshot | str)
    except (OSError, msgspec.DecodeError):
        raise GradmeshError(
            f"{prefix}: the process that reads its log failed; check the limits on memory and "
            "processes"
        ) from None
    if isinstance(result, str):
        raise InputError(f"{prefix}: {result}")
    return result
