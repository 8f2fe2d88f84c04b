"""Atomic, durable replacement of a file that the user named."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from gradmesh.errors import GradmeshError, InputError
from gradmesh.storage.files import open_replacement

_COMPRESSION_SUFFIXES = (".br", ".bz2", ".gz", ".lz4", ".xz", ".zip", ".zst")


@contextmanager
def open_output_file(path: Path, *, is_compressed: bool = False) -> Iterator[BinaryIO]:
    """Yield a stream whose content replaces `path` only if the block succeeds.

    As with a shell's `>`, a symbolic link is followed and a file keeps its permissions.
    `is_compressed` states that the caller compresses the content as the suffix says.
    """
    if path.suffix.lower() in _COMPRESSION_SUFFIXES and not is_compressed:
        raise InputError(f"{path}: this output is not compressed. Remove the suffix {path.suffix}.")
    if path.exists() and not path.is_file():
        raise InputError(f"{path}: the output exists and is not a regular file. Name another path.")
    if path.exists() and not os.access(path, os.W_OK):
        raise InputError(f"{path}: the output exists and is not writable. Name another path.")
    stream = None
    try:
        with open_replacement(Path(os.path.realpath(path)), 0o666) as stream:
            yield stream
    except OSError as error:
        if stream is None:
            raise InputError(
                f"{path}: cannot create the output: {error.strerror}. Name a writable directory."
            ) from error
        raise GradmeshError(
            f"{path}: cannot write the output: {error.strerror}. Check the disk and its free space."
        ) from error
