"""The rounds that `status` has reported for the workers that it cannot dial.

Those come from other workers' logs. Each is a lower bound of a published round, but the worker that
knew the highest one may have failed since.
"""

import fcntl
import logging
import os
from pathlib import Path

from gradmesh.storage.checked_json import decode_checked_json, encode_checked_json
from gradmesh.storage.files import write_atomically

_FILE_NAME = "outbound-rounds.json"

_logger = logging.getLogger(__name__)


def merge_reported_rounds(kit_directory: Path, rounds: dict[int, int]) -> dict[int, int]:
    """Return the highest round of each worker so far. Without a durable record, return no round."""
    path, descriptor = kit_directory / _FILE_NAME, os.open(kit_directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        stored = _read_rounds(path)
        merged = stored | {index: max(rounds[index], stored.get(index, 0)) for index in rounds}
        if merged != stored:
            write_atomically(path, encode_checked_json(merged))
        return merged
    except OSError:
        return {}
    finally:
        os.close(descriptor)


def _read_rounds(path: Path) -> dict[int, int]:
    try:
        return decode_checked_json(path.read_bytes(), dict[int, int])
    except FileNotFoundError:
        return {}
    except ValueError as error:
        _logger.warning("%s is damaged (%s), and is replaced from the workers' logs", path, error)
        return {}
