"""The exclusive lock on a state directory.

It is a POSIX record lock, because unlike flock() such a lock is not inherited by a forked child
and can be tested without being taken. A process loses it by closing any descriptor of the lock
file, so a process that holds the lock must never open that file again. A user's program may, as
for a backup, so an open file description lock on the next byte also keeps a second writer out.
"""

import fcntl
import os
import struct
from pathlib import Path

from gradmesh.errors import InputError
from gradmesh.paths import add_error_filename

LOCK_FILE_NAME = "lock"
UNKNOWN_PID = 0
# struct flock on 64-bit Linux: type, whence, start, length, process ID.
_FLOCK = struct.Struct("hhqqi4x")

_held_locks: dict[Path, "DirectoryLock"] = {}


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
        self._key = directory.resolve()
        if self._key in _held_locks:
            raise DirectoryLockedError(directory)
        self._descriptor = os.open(directory / LOCK_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o644)
        _held_locks[self._key] = self
        try:
            os.lockf(self._descriptor, os.F_TLOCK, 1)
            request = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 1, 1, 0)
            fcntl.fcntl(self._descriptor, fcntl.F_OFD_SETLK, request)
        except (BlockingIOError, PermissionError):
            self.release()
            raise DirectoryLockedError(directory) from None
        except OSError as error:
            self.release()
            error.filename = str(directory / LOCK_FILE_NAME)
            raise

    def release(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1
            del _held_locks[self._key]


def is_directory_locked(directory: Path) -> bool:
    """Return whether a worker has `directory` open. It takes no lock and creates no file."""
    return find_directory_holder(directory) is not None


def find_directory_holder(directory: Path) -> int | None:
    """As `find_lock_holder`. This process counts as `UNKNOWN_PID`."""
    if directory.resolve() in _held_locks:
        return UNKNOWN_PID
    try:
        with add_error_filename(path := directory / LOCK_FILE_NAME), path.open("rb", 0) as file:
            return find_lock_holder(file.fileno())
    except FileNotFoundError:
        return None


def find_lock_holder(descriptor: int, offset: int = 0) -> int | None:
    """Return the other process that has locked the byte at `offset` of a file, or `UNKNOWN_PID`."""
    request = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, offset, 1, 0)
    lock_type, *_, pid = _FLOCK.unpack(fcntl.fcntl(descriptor, fcntl.F_GETLK, request))
    # The kernel reports 0 for another PID namespace, and a negative ID for another machine or an
    # open file description. kill() would take those for a process group, or for all processes.
    return None if lock_type == fcntl.F_UNLCK else max(int(pid), UNKNOWN_PID)


def _close_inherited_locks() -> None:
    """A forked child, such as a loader's, must not keep a lock after its parent has died."""
    for lock in list(_held_locks.values()):
        lock.release()


os.register_at_fork(after_in_child=_close_inherited_locks)
