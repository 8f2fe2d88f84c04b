"""Which entries of a directory without a table's log hold committed rows."""

import re
from collections.abc import Collection
from pathlib import Path

import msgspec

from gradmesh.data.tables.snapshot import detect_format
from gradmesh.errors import InputError
from gradmesh.objects import find_object
from gradmesh.paths import (
    DirectoryEntry,
    list_directory_entries,
    path_exists,
    read_file,
    suppress_absence,
    walk_directory,
)

# Names of metadata, checksum and lock files from Spark, Hadoop, operating systems and Excel.
_METADATA_PREFIXES = (".", "_", "~$")
# Names under which programs write a file before they rename it.
_TEMPORARY_SUFFIXES = (".tmp", ".part", ".partial", ".crdownload", ".filepart", "._COPYING_")
# Hadoop's marker of a directory, and the description of an Athena result.
_SKIPPED_SUFFIXES = (*_TEMPORARY_SUFFIXES, "_$folder$", ".csv.metadata")
_DATA_FILE_NAME = re.compile(r"^part-|\.(parquet|parq|pq|csv|tsv|gz|bz2|zst|lz4)\b", re.IGNORECASE)
_SIDECAR_NAME = re.compile(r"^(\._|~\$|\.~lock\.)|\.(crc|csv\.metadata)$")
_SPARK_JOB_ID = re.compile(r"part-[0-9]+-([0-9a-f]{8}-[0-9a-f-]{27})")
_DATABRICKS_MARKER = re.compile(r"_(started|committed)_((?:vacuum)?[0-9]+)")
_DATABRICKS_TRANSACTION_ID = re.compile(r"-tid-([0-9]+)-")


class _DatabricksCommit(msgspec.Struct):
    added: frozenset[str] = frozenset()
    removed: frozenset[str] = frozenset()


def is_data_name(name: str) -> bool:
    return not name.startswith(_METADATA_PREFIXES) and not name.endswith(_SKIPPED_SUFFIXES)


def list_data_children(directory: Path) -> dict[str, DirectoryEntry]:
    """Return the files and subdirectories to read, by name."""
    children = {child.name: child for child in list_directory_entries(directory)}
    names = set(filter(is_data_name, children))
    if skipped_names := children.keys() - names:
        partitions = find_underscore_partitions(names, skipped_names)
        names.update(name for name in partitions if children[name].is_dir())
        names -= _find_uncommitted_databricks_files(directory, names, skipped_names)
    return {name: children[name] for name in names}


def find_uncommitted_spark_files(directory: Path, names: Collection[str]) -> set[str]:
    """Return those of `names` that an unfinished Spark job has already moved into `directory`."""
    if not path_exists(temporary_directory := directory / "_temporary"):
        return set()
    job_ids = {name: match[1] for name in names if (match := _SPARK_JOB_ID.search(name))}
    if job_ids and not path_exists(directory / "_SUCCESS"):
        raise InputError(
            f"{directory} has _temporary but no _SUCCESS, so Spark has not committed its files; "
            "wait for that job or run it again, or delete _temporary if the files are complete"
        )
    staged_names = (name for _, _, files in walk_directory(temporary_directory) for name in files)
    open_ids = {match[1] for match in map(_SPARK_JOB_ID.search, staged_names) if match}
    return {name for name, job_id in job_ids.items() if job_id in open_ids}


def check_no_file_is_skipped(shard: Path) -> None:
    """Raise InputError if `shard`, whose listing is empty, has a file that looks like data."""
    for directory, subdirectories, names in walk_directory(shard):
        parent = find_object(Path(directory)) or Path(directory)
        subdirectories[:] = (d for d in subdirectories if not detect_format(parent / d))
        for name in sorted(names):
            is_data = is_data_name(name) or _DATA_FILE_NAME.search(name)
            with suppress_absence():
                path = parent / name
                if is_data and not _SIDECAR_NAME.search(name) and path.stat().st_size:
                    example = Path(*path.parts[len(shard.parts) :])
                    raise InputError(
                        f"{shard}: all of its data files, such as {example}, are "
                        "skipped as hidden, temporary or uncommitted; finish the write, rename "
                        "them, or delete them if the shard is meant to be empty"
                    )


def find_underscore_partitions(names: set[str], skipped_names: set[str]) -> list[str]:
    """`_day=3` is a partition of the column `_day`, but beside `day=2` it is a staged `day=3`."""
    keys = {name.partition("=")[0] for name in names if "=" in name}
    return [
        name
        for name in skipped_names
        if name.startswith("_") and "=" in name and not name.endswith(_SKIPPED_SUFFIXES)
        if not any(name.partition("=")[0].endswith((f"_{key}", f".{key}")) for key in keys)
    ]


def _find_uncommitted_databricks_files(
    directory: Path, names: set[str], skipped_names: set[str]
) -> set[str]:
    """A file without its transaction's markers is committed, because VACUUM deletes those."""
    commits: dict[str, _DatabricksCommit] = {}
    for marker in filter(None, map(_DATABRICKS_MARKER.fullmatch, skipped_names)):
        if marker[1] == "committed":
            commits[marker[2]] = _read_databricks_commit(directory / marker[0])
        commits.setdefault(marker[2], _DatabricksCommit())
    excluded_names = {name for commit in commits.values() for name in commit.removed}
    for name in names if commits else ():
        match = _DATABRICKS_TRANSACTION_ID.search(name)
        if match and match[1] in commits and name not in commits[match[1]].added:
            excluded_names.add(name)
    return excluded_names


def _read_databricks_commit(path: Path) -> _DatabricksCommit:
    try:
        return msgspec.json.decode(read_file(path), type=_DatabricksCommit)
    except ValueError:
        raise InputError(
            f"{path}: the Databricks commit marker is incomplete; copy it again, or write the "
            "directory again"
        ) from None
