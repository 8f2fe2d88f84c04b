"""The ID of a directory shard, which stays the same while all of its files change."""

import ctypes
import os
import struct
from pathlib import Path

from msgspec import Struct

from gradmesh.data.tables.snapshot import find_table, load_snapshot
from gradmesh.errors import translate_os_errors
from gradmesh.objects import find_object
from gradmesh.paths import is_directory, resolve_path

TABLE_ID_PREFIX, DIRECTORY_ID_PREFIX = "table:", "directory:"
_AT_FDCWD = -100
_STATX_INO_AND_BTIME = 0x900
# struct statx: stx_mask, stx_ino, and the seconds and nanoseconds of stx_btime.
_STATX = struct.Struct("=I28xQ40xqI164x")


class ShardLocation(Struct, frozen=True):
    """The result of `read_shard_id`, and the resolved path on the machine that computed it."""

    id: str = ""
    path: bytes = b""


def locate_shard(path: Path) -> ShardLocation:
    shard_id = read_shard_id(path)
    return ShardLocation(shard_id, os.fsencode(resolve_path(path)) if shard_id else b"")


def read_volume_id(path: Path) -> int:
    """Return the ID of the file system that has `path`, or 0 if there is none."""
    with translate_os_errors(path):
        return 0 if find_object(path) else os.statvfs(path).f_fsid


def read_shard_id(path: Path) -> str:
    """Return a table's UUID with the partition, a URL, or a directory's inode and creation time.

    Only the first survives a copy. The ID is empty for a file, and on a file system without
    creation times, because inode numbers are reused.
    """
    with translate_os_errors(path):
        if not is_directory(path):
            return ""
        if prefix := find_object(path):
            return str(prefix)
        if (table := find_table(path)) and (uuid := load_snapshot(*table).uuid):
            return f"{TABLE_ID_PREFIX}{uuid}/{os.path.relpath(resolve_path(path), table[0])}"
    buffer = ctypes.create_string_buffer(_STATX.size)
    if statx := getattr(ctypes.CDLL(None), "statx", None):
        statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_INO_AND_BTIME, buffer)
    mask, inode, seconds, nanoseconds = _STATX.unpack(buffer.raw)
    has_fields = mask & _STATX_INO_AND_BTIME == _STATX_INO_AND_BTIME and seconds
    return f"{DIRECTORY_ID_PREFIX}{inode}-{seconds}.{nanoseconds:09}" if has_fields else ""
