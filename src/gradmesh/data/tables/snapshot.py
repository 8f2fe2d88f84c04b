"""Recognition of a table, and the files of its current version.

Each format's library runs in a new interpreter: its threads do not survive the forks that start
workers, and its memory would stay in each of them. Imports neither NumPy nor PyArrow.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash
from msgspec import Struct

from gradmesh.errors import GradmeshError, InputError, ReadError
from gradmesh.objects import find_object
from gradmesh.paths import (
    has_subdirectory,
    is_regular_file,
    list_children,
    resolve_path,
    suppress_absence,
)


class TableFormat(NamedTuple):
    """`module_name` is also the extra that installs the library. Patterns start at the root."""

    title: str
    module_name: str
    marker_pattern: str
    log_patterns: tuple[str, ...]


ICEBERG_METADATA_SUFFIX = ".metadata.json"
# One command lists a table several times, and a catalog's commit changes no file.
CATALOG_CACHE_SECONDS = 5.0
# For each call to a catalog, and for reading a whole log, which can list millions of files.
CATALOG_TIMEOUT_SECONDS = 60.0
_READ_TIMEOUT_SECONDS = 1800.0
_ICEBERG = TableFormat(
    "Iceberg",
    "iceberg",
    "metadata/*.metadata.json",
    ("metadata/*.metadata.json", "metadata/version-hint.text"),
)
_TABLE_FORMATS = (
    TableFormat("Delta Lake", "delta", "_delta_log", ("_delta_log/*",)),
    TableFormat("Hudi", "hudi", ".hoodie", (".hoodie/*", ".hoodie/timeline/*")),
    _ICEBERG,
)
# A streaming sink that was converted to a table keeps its outdated log.
_FORMATS = (
    *_TABLE_FORMATS,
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
    """The keys of `entries` are absolute, or relative to the root. `schema` applies to all.

    Attributes:
        derived_formats: The module names of the formats whose logs are generated from this one.
        uuid: The ID that the table got at its creation, if its format has one.
    """

    entries: dict[str, TableEntry]
    schema: bytes = b""
    derived_formats: tuple[str, ...] = ()
    uuid: str = ""
    is_from_catalog: bool = False


# A message for an invalid table, the errno of an I/O error, or the message of a temporary one.
SnapshotResult = Snapshot | str | int | tuple[str]

# The hash of the log, the time of the read, and its result.
_cached_snapshots: dict[Path, tuple[int, float, Snapshot]] = {}


def detect_format(directory: Path) -> TableFormat | None:
    """Return the format of the table whose root is `directory`."""
    return next((item for item in _FORMATS if _has_log(directory, item)), None)


def _has_log(directory: Path, table_format: TableFormat) -> bool:
    log_name, _, pattern = table_format.marker_pattern.partition("/")
    try:
        has_log_directory = has_subdirectory(directory, log_name)
    except PermissionError:
        # A mount or a working directory can have ancestors that this user may not search.
        return False
    return has_log_directory and (not pattern or any(list_children(directory / log_name, pattern)))


def find_table(path: Path) -> tuple[Path, TableFormat] | None:
    """Return the root and the format of the table that is, or contains, `path`.

    The root is resolved, unless `path` leads out of it through a symbolic link. An Iceberg
    metadata file is the root of its own version.
    """
    if find_object(path):
        return None
    real_path, absolute_path = resolve_path(path), Path(os.path.abspath(path))
    if get_table_directory(real_path) != real_path:
        return real_path, _ICEBERG
    for root in dict.fromkeys((real_path, *real_path.parents, *absolute_path.parents)):
        if table_format := detect_format(root):
            return root, table_format
    return None


def get_table_directory(path: Path) -> Path:
    """Return the directory to which the names of the entries of the shard `path` are relative."""
    target = resolve_path(path)
    is_version = target.name.endswith(ICEBERG_METADATA_SUFFIX) and is_regular_file(target)
    return target.parent.parent if is_version else path


def load_snapshot(root: Path, table_format: TableFormat) -> Snapshot:
    """Return the current version. The library runs again only after the log has changed."""
    log_hash = _hash_logs(root := resolve_path(root))
    cached_hash, read_time, snapshot = _cached_snapshots.get(root, (None, 0.0, Snapshot({})))
    is_expired = snapshot.is_from_catalog and time.monotonic() > read_time + CATALOG_CACHE_SECONDS
    if cached_hash != log_hash or is_expired:
        snapshot = _read_snapshot(root, table_format)
        _check_logs_agree(root, table_format, snapshot)
        snapshot.entries = {
            name: msgspec.structs.replace(entry, name=name, schema=snapshot.schema)
            for name, entry in snapshot.entries.items()
        }
        _cached_snapshots[root] = log_hash, time.monotonic(), snapshot
    return snapshot


def _check_logs_agree(root: Path, table_format: TableFormat, snapshot: Snapshot) -> None:
    """After a conversion between formats, either log can be the outdated one."""

    def list_rows(item: Snapshot) -> dict[str, bytes]:
        return {name: entry.deletion_mask for name, entry in item.entries.items()}

    for other in _TABLE_FORMATS:
        if (
            other != table_format
            and other.module_name not in snapshot.derived_formats
            and _has_log(root, other)
            and list_rows(_read_snapshot(root, other)) != list_rows(snapshot)
        ):
            first, second = (item.marker_pattern.split("/")[0] for item in (table_format, other))
            raise InputError(
                f"{root}: the {table_format.title} log in {first} and the {other.title} log in "
                f"{second} list different rows; synchronize them, or move the outdated log out of "
                "the directory"
            )


def _hash_logs(root: Path) -> int:
    if is_regular_file(root):
        return root.stat().st_mtime_ns
    versions = set()
    for pattern in (pattern for item in _FORMATS for pattern in item.log_patterns):
        directory_name, name_pattern = os.path.split(pattern)
        for path in list_children(root / directory_name, name_pattern):
            with suppress_absence():
                status = path.stat()
                versions.add((path.name, status.st_size, status.st_mtime_ns))
    return hash(frozenset(versions))


def _read_snapshot(root: Path, table_format: TableFormat) -> Snapshot:
    prefix = f"{root}: cannot read the {table_format.title} table"
    command = [sys.executable, "-P", "-m", __package__, table_format.module_name, str(root)]
    result: SnapshotResult
    try:
        process = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, timeout=_READ_TIMEOUT_SECONDS
        )
        if process.returncode == -signal.SIGALRM:
            result = (f"its catalog gave no answer in {CATALOG_TIMEOUT_SECONDS:g} s; check it",)
        else:
            result = msgspec.msgpack.decode(process.stdout, type=SnapshotResult)
    except subprocess.TimeoutExpired:
        result = (f"reading its log took over {_READ_TIMEOUT_SECONDS:g} s; check its file system",)
    except (OSError, msgspec.DecodeError):
        raise GradmeshError(
            f"{prefix}: the process that reads its log failed; check the limits on memory and "
            "processes"
        ) from None
    if isinstance(result, int):
        cause = OSError(result, os.strerror(result))
        raise ReadError(f"{prefix}: {cause.strerror}; check its file system", cause)
    if isinstance(result, tuple):
        raise ReadError(f"{prefix}: {result[0]}", TimeoutError())
    if isinstance(result, str):
        raise InputError(f"{prefix}: {result}")
    return result
