"""An in-memory `Disk` with crashes, power losses, a full device and corruption."""

import errno
import os
import random
from typing import NamedTuple

from gradmesh.arrays import Buffer
from gradmesh.storage.disk import SECTOR_BYTES
from gradmesh.storage.segments import scan_log


class SimulatedCrash(Exception):  # noqa: N818
    """The process ended during a disk operation. Call `SimulatedDisk.crash` next."""


class _Change(NamedTuple):
    """An unsynced write, and how to undo it."""

    offset: int
    data: bytes
    previous_data: bytes
    previous_size: int


class SimulatedDisk:
    """Every random choice comes from `rng`, so a seed reproduces the content after a fault."""

    def __init__(self, rng: random.Random) -> None:
        self.is_full = False
        self.sync_count = 0
        self._rng = rng
        self._files: dict[str, bytearray] = {}
        self._unsynced: dict[str, list[_Change]] = {}
        self._operations_until_crash: int | None = None

    def list_names(self) -> list[str]:
        return list(self._files)

    def get_size(self, name: str) -> int:
        return len(self._files.get(name, b""))

    def read(self, name: str, offset: int, size: int) -> bytes:
        return bytes(self._files.get(name, b"")[offset : offset + size])

    read_large = read

    def write(self, name: str, offset: int, *chunks: Buffer) -> None:
        data = b"".join(chunks)
        is_crashing = self._count_operation()
        if is_crashing or self.is_full:
            boundaries = [start for start, _ in _split_sectors(offset, data)]
            data = data[: self._rng.choice([*boundaries, offset + len(data)]) - offset]
        self._record_change(name, offset, data)
        if is_crashing:
            raise SimulatedCrash(f"Crash while writing {name} at offset {offset}.")
        if self.is_full:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), name)

    def sync(self, name: str) -> None:
        self._crash_if_due("syncing", name)
        self.sync_count += 1
        self._unsynced.pop(name, None)

    def rename(self, name: str, new_name: str) -> None:
        self._crash_if_due("renaming", name)
        if name in self._files:
            self._files[new_name] = self._files.pop(name)
            self._unsynced[new_name] = self._unsynced.pop(name, [])

    def delete(self, name: str) -> None:
        self._crash_if_due("deleting", name)
        self._files.pop(name, None)
        self._unsynced.pop(name, None)

    def close(self) -> None:
        """Keep the files: the restarted worker opens the same object."""

    def crash_after(self, operation_count: int) -> None:
        """Let `operation_count` modifying operations succeed, and crash in the next one."""
        self._operations_until_crash = operation_count

    def crash(self, lose_unsynced: bool) -> None:
        """Simulate a power loss if `lose_unsynced`, and otherwise a killed process."""
        self._operations_until_crash = None
        if not lose_unsynced:
            return
        for name, changes in self._unsynced.items():
            content = self._files[name]
            for change in reversed(changes):
                _apply_change(content, change.offset, change.previous_data)
                _apply_change(content, change.previous_size, None)
            survival_rate = self._rng.choice((0.0, 0.5, 0.9, 1.0))
            for change in changes:
                self._apply_partially(content, change, survival_rate)
        self._unsynced.clear()

    def corrupt(self) -> None:
        """Flip a bit in the part of the live log that is recorded as synced, if there is a log."""
        if segments := [item for item in scan_log(self).segments if item.records]:
            segment = self._rng.choice(segments)
            # Without this write-back, a later power loss could undo a flip in the header.
            self._unsynced.pop(segment.name, None)
            offset = self._rng.randrange(segment.synced_offset)
            self._files[segment.name][offset] ^= 1 << self._rng.randrange(8)

    def copy(self) -> "SimulatedDisk":
        """Return a backup: an independent disk on which the current content is durable."""
        backup = SimulatedDisk(self._rng)
        backup._files = {name: content.copy() for name, content in self._files.items()}
        return backup

    def erase(self) -> None:
        self._files.clear()
        self._unsynced.clear()

    def _count_operation(self) -> bool:
        """Return whether the process crashes in this operation."""
        if self._operations_until_crash is None:
            return False
        self._operations_until_crash -= 1
        return self._operations_until_crash < 0

    def _crash_if_due(self, action: str, name: str) -> None:
        if self._count_operation():
            raise SimulatedCrash(f"Crash while {action} {name}.")

    def _record_change(self, name: str, offset: int, data: bytes) -> None:
        content = self._files.setdefault(name, bytearray())
        previous_data = bytes(content[offset : offset + len(data)])
        change = _Change(offset, data, previous_data, len(content))
        self._unsynced.setdefault(name, []).append(change)
        _apply_change(content, offset, data)

    def _apply_partially(self, content: bytearray, change: _Change, survival_rate: float) -> None:
        for offset, sector in _split_sectors(change.offset, change.data):
            if self._rng.random() < survival_rate:
                _apply_change(content, offset, sector)
            elif self._rng.random() < survival_rate:
                # The new file size reached the disk without the data.
                _apply_change(content, offset + len(sector), b"")


def _apply_change(content: bytearray, offset: int, data: bytes | None) -> None:
    if offset > len(content):
        content.extend(bytes(offset - len(content)))
    if data is None:
        del content[offset:]
    else:
        content[offset : offset + len(data)] = data


def _split_sectors(offset: int, data: bytes) -> list[tuple[int, bytes]]:
    """Return the file offset and the bytes of each part of a write that lies in one sector."""
    starts = range(-(offset % SECTOR_BYTES), len(data), SECTOR_BYTES)
    return [
        (offset + max(start, 0), data[max(start, 0) : start + SECTOR_BYTES]) for start in starts
    ]
