"""The parameters of a warm start, as a file in each kit whose digest the manifest signs."""

import os
from pathlib import Path

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError, translate_os_errors
from gradmesh.paths import read_file
from gradmesh.protocol import compute_digest
from gradmesh.storage.files import write_atomically

_FILE_NAME = "initial-parameters.bin"


def write_initial_parameters(directory: Path, parameters: FloatVector) -> None:
    write_atomically(directory / _FILE_NAME, parameters.tobytes())


def link_initial_parameters(source_directory: Path, directory: Path) -> None:
    """Use a hard link where possible, because a job can have thousands of kits."""
    try:
        os.link(source_directory / _FILE_NAME, directory / _FILE_NAME)
    except OSError:
        write_atomically(directory / _FILE_NAME, read_file(source_directory / _FILE_NAME))


def read_initial_parameters(directory: Path, expected_digest: bytes) -> FloatVector:
    with translate_os_errors(path := directory / _FILE_NAME):
        content = read_file(path)
    if compute_digest(content) != expected_digest:
        raise InputError(f"{path}: its digest differs from the manifest's; copy the kit again")
    return np.frombuffer(content, np.float32).copy()
