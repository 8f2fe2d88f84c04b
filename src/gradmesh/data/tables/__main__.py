"""Writes a table's `SnapshotResult` to standard output as MessagePack."""

import importlib
import re
import sys
from pathlib import Path

import msgspec

from gradmesh.data.tables.snapshot import Snapshot, SnapshotResult
from gradmesh.errors import InputError, find_os_error, is_io_error, is_path_error

# The two forms in which Rust prints an errno.
_RUST_ERROR_NUMBER = re.compile(r"\(os error ([0-9]+)\)|Os \{ code: ([0-9]+)")


def read_snapshot(module_name: str, root: Path) -> SnapshotResult:
    try:
        module = importlib.import_module(f"{__package__}.{module_name}")
    except ImportError:
        return f"its library is not installed; run `pip install 'gradmesh[{module_name}]'`"
    try:
        snapshot: Snapshot = module.read_snapshot(root)
    except MemoryError:
        raise
    except Exception as error:
        if isinstance(error, InputError) and is_io_error(error):
            return (str(error),)
        if error_number := _find_io_error(error):
            return error_number
        if isinstance(error, InputError):
            return str(error)
        # The library's message can quote the log, whose column statistics are row values.
        return (
            f"its library raised {type(error).__name__}, so the log is unreadable, incomplete or "
            "uses a newer feature; check its permissions, copy the whole table again, or upgrade "
            f"the library of gradmesh[{module_name}]"
        )
    return snapshot


def _find_io_error(error: BaseException | None) -> int | None:
    """Return the errno of an I/O error that caused `error`."""
    while error is not None:
        match = _RUST_ERROR_NUMBER.search(str(error))
        cause = find_os_error(OSError(int(match[1] or match[2]), "") if match else error)
        if cause and not is_path_error(cause):
            return cause.errno
        error = error.__cause__ or error.__context__
    return None


if __name__ == "__main__":
    arguments = sys.argv[1], Path(sys.argv[2])
    # A library reports a failed `stat` as a missing file, so only a repeated message is certain.
    if isinstance(result := read_snapshot(*arguments), str):
        result = read_snapshot(*arguments)
    sys.stdout.buffer.write(msgspec.msgpack.encode(result))
    sys.stdout.flush()
