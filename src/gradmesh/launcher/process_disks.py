"""Damage to the state directories of real workers."""

import random
import shutil
from contextlib import closing, suppress
from pathlib import Path

from gradmesh.storage.disk import DirectoryDisk, DirectoryReader
from gradmesh.storage.log import CommitLog, read_records
from gradmesh.storage.segments import CorruptLogError, get_file_name, read_live_segment


def erase_directory(directory: Path) -> None:
    with suppress(FileNotFoundError):
        shutil.rmtree(directory)


def copy_log(directory: Path, destination: Path) -> None:
    """Replace `destination` with the log of `directory`, whose worker may be running."""
    erase_directory(destination)
    with closing(CommitLog(DirectoryDisk(destination))) as log, suppress(CorruptLogError):
        log.recover()
        for index, record in enumerate(read_records(directory)):
            (log.append if index else log.write_checkpoint)(record)


def corrupt_log(directory: Path, rng: random.Random) -> None:
    """Flip one bit of the durable part of the log."""
    with suppress(CorruptLogError):
        if segment := read_live_segment(DirectoryReader(directory)):
            path = directory / get_file_name(segment.end.epoch)
            content = bytearray(path.read_bytes())
            content[rng.randrange(segment.synced_offset)] ^= 1 << rng.randrange(8)
            path.write_bytes(content)
