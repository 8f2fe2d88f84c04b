"""The rounds that `status` has reported for the workers that it cannot dial.

Those come from other workers' logs. Each is a lower bound of a published round, but the worker that
knew the highest one may have failed since.
"""

import fcntl
import os
from pathlib import Path

import msgspec

from gradmesh.errors import InputError
from gradmesh.storage.files import write_atomically

_FILE_NAME = "outbound-rounds.json"


def merge_reported_rounds(kit_directory: Path, rounds: dict[int, int]) -> dict[int, int]:
    """Return the highest round of each worker so far. Without a durable record, return no round."""
    path, descriptor = kit_directory / _FILE_NAME, os.open(kit_directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        stored = msgspec.json.decode(
            path.read_bytes() if path.exists() else b"{}", type=dict[int, int]
        )
        merged = stored | {index: max(rounds[index], stored.get(index, 0)) for index in rounds}
        if merged != stored:
            write_atomically(path, msgspec.json.encode(merged))
        return merged
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is damaged ({error}); delete it") from error
    except OSError:
        return {}
    finally:
        os.close(descriptor)
