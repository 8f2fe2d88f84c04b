"""Atomic, durable replacement of an output file."""

import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from gradmesh.errors import InputError
from gradmesh.storage.files import create_directory, sync_directory


@contextmanager
def open_output_file(path: Path) -> Iterator[BinaryIO]:
    """Yield a stream whose content replaces `path` only if the block succeeds."""
    if path.exists() and not path.is_file():
        raise InputError(f"{path}: the output exists and is not a regular file. Name another path.")
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.tmp")
    try:
        create_directory(path.parent)
        stream = temporary_path.open("xb")
    except OSError as error:
        raise InputError(
            f"{path}: cannot create the output: {error.strerror}. Name a writable directory."
        ) from error
    try:
        with stream:
            yield stream
            stream.flush()
            os.fsync(stream.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)
