"""The processes of a local run: who is alive, on which port, and how far.

Worker `i` holds a POSIX lock on byte `i` of a lock file, so the kernel knows its process ID, and a
dead worker can never appear alive. Its row in a mapped file has the rest. A row is valid only
while the lock is held, apart from the fields that describe how the process ended. Workers listen
on ports that the kernel chooses at each start, so no other program can take their addresses.
"""

import fcntl
import math
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from gradmesh.paths import add_error_filename, path_exists
from gradmesh.protocol import MAX_WORKER_COUNT, Member, NetworkConfig
from gradmesh.provisioning.manifest import PROTOCOL_VERSION
from gradmesh.storage.lock import find_lock_holder
from gradmesh.transport.handshake import Address, DirectAddress
from gradmesh.worker.heap import release_free_pages
from gradmesh.worker.host import WorkerHost
from gradmesh.worker.load import Clock, DilatedClock
from gradmesh.worker.publication import WorkerProgress

LOOPBACK_HOST = "127.0.0.1"
NO_EXIT_CODE = -1

_ROW_TYPE = np.dtype(
    [
        ("updated_at", "<f8"),
        ("step_index", "<i8"),
        ("loss", "<f4"),
        ("round", "<i4"),
        ("position", "<i4"),
        ("start_count", "<i4"),
        ("port", "<u2"),
        ("exit_code", "<i2"),
        ("is_finished", "?"),
        ("is_fatal", "?"),
        ("is_loaded", "?"),
        ("is_active", "?"),
    ]
)
_HEADER_TYPE = np.dtype([("fault_digest", "<u8"), ("is_stop_requested", "<u8")])
_TABLE_TYPE = np.dtype([("header", _HEADER_TYPE), ("rows", _ROW_TYPE, MAX_WORKER_COUNT)])
# The number in each name is the format version.
_TABLE_FILE_NAME = "processes-3.table"
_LOCK_FILE_NAME = "processes-2.lock"
# The launcher locks this byte while the workers load. Its death releases them too.
_START_LOCK_OFFSET = MAX_WORKER_COUNT
# Worker `i` also locks the byte at this offset plus `i`, which shows its protocol version.
_PROTOCOL_LOCK_OFFSET = PROTOCOL_VERSION * MAX_WORKER_COUNT
# In CPU time, because the next rounds fault most of those pages in again.
_RELEASE_INTERVAL_SECONDS = 0.3
_WORKERS_PER_TIMEOUT = 128


class ProcessTable:
    """A worker must open this only once: closing a second copy would release its lock.

    The table of a run that this process cannot write, such as a mounted backup, is read-only.
    """

    def __init__(self, run_directory: Path) -> None:
        lock_path, table_path = run_directory / _LOCK_FILE_NAME, run_directory / _TABLE_FILE_NAME
        self.is_writable = os.access(run_directory, os.W_OK, effective_ids=True)
        if self.is_writable:
            self._lock_file = lock_path.open("a+b", buffering=0)
            table = map_array(table_path, _TABLE_TYPE)
        elif path_exists(table_path):
            self._lock_file = lock_path.open("rb", buffering=0)
            table = np.asarray(np.memmap(table_path, _TABLE_TYPE, "r", shape=(1,)))
        else:
            self._lock_file = Path(os.devnull).open("rb", buffering=0)  # noqa: SIM115
            table = np.zeros(1, _TABLE_TYPE)
        self.header = table["header"][0]
        self.rows = table["rows"][0]

    def find_pid(self, index: int) -> int | None:
        return find_lock_holder(self._lock_file.fileno(), index) or None

    def has_current_protocol(self, index: int) -> bool:
        return bool(find_lock_holder(self._lock_file.fileno(), _PROTOCOL_LOCK_OFFSET + index))

    def register_worker(self, index: int) -> bool:
        """Become the process of worker `index`, or return False if it has one."""
        try:
            fcntl.lockf(self._lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, index)
        except (BlockingIOError, PermissionError):
            return False
        fcntl.lockf(self._lock_file, fcntl.LOCK_EX, 1, _PROTOCOL_LOCK_OFFSET + index)
        self.clear_row(index)
        self.rows["start_count"][index] += 1
        return True

    def clear_row(self, index: int) -> None:
        row = self.rows[index]
        row["port"], row["is_active"], row["updated_at"] = 0, False, 0
        row["exit_code"], row["is_fatal"], row["is_loaded"] = NO_EXIT_CODE, False, False

    def get_address(self, index: int) -> Address | None:
        port = int(self.rows["port"][index])
        return DirectAddress((LOOPBACK_HOST, port)) if port and self.find_pid(index) else None

    @contextmanager
    def hold_start_lock(self, *, is_exclusive: bool) -> Iterator[None]:
        mode = fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH
        fcntl.lockf(self._lock_file, mode, 1, _START_LOCK_OFFSET)
        try:
            yield
        finally:
            fcntl.lockf(self._lock_file, fcntl.LOCK_UN, 1, _START_LOCK_OFFSET)


class LocalHost(WorkerHost):
    """The machine of a local run, as worker `index` sees it."""

    def __init__(self, table: ProcessTable, index: int) -> None:
        self._table = table
        self._row = table.rows[index]
        self._release_time = 0.0

    def get_address(self, member: Member) -> Address | None:
        return self._table.get_address(member.index)

    def get_listen_address(self, member: Member) -> Address | None:
        return LOOPBACK_HOST, 0

    def create_clock(self, tick_seconds: float) -> Clock:
        worker_count = int(np.count_nonzero(self._table.rows["start_count"]))
        return DilatedClock(tick_seconds, worker_count / len(os.sched_getaffinity(0)))

    def wait_for_start(self) -> None:
        self._row["is_loaded"] = True
        with self._table.hold_start_lock(is_exclusive=False):
            pass

    def report_port(self, port: int) -> None:
        self._row["port"] = port

    def report_progress(self, progress: WorkerProgress | None, now: float) -> None:
        row = self._row
        if progress:
            row["position"], row["step_index"] = progress.position, progress.step_index
            row["round"], row["loss"] = progress.round, progress.loss
            row["is_finished"], row["is_active"] = progress.is_finished, True
        row["updated_at"] = now
        if (cpu_time := time.process_time()) >= self._release_time:
            self._release_time = cpu_time + _RELEASE_INTERVAL_SECONDS
            release_free_pages()


def compute_local_timeout(network: NetworkConfig, worker_count: int) -> float:
    """Return the liveness timeout in real seconds, for workers that share this machine's cores."""
    return network.liveness_timeout_seconds * math.ceil(worker_count / _WORKERS_PER_TIMEOUT)


def map_array(path: Path, dtype: np.dtype) -> np.ndarray:
    """Return one element of `dtype` that processes share through `path`. It starts as zeros."""
    with (
        add_error_filename(path),
        open(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), "r+b") as file,
    ):
        # Allocating, unlike truncating, makes a full disk an error here instead of a later SIGBUS.
        # Where glibc emulates it, it fails with O_APPEND and can overwrite concurrent writes.
        if os.fstat(file.fileno()).st_size < dtype.itemsize:
            os.posix_fallocate(file.fileno(), 0, dtype.itemsize)
        return np.asarray(np.memmap(file, dtype, "r+", shape=(1,)))


def is_process_suspended(pid: int) -> bool:
    """Return whether a signal or a debugger has stopped the process."""
    try:
        status = Path(f"/proc/{pid}/stat").read_bytes()
    except OSError:
        return False
    # The state follows the command name, which is in parentheses and may contain any character.
    return status.rpartition(b")")[2].split()[0] in (b"T", b"t")
