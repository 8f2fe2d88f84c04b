"""Hudi tables whose rows are all in base files: copy-on-write, or compacted merge-on-read."""

import errno
import os
import re
from pathlib import Path

from hudi import HudiTable

from gradmesh.data.tables import records
from gradmesh.data.tables.snapshot import Snapshot, TableEntry
from gradmesh.errors import InputError
from gradmesh.paths import expand_glob, list_children, path_exists, walk_directory

# Base files end in their instant, and Hudi reserves this one.
_SKELETON_SUFFIX = "_00000000000001.parquet"
# The file group's ID and an instant. Change data capture files hold no current rows.
_LOG_NAME = re.compile(r"\.(.+)_([0-9]+)\.log\.(?!.*cdc$)")
_LOG_PROBLEM = "some updates are only in merge-on-read log files; compact the table"
_MAX_REPEAT_COUNT = 5

# A directory's name relative to the root, and the names of its subdirectories and files.
_Directory = tuple[str, list[str], list[str]]


def read_snapshot(root: Path) -> Snapshot:
    """The library skips a commit, partition or file whose `stat` fails, so two reads must agree.

    An I/O error that lasts through both also fails the calls between them.
    """
    previous = _read_with_library(root)
    for _ in range(_MAX_REPEAT_COUNT):
        _stat_files(root)
        if (snapshot := _read_with_library(root)) == previous:
            return snapshot
        previous = snapshot
    raise OSError(errno.EAGAIN, os.strerror(errno.EAGAIN))


def _read_with_library(root: Path) -> Snapshot:
    try:
        table = HudiTable(root.as_uri())
    except Exception as error:
        # This reads only the table's properties and file names, so the message has no row value.
        raise InputError(f"{error}; correct the table, or export it to Parquet") from None
    file_slices = table.get_file_slices()
    if any(file_slice.has_log_files() for file_slice in file_slices):
        raise InputError(_LOG_PROBLEM)
    directories = _list_directories(root)
    _check_partitions_are_listed(directories, {item.partition_path for item in file_slices})
    instants = {
        (item.partition_path, item.file_id): item.creation_instant_time for item in file_slices
    }
    _check_logs_are_compacted(root, directories, instants)
    if not file_slices:
        return Snapshot({})
    if any(list_children(root / ".hoodie/.schema", "*.schemacommit")):
        raise InputError(
            "its library cannot apply the column renames of hoodie.schema.on.read.enable; export "
            "the table to Parquet"
        )
    entries = {file_slice.base_file_relative_path(): TableEntry() for file_slice in file_slices}
    if any(name.endswith(_SKELETON_SUFFIX) for name in entries):
        raise InputError(
            "the files of its METADATA_ONLY bootstrap lack the columns; export the table to Parquet"
        )
    columns = (records.TableColumn(name, (name,)) for name in table.get_schema().names)
    return Snapshot(entries, records.encode_schema(columns))


def _stat_files(root: Path) -> None:
    for directory, _, names in walk_directory(root):
        for name in names:
            path_exists(Path(directory, name))


def _list_directories(root: Path) -> list[_Directory]:
    directories = []
    for directory, subdirectories, files in walk_directory(root):
        subdirectories[:] = [name for name in subdirectories if name != ".hoodie"]
        name = os.path.relpath(directory, root).removeprefix(".")
        directories.append((name, subdirectories, files))
    return directories


def _check_logs_are_compacted(
    root: Path, directories: list[_Directory], base_instants: dict[tuple[str, str], str]
) -> None:
    """Require a later base file or a replacement of its file group for each log file.

    The library omits the log files of a pending compaction. With a metadata table, it also omits
    file groups without a base file.

    Args:
        base_instants: The instant of each current base file, by partition and file group ID.
    """
    unlisted_ids = set()
    for name, _, files in directories:
        for file_id, instant in (log.groups() for log in filter(None, map(_LOG_NAME.match, files))):
            if (name, file_id) not in base_instants:
                unlisted_ids.add(file_id)
            elif instant >= base_instants[name, file_id]:
                raise InputError(_LOG_PROBLEM)
    for pattern in ("*.replacecommit", "timeline/*.replacecommit") if unlisted_ids else ():
        for path in expand_glob(root / ".hoodie", pattern):
            # A commit is JSON or uncompressed Avro.
            content = path.read_bytes()
            unlisted_ids = {file_id for file_id in unlisted_ids if file_id.encode() not in content}
    if unlisted_ids:
        raise InputError(_LOG_PROBLEM)


def _check_partitions_are_listed(directories: list[_Directory], listed_names: set[str]) -> None:
    """The library omits partitions with subdirectories."""
    for name, subdirectories, files in directories:
        if not any(file.startswith(".hoodie_partition_metadata") for file in files):
            continue
        if subdirectories and name not in listed_names:
            raise InputError(
                f"its library omits the partition {name!r}, which has the subdirectory "
                f"{min(subdirectories)!r}; move that out of the table"
            )
