"""Discovery of shards and of the files that they consist of."""

import os
import re
from collections.abc import Iterable
from contextlib import ExitStack, nullcontext, suppress
from fnmatch import fnmatch
from functools import cache
from pathlib import Path

from gradmesh.data.config import DataConfig, normalize_name
from gradmesh.data.data_file import DataFile, parse_partition_values
from gradmesh.data.tables.object_listing import check_outside_tables
from gradmesh.data.tables.plain_directories import (
    check_no_file_is_skipped,
    find_uncommitted_spark_files,
    is_data_name,
    list_data_children,
)
from gradmesh.data.tables.snapshot import (
    TableEntry,
    detect_format,
    find_table,
    get_table_directory,
    load_snapshot,
)
from gradmesh.errors import InputError, is_io_error, translate_os_errors
from gradmesh.objects import ObjectPath, find_object
from gradmesh.paths import (
    expand_glob,
    is_directory,
    is_regular_file,
    path_exists,
    resolve_path,
    suppress_absence,
)

_PARTITION_DIRECTORY = re.compile(r"([^/=]+)=([^/]*)/")
_DIGITS = re.compile(r"([0-9]+)")

_Entries = list[tuple[str, TableEntry | None]]
# The error of each subdirectory that cannot be listed, by its path.
ListingErrors = dict[Path, InputError]


def find_shards(config: DataConfig, base_directory: Path) -> list[Path]:
    """Return one path for each worker: patterns in their order, matches in natural order."""
    patterns = [config.shards] if isinstance(config.shards, str) else config.shards
    if not patterns:
        raise InputError('data.shards is empty; set it to a pattern such as "shards/*"')
    holdout = None if config.holdout is None else base_directory / config.holdout
    with translate_os_errors(base_directory):
        shards = [path for pattern in patterns for path in _expand_pattern(pattern, base_directory)]
        _check_disjoint(shards, holdout, config.label)
    return shards


def list_files(shard: Path) -> list[Path]:
    """Return the paths of `list_data_files`."""
    return [file.path for file in list_data_files(shard)]


def list_data_files(shard: Path, errors: ListingErrors | None = None) -> list[DataFile]:
    """Return the files of `shard`, which is a file or a directory tree, in natural order.

    Of a table in or around `shard`, these are the files of its current version.

    Args:
        errors: If given, an unreadable or uncommitted subdirectory is omitted and added to it.
    """
    shard = find_object(shard) or shard
    with translate_os_errors(shard), ExitStack() as stack:
        if not path_exists(shard):
            raise _build_missing_error(shard)
        if isinstance(shard, ObjectPath):
            _cache_object_listing(shard, stack)
        links: list[str] = []
        entries = _list_entries(shard, links, errors)
        if links:
            entries = _drop_linked_duplicates(shard, entries)
        if not isinstance(shard, ObjectPath):
            entries = _drop_hard_links(shard, entries)
        if not entries and errors:
            raise next(iter(errors.values()))
        if not entries and is_regular_file(shard):
            raise InputError(
                f"{shard}: the file is in a table's directory, but not in its current version; "
                "name the table's directory, or move the file out of it"
            )
        if not entries and find_table(shard) is None:
            check_no_file_is_skipped(shard)
        directory = get_table_directory(shard)
    return [DataFile(directory, name, entry) for name, entry in entries]


def _cache_object_listing(shard: ObjectPath, stack: ExitStack) -> None:
    is_object = is_regular_file(shard)
    # The credentials for one object need not allow a listing.
    with suppress(PermissionError) if is_object else nullcontext():
        stack.enter_context(shard.cache_listing())
        if is_object and shard.list_entries():
            raise InputError(f"{shard} is both an object and a prefix; rename the object")


def _drop_linked_duplicates(shard: Path, entries: _Entries) -> _Entries:
    """Keep one name of each file: its own, if that is in `shard`."""
    names: dict[Path, str] = {}
    root = resolve_path(shard)
    for name, _ in entries:
        real_path = resolve_path(path := root / name)
        if real_path == path or real_path not in names:
            names[real_path] = name
    kept_names = set(names.values())
    return [entry for entry in entries if entry[0] in kept_names]


