"""Queries of the file system that raise OSError unless they know the answer.

`os.path`, `glob`, `os.walk` and, depending on Python's version, `pathlib` report a path as absent
after an I/O error.
"""

import errno
import fnmatch
import os
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from gradmesh.objects import ObjectEntry, find_object

_ABSENCE_ERRORS = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP)

DirectoryEntry = os.DirEntry[str] | ObjectEntry


@contextmanager
def suppress_absence() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in _ABSENCE_ERRORS:
            raise


@contextmanager
def add_error_filename(path: Path) -> Iterator[None]:
    """Set the `filename` of an OSError, which a failed read, write or sync leaves as None."""
    try:
        yield
    except OSError as error:
        if error.errno and error.filename is None:
            error.filename = str(path)
        raise


def read_file(path: Path) -> bytes:
    """As `Path.read_bytes`, with a `filename` in every OSError."""
    with add_error_filename(path):
        return path.read_bytes()


def read_range(path: Path, start: int, stop: int) -> bytes:
    """Return fewer bytes if the file ends before `stop`."""
    with path.open("rb") as stream:
        if (size := stream.seek(0, os.SEEK_END)) <= start:
            return b""
        stream.seek(start)
        return stream.read(min(stop, size) - start)


def path_exists(path: Path) -> bool:
    return bool(_read_mode(path))


def is_directory(path: Path) -> bool:
    return stat.S_ISDIR(_read_mode(path))


def has_subdirectory(directory: Path, name: str) -> bool:
    """As `is_directory`, without the cost of a `Path`: each shard needs 24 calls or more."""
    if find_object(directory):
        return is_directory(directory / name)
    try:
        return stat.S_ISDIR(os.stat(f"{directory}/{name}").st_mode)
    except OSError as error:
        if error.errno not in _ABSENCE_ERRORS:
            raise
        return False


def is_regular_file(path: Path) -> bool:
    return stat.S_ISREG(_read_mode(path))


def resolve_path(path: Path) -> Path:
    """As `Path.resolve`, so `path` need not exist."""
    if object_path := find_object(path):
        return object_path
    with suppress_absence(), suppress(PermissionError):
        return Path(os.path.realpath(path, strict=True))
    return Path(os.path.realpath(path))


def resolve_directories(path: Path) -> Path:
    """As `resolve_path`, but a link to a file with another suffix is kept for its format."""
    target = resolve_path(path)
    if is_regular_file(target) and target.suffix != path.suffix:
        return resolve_path(path.parent) / path.name
    return target


def list_children(directory: Path, name_pattern: str = "*") -> list[Path]:
    """Return the matching entries, including hidden ones. An absent `directory` has none."""
    with suppress_absence():
        prefix = find_object(directory)
        names = [entry.name for entry in prefix.list_entries()] if prefix else os.listdir(directory)
        return [directory / name for name in fnmatch.filter(names, name_pattern)]
    return []


def list_directory_entries(directory: Path) -> list[DirectoryEntry]:
    if prefix := find_object(directory):
        return [*prefix.list_entries()]
    with os.scandir(directory) as iterator:
        return list(iterator)


def walk_directory(root: Path) -> Iterator[tuple[str, list[str], list[str]]]:
    """As `os.walk`, but links are files. A subdirectory may vanish, or be unreadable."""
    entries: list[DirectoryEntry] = []
    with suppress_absence(), suppress(PermissionError):
        entries = list_directory_entries(root)
    subdirectories = [entry.name for entry in entries if not entry.is_symlink() and entry.is_dir()]
    files = (entry for entry in entries if entry.is_symlink() or entry.is_file())
    yield str(root), subdirectories, [entry.name for entry in files]
    for name in subdirectories:
        yield from walk_directory(root / name)


def expand_glob(directory: Path, pattern: str) -> list[Path]:
    """As `glob.glob` with `root_dir` and `recursive`, which skips private directories."""
    paths, parts = [directory], Path(pattern).parts
    for part in parts:
        paths = [match for path in paths for match in _match_part(path, part)]
    paths = [path for path in paths if path != directory or os.path.isabs(pattern)]
    return list(filter(is_directory, paths)) if pattern.endswith("/") else paths


def _match_part(directory: Path, part: str) -> Iterator[Path]:
    with suppress_absence(), suppress(PermissionError):
        if part == "**":
            yield directory
            for child in _match_part(directory, "*"):
                yield from _match_part(child, part)
        elif set(part).isdisjoint("*?["):
            (directory / part).lstat()
            yield directory / part
        else:
            children = list_children(directory, part)
            yield from (path for path in children if part[0] == "." or path.name[0] != ".")


def _read_mode(path: Path) -> int:
    with suppress_absence():
        return int((find_object(path) or path).stat().st_mode)
    return 0
