"""Discovery of shards and of the files that they consist of."""

import glob
import os
import re
from pathlib import Path

from gradmesh.data.config import DataConfig
from gradmesh.data.data_file import DataFile
from gradmesh.data.tables.snapshot import TableEntry, detect_format, find_table, load_entries
from gradmesh.errors import InputError

# Names of metadata, checksum and lock files from Spark, Hadoop, operating systems and Excel.
_METADATA_PREFIXES = (".", "_", "~$")
# Names under which programs write a file before they rename it.
_TEMPORARY_SUFFIXES = (".tmp", ".part", ".partial", ".crdownload", ".filepart", "._COPYING_")
_DIGITS = re.compile(r"([0-9]+)")

_Entries = list[tuple[str, TableEntry | None]]


def find_shards(config: DataConfig, base_directory: Path) -> list[Path]:
    """Return one path for each worker: patterns in their order, matches in natural order."""
    patterns = [config.shards] if isinstance(config.shards, str) else config.shards
    if not patterns:
        raise InputError('data.shards is empty; set it to a pattern such as "shards/*"')
    shards = [path for pattern in patterns for path in _expand_pattern(pattern, base_directory)]
    holdout = None if config.holdout is None else base_directory / config.holdout
    _check_disjoint(shards, holdout)
    return shards


def list_files(shard: Path) -> list[Path]:
    """Return the paths of `list_data_files`."""
    return [file.path for file in list_data_files(shard)]


def list_data_files(shard: Path) -> list[DataFile]:
    """Return the files of `shard`, which is a file or a directory tree, in natural order.

    Of a table in or around `shard`, these are the files of its current version.
    """
    if not shard.exists():
        raise _build_missing_error(shard)
    entries = _list_entries(shard)
    if not entries and shard.is_file():
        raise InputError(
            f"{shard}: the file is in a table's directory, but not in its current version; name "
            "the table's directory, or move the file out of it"
        )
    return [DataFile(shard, name, entry) for name, entry in entries]


def _list_entries(path: Path) -> _Entries:
    """Return names relative to `path`. `Path` objects would take most of the time."""
    if (entries := _list_table_entries(path)) is not None:
        return entries
    return [("", None)] if path.is_file() else _scan_directory(path)


def _list_table_entries(path: Path) -> _Entries | None:
    """Return None unless `path` is a table or a part of one."""
    if (table := find_table(path)) is None:
        return None
    entries = load_entries(*table)
    if (prefix := os.path.relpath(os.path.realpath(path), table[0])) in entries:
        return [("", entries[prefix])]
    prefix = "" if prefix == "." else f"{prefix}/"
    names = sorted((name for name in entries if name.startswith(prefix)), key=compute_sort_key)
    return [(name.removeprefix(prefix), entries[name]) for name in names]


def _scan_directory(directory: Path) -> _Entries:
    if not directory.is_dir():
        raise _build_missing_error(directory)
    try:
        with os.scandir(directory) as children:
            is_file = {child.name: child.is_file() for child in children}
    except OSError as error:
        raise InputError(
            f"{directory}: {error.strerror}; check the directory's permissions"
        ) from None
    entries: _Entries = []
    for name in sorted(filter(_is_data_name, is_file), key=compute_sort_key):
        if is_file[name]:
            entries.append((name, None))
            continue
        path = directory / name
        may_be_table = path.is_symlink() or detect_format(path)
        nested = _list_entries(path) if may_be_table else _scan_directory(path)
        entries += ((f"{name}/{nested_name}", entry) for nested_name, entry in nested)
    return entries


def _build_missing_error(path: Path) -> InputError:
    return InputError(f"{path}: no such file or directory; correct the path")


def _expand_pattern(pattern: str, base_directory: Path) -> list[Path]:
    if (base_directory / pattern).exists():
        return [base_directory / pattern]
    names = glob.glob(pattern, root_dir=base_directory, recursive=True)
    paths = (base_directory / name for name in names)
    # A part of a table that has no current file is not a shard.
    matches = [
        path for path in paths if _is_data_name(path.name) and _list_table_entries(path) != []
    ]
    if not matches:
        raise InputError(
            f"data.shards: {pattern!r} matches no file in {base_directory}; "
            "correct the pattern, which is relative to the job file"
        )
    return sorted(matches, key=lambda path: (compute_sort_key(str(path))[0], path))


def _is_data_name(name: str) -> bool:
    return not name.startswith(_METADATA_PREFIXES) and not name.endswith(_TEMPORARY_SUFFIXES)


def compute_sort_key(name: str) -> tuple[list[str | int], str]:
    """Return the key of natural order, in which part-2 precedes part-10."""
    parts = _DIGITS.split(name)
    return [int(part) if index % 2 else part for index, part in enumerate(parts)], name


def _check_disjoint(shards: list[Path], holdout: Path | None) -> None:
    """Reject rows that would be trained on twice, or both trained and evaluated on."""
    paths = [path.resolve() for path in shards + ([holdout] if holdout else [])]
    first_indices = {path: index for index, path in reversed(list(enumerate(paths)))}
    for index, path in enumerate(paths):
        if first_indices[path] != index or any(parent in first_indices for parent in path.parents):
            raise InputError(
                f"{path} is selected more than once by data.shards and data.holdout; "
                "change them so that each file belongs to one worker or to the holdout"
            )