def _drop_hard_links(shard: Path, entries: _Entries) -> _Entries:
    """Keep the first name of each file. Under other partition values, a file has other rows."""
    unique_entries: dict[object, tuple[str, TableEntry | None]] = {}
    for name, entry in entries:
        key: object = name
        # The reader reports a file that is missing.
        with suppress_absence():
            if name and not entry and (status := os.stat(f"{shard}/{name}")).st_nlink > 1:
                key = status.st_dev, status.st_ino, *parse_partition_values(name).items()
        unique_entries.setdefault(key, (name, entry))
    return list(unique_entries.values())


def _list_entries(path: Path, links: list[str], errors: ListingErrors | None) -> _Entries:
    """Return names relative to `path`, and append the symbolic links among them to `links`."""
    if (entries := _list_table_entries(path)) is not None:
        return entries
    return [("", None)] if is_regular_file(path) else _scan_directory(path, links, errors)


def _list_table_entries(path: Path) -> _Entries | None:
    """Return None unless `path` is a table or a part of one."""
    if isinstance(path, ObjectPath):
        check_outside_tables(path)
    if (table := find_table(path)) is None:
        return None
    root, table_format = table
    entries, real_path = load_snapshot(root, table_format).entries, resolve_path(path)
    inner_path = real_path if real_path.is_relative_to(root) else path
    if (prefix := os.path.relpath(inner_path, root)) in entries:
        return [("", entries[prefix])]
    prefix = "" if prefix == "." else f"{prefix}/"
    if is_directory(path):
        _check_partition_is_complete(path, prefix, entries)
    names = sorted((name for name in entries if name.startswith(prefix)), key=compute_sort_key)
    return [(name.removeprefix(prefix), entries[name]) for name in names]


def _check_partition_is_complete(path: Path, prefix: str, names: Iterable[str]) -> None:
    """Every file outside the directory must be in the directory of another partition."""
    selected_values = dict(_PARTITION_DIRECTORY.findall(prefix))
    for name in names if selected_values else ():
        values = dict(_PARTITION_DIRECTORY.findall(name))
        is_other = any(values.get(key, value) != value for key, value in selected_values.items())
        if not (is_other or name.startswith(prefix)):
            raise InputError(
                f"{path}: rows of this partition may be in the table's file {name}, which is "
                "outside its directory; name the whole table, or export the partition to Parquet"
            )


def _scan_directory(
    directory: Path, links: list[str], errors: ListingErrors | None = None
) -> _Entries:
    if not is_directory(directory):
        raise _build_missing_error(directory)
    children = list_data_children(directory)
    links += (child.path for child in children.values() if child.is_symlink())
    entries: _Entries = []
    for name in sorted(children, key=compute_sort_key):
        path, child = directory / name, children[name]
        # The reader reports a link without a target. A pipe or a socket has no rows.
        is_dangling = child.is_symlink() and not path_exists(path)
        if is_dangling or child.is_file():
            entries.append((name, None))
        if is_dangling or not child.is_dir():
            continue
        try:
            with translate_os_errors(path):
                may_be_table = child.is_symlink() or detect_format(path)
                nested = (_list_entries if may_be_table else _scan_directory)(path, links, errors)
        except InputError as error:
            if errors is None or is_io_error(error):
                raise
            errors[path] = error
            continue
        entries += ((f"{name}/{nested_name}", entry) for nested_name, entry in nested)
    uncommitted_names = find_uncommitted_spark_files(directory, [name for name, _ in entries])
    return [entry for entry in entries if entry[0] not in uncommitted_names]


def _build_missing_error(path: Path) -> InputError:
    return InputError(f"{path}: no such file or directory; correct the path")


