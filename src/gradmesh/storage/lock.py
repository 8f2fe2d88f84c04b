"""The exclusive lock on a state directory.

It is a POSIX record lock, because unlike flock() such a lock is not inherited by a forked child
and can be tested without being taken. A process loses it by closing any descriptor of the lock
file, so a process that holds the lock must never open that file again.
"""

import os
from pathlib import Path

from gradmesh.errors import InputError

LOCK_FILE_NAME = "lock"

# The process ID is part of the key because a forked child inherits this set but not the locks.
_held_locks: set[tuple[int, Path]] = set()


class DirectoryLockedError(InputError):
    """Another worker has the state directory open."""

    def __init__(self, directory: Path) -> None:
        super().__init__(
            f"The state directory {directory} is in use by a running worker. "
            "Stop that worker, or give this one a different state directory."
        )


class DirectoryLock:
    """Holds the lock on `directory` until `release` is called or the process ends."""

    def __init__(self, directory: Path) -> None:
        self._key = _get_lock_key(directory)
        if self._key in _held_locks:
            raise DirectoryLockedError(directory)
        self._descriptor = os.open(directory / LOCK_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o644)
        try:
            os.lockf(self._descriptor, os.F_TLOCK, 0)
        except (BlockingIOError, PermissionError):
            os.close(self._descriptor)
            raise DirectoryLockedError(directory) from None
        _held_locks.add(self._key)

    def release(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1
            _held_locks.remove(self._key)


def is_directory_locked(directory: Path) -> bool:
    """Return whether a worker has `directory` open. It takes no lock and creates no file."""
    if _get_lock_key(directory) in _held_locks:
        return True
    try:
        descriptor = os.open(directory / LOCK_FILE_NAME, os.O_RDONLY)
    except FileNotFoundError:
        return False
    try:
        os.lockf(descriptor, os.F_TEST, 0)
    except (BlockingIOError, PermissionError):
        return True
    finally:
        os.close(descriptor)
    return False


def _get_lock_key(directory: Path) -> tuple[int, Path]:
    return os.getpid(), directory.resolve()
