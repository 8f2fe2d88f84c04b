"""Damage to the state directories of real workers."""

import random
import shutil
from contextlib import closing, suppress
from pathlib import Path

from gradmesh.storage.disk import DirectoryReader
from gradmesh.storage.segments import HEADER_BYTES, scan_log
from gradmesh.storage.snapshot import DirectorySnapshot


def erase_directory(directory: Path) -> None:
    with suppress(FileNotFoundError):
        shutil.rmtree(directory)


def copy_log(directory: Path, destination: Path) -> None:
    """Replace `destination` with the store of `directory`, whose worker may be running."""
    erase_directory(destination)
    destination.mkdir(parents=True)
    with closing(DirectorySnapshot(directory)) as snapshot:
        for name in snapshot.list_names():
            # The header of a segment must not be newer than its records.
            header = snapshot.read(name, 0, HEADER_BYTES)
            content = snapshot.read(name, HEADER_BYTES, snapshot.get_size(name))
            (destination / name).write_bytes(header + content)


def corrupt_log(directory: Path, rng: random.Random) -> None:
    """Flip one bit of the durable part of the log."""
    if segments := scan_log(DirectoryReader(directory)).segments:
        segment = rng.choice(segments)
        path = directory / segment.name
        content = bytearray(path.read_bytes())
        content[rng.randrange(segment.synced_offset)] ^= 1 << rng.randrange(8)
        path.write_bytes(content)
