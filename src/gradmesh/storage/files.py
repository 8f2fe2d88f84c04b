"""File system changes that are durable when the function returns."""

import os
import secrets
import stat
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from gradmesh.paths import add_error_filename

_TEMPORARY_SUFFIX = ".gradmesh-tmp"
PARTIAL_SUFFIX = ".gradmesh-partial"
_ACL_ATTRIBUTE = "system.posix_acl_access"
# Concurrent syncs share journal commits.
_SYNC_THREAD_COUNT = 32


FileWriter = Callable[[Path, bytes, int], None]


def sync_directory(directory: Path) -> None:
    """Make the creations, renames and removals in `directory` durable."""
    _sync_path(directory, os.O_RDONLY | os.O_DIRECTORY)


def _sync_path(path: Path, flags: int) -> None:
    descriptor = os.open(path, flags)
    try:
        with add_error_filename(path):
            os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing ancestors durably."""
    missing = [path for path in (directory, *directory.parents) if not path.exists()]
    directory.mkdir(parents=True, exist_ok=True)
    for path in missing:
        sync_directory(path.parent)


def sync_ancestors(directory: Path) -> None:
    """Make the path of `directory` durable. The process that created it may not have synced it."""
    device = directory.stat().st_dev
    for path in directory.resolve().parents:
        # A sync needs read permission, which a user may lack for another user's directory.
        with suppress(PermissionError):
            if path.stat().st_dev == device:
                sync_directory(path)


@contextmanager
def open_replacement(path: Path, mode: int = 0o644) -> Iterator[BinaryIO]:
    """Yield a stream that replaces `path` if the block succeeds. The block may close it.

    After a crash `path` holds either the old or the new content. A new file gets `mode` under the
    umask. An existing one keeps its owner, its ACL and those of its permissions that `mode` has.
    """
    create_directory(path.parent)
    temporary_path = path.with_name(f".{secrets.token_hex(8)}{_TEMPORARY_SUFFIX}")
    is_new = not path.exists()
    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
    descriptor = os.open(temporary_path, flags, mode if is_new else 0o600)
    try:
        with add_error_filename(path):
            if not is_new:
                _copy_permissions(path, descriptor, mode)
            with open(descriptor, "wb", closefd=False) as stream:
                yield stream
            os.fsync(descriptor)
        temporary_path.replace(path)
    finally:
        os.close(descriptor)
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)


def _copy_permissions(source: Path, descriptor: int, max_mode: int) -> None:
    status = source.stat()
    mode = status.st_mode & max_mode
    # Only root may change the owner, and a file system may support neither owners nor ACLs.
    with suppress(OSError):
        os.fchown(descriptor, -1, status.st_gid)
        os.fchown(descriptor, status.st_uid, -1)
    with suppress(OSError):
        os.removexattr(descriptor, _ACL_ATTRIBUTE)
    if os.fstat(descriptor).st_gid == status.st_gid:
        with suppress(OSError):
            os.setxattr(descriptor, _ACL_ATTRIBUTE, os.getxattr(source, _ACL_ATTRIBUTE))
    else:
        # The members of another group had only the permissions of all other users.
        mode &= ~stat.S_IRWXG | (mode & stat.S_IRWXO) << 3
    with suppress(OSError):
        os.fchmod(descriptor, mode)


def write_atomically(path: Path, data: bytes, mode: int = 0o644) -> None:
    with open_replacement(path, mode) as stream:
        stream.write(data)


@contextmanager
def write_new_files() -> Iterator[FileWriter]:
    """Yield a function that creates a file and its directory. All are durable after the block.

    A crash before that can leave any of them incomplete.
    """
    paths: list[Path] = []
    directories: set[Path] = set()

    def write_file(path: Path, data: bytes, mode: int) -> None:
        if (directory := path.parent) not in directories:
            directory.mkdir(exist_ok=True)
            directories.update((directory, directory.parent))
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
        with add_error_filename(path), open(descriptor, "wb") as stream:
            stream.write(data)
        paths.append(path)

    yield write_file
    with ThreadPoolExecutor(_SYNC_THREAD_COUNT) as executor:
        list(executor.map(lambda path: _sync_path(path, os.O_RDONLY), [*paths, *directories]))


def remove_temporary_files(directory: Path) -> None:
    """Remove what ended processes left of their writes, which may have filled the disk."""
    for path in [*directory.glob(f".*{_TEMPORARY_SUFFIX}"), *directory.glob(f"*{PARTIAL_SUFFIX}")]:
        path.unlink(missing_ok=True)
