"""The files of a shard that its worker does not train on, as its state directory records them."""

from contextlib import suppress
from pathlib import Path

import msgspec

from gradmesh.paths import read_file
from gradmesh.storage.files import write_atomically

_FILE_NAME = "rejected-files.json"

# One message for each file, with its path, the cause and the remedy, and without row values.
RejectedFiles = tuple[str, ...]


def read_rejected_files(state_directory: Path) -> RejectedFiles:
    try:
        return msgspec.json.decode(read_file(state_directory / _FILE_NAME), type=RejectedFiles)
    except (FileNotFoundError, ValueError):
        return ()


def write_rejected_files(state_directory: Path, messages: RejectedFiles) -> None:
    # The commit log reports a failed disk.
    with suppress(OSError):
        write_atomically(state_directory / _FILE_NAME, msgspec.json.encode(messages))