def _expand_pattern(pattern: str, base_directory: Path) -> list[Path]:
    problem = (
        f"{pattern!r} matches no file in {base_directory}; correct the pattern, which is relative "
        "to the job file"
    )
    if object_pattern := find_object(Path(pattern)):
        problem = f"'{object_pattern}' matches no object; correct the pattern"
        base_directory, pattern = _split_object_pattern(object_pattern, pattern.endswith("/"))
        # Unlike `expand_glob`, this reports a denied access.
        if not (len(base_directory.parts) > 1 and path_exists(base_directory)):
            raise InputError(f"data.shards: {problem}")
        if not pattern:
            return [base_directory]
    elif path_exists(base_directory / pattern):
        return [base_directory / pattern]
    base_part_count = 0 if os.path.isabs(pattern) else len(base_directory.parts)
    # A wildcard does not match a directory such as Spark's `_temporary`.
    explicit_parts = [part for part in Path(pattern).parts[:-1] if not is_data_name(part)]
    list_names = cache(list_data_children)

    @cache
    def has_spark_job(directory: Path) -> bool:
        with suppress(PermissionError):
            return path_exists(directory / "_temporary")
        return False

    def is_selected(path: Path) -> bool:
        directories = path.parents[: max(len(path.parts) - base_part_count - 1, 0)]
        # A job writes into a directory of the pattern, which in S3 begins at the bucket.
        outputs = path.parents[:-2] if object_pattern else (*directories, path.parent)
        return (
            all(
                is_data_name(directory.name)
                or any(fnmatch(directory.name, part) for part in explicit_parts)
                or directory.name in list_names(directory.parent)
                for directory in directories
            )
            and path.name in list_names(path.parent)
            and not any(
                find_uncommitted_spark_files(output, [path.name])
                for output in filter(has_spark_job, outputs)
            )
            # A part of a table that has no current file is not a shard.
            and _list_table_entries(path) != []
        )

    matches = list(filter(is_selected, expand_glob(base_directory, pattern)))
    if not matches:
        raise InputError(f"data.shards: {problem}")
    return sorted(matches, key=lambda path: (compute_sort_key(str(path))[0], path))


def _split_object_pattern(pattern: ObjectPath, has_final_slash: bool) -> tuple[ObjectPath, str]:
    """Credentials may cover only a prefix, so the search starts at the part before any wildcard."""
    prefix = next(path for path in (pattern, *pattern.parents) if set(path.key).isdisjoint("*?["))
    remainder = "/".join(pattern.parts[len(prefix.parts) :])
    return prefix, remainder + "/" * (has_final_slash and bool(remainder))


def compute_sort_key(name: str) -> tuple[list[str | int], str]:
    """Return the key of natural order, in which part-2 precedes part-10."""
    parts = _DIGITS.split(name)
    return [int(part) if index % 2 else part for index, part in enumerate(parts)], name


def _check_disjoint(shards: list[Path], holdout: Path | None, label: str) -> None:
    """Reject rows that would be trained on twice, or both trained and evaluated on."""
    if path := find_shared_path(shards + ([holdout] if holdout else []), label):
        raise InputError(
            f"{path} is selected more than once by data.shards and data.holdout; "
            "change them so that each file belongs to one worker or to the holdout"
        )


def find_shared_path(shards: list[Path], label: str) -> Path | None:
    """Return a path that two of `shards` are, contain or link to, if any."""
    paths, link_targets = [], set[Path]()
    for selected in shards:
        links: list[str] = []
        if not find_object(selected) and is_directory(selected) and find_table(selected) is None:
            _scan_directory(selected, links)
        elif get_table_directory(selected) != selected:
            links += map(str, list_files(selected))
        targets = set(map(resolve_path, [selected, *map(Path, links)]))
        link_targets |= targets - {resolve_path(selected)}
        paths += sorted(target for target in targets if targets.isdisjoint(target.parents))
    first_indices = {path: index for index, path in reversed(list(enumerate(paths)))}
    for index, path in enumerate(paths):
        if first_indices[path] != index or any(parent in first_indices for parent in path.parents):
            if path in link_targets and is_regular_file(path) and not _has_rows(path, label):
                continue
            return path
    return None


def _has_rows(path: Path, label: str) -> bool:
    # These import PyArrow, which a listing does not otherwise need.
    from gradmesh.data.columns import ColumnSelection
    from gradmesh.data.files import read_chunks

    return any(read_chunks(DataFile(path), ColumnSelection([normalize_name(label)])))
