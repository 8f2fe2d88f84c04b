"""Writes a table's `Snapshot`, or an error message, to standard output as MessagePack."""

import importlib
import sys
from pathlib import Path

import msgspec

from gradmesh.data.tables.snapshot import Snapshot
from gradmesh.errors import InputError


def read_snapshot(module_name: str, root: Path) -> Snapshot | str:
    try:
        module = importlib.import_module(f"{__package__}.{module_name}")
    except ImportError:
        return f"its library is not installed; run `pip install 'gradmesh[{module_name}]'`"
    try:
        snapshot: Snapshot = module.read_snapshot(root)
    except InputError as error:
        return str(error)
    except MemoryError:
        raise
    except Exception as error:
        # The library's message can quote the log, whose column statistics are row values.
        return (
            f"its library raised {type(error).__name__}, so the log is unreadable, incomplete or "
            "uses a newer feature; check its permissions, copy the whole table again, or upgrade "
            f"the library of gradmesh[{module_name}]"
        )
    return snapshot


if __name__ == "__main__":
    sys.stdout.buffer.write(msgspec.msgpack.encode(read_snapshot(sys.argv[1], Path(sys.argv[2]))))
    sys.stdout.flush()
