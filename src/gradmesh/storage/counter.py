"""Records a worker's last commit in memory that outlives its process, and that no backup restores.

A commit is recorded after its sync and before the worker acts on it. A log that ends with the
recorded commit, or with the next one, therefore has everything that the worker has voted for.
The same memory marks a worker that has never started, because a copy of its kit could not.
"""

import os
import stat
import struct
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from gradmesh.paths import add_error_filename

_TMPFS_DIRECTORY = Path("/dev/shm")
_VALUE = struct.Struct("<QQQ")

# The segment, the ordinal and the chained checksum of a record.
CommitId = tuple[int, int, int]


class CommitCounter:
    """A counter in this process's memory. A simulated machine gets a new one at each boot."""

    def __init__(self) -> None:
        self.value: CommitId | None = None

    def record_commit(self, commit: CommitId) -> None:
        self.value = commit


class TmpfsCounter(CommitCounter):
    """Without a usable tmpfs, `value` is None at every start, so no log counts as intact."""

    def __init__(self, job_id: str, index: int) -> None:
        super().__init__()
        self._path = get_counter_path(job_id, index)
        self._descriptor: int | None = None
        with suppress(OSError):
            self._open_file()

    def record_commit(self, commit: CommitId) -> None:
        super().record_commit(commit)
        if self._descriptor is not None:
            with add_error_filename(self._path):
                os.pwrite(self._descriptor, _VALUE.pack(*commit), 0)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _open_file(self) -> None:
        _create_private_directory(self._path.parent)
        with open(os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600), "r+b", 0) as file:
            # No later write can then fail on a full tmpfs.
            os.posix_fallocate(file.fileno(), 0, _VALUE.size)
            if any(data := file.read(_VALUE.size)):
                self.value = _VALUE.unpack(data)
            self._descriptor = os.dup(file.fileno())


def get_counter_path(job_id: str, index: int) -> Path:
    return _TMPFS_DIRECTORY / f"gradmesh-{os.geteuid()}" / f"{job_id}-{index}"


def delete_counter(job_id: str, index: int) -> None:
    """The worker's next start is then like one after a reboot."""
    with suppress(OSError):
        get_counter_path(job_id, index).unlink()


def mark_first_start(job_id: str, index: int) -> None:
    """Call it only if the worker has never voted, and cannot start on another machine."""
    with suppress(OSError):
        _create_private_directory((path := _get_marker_path(job_id, index)).parent)
        path.touch()


def has_first_start_marker(job_id: str, index: int) -> bool:
    return _access_marker(job_id, index, Path.stat)


def consume_first_start(job_id: str, index: int) -> bool:
    """Return True at most once, and only on the machine that called `mark_first_start`."""
    return _access_marker(job_id, index, Path.unlink)


def _access_marker(job_id: str, index: int, operation: Callable[[Path], object]) -> bool:
    try:
        _create_private_directory((path := _get_marker_path(job_id, index)).parent)
        operation(path)
    except OSError:
        return False
    return True


def _get_marker_path(job_id: str, index: int) -> Path:
    return get_counter_path(job_id, index).with_suffix(".first-start")


def _create_private_directory(path: Path) -> None:
    """Every user can create names in the tmpfs."""
    path.mkdir(0o700, exist_ok=True)
    status = path.lstat()
    if status.st_uid != os.geteuid() or not stat.S_ISDIR(status.st_mode):
        raise PermissionError(f"{path} is not a directory of this user")
