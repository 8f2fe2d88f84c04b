"""The two entry points through which a state directory of an earlier release is used."""

from pathlib import Path

from gradmesh.errors import InputError
from gradmesh.migration.commit_files import FILE_NAMES
from gradmesh.paths import path_exists
from gradmesh.protocol import Store
from gradmesh.storage.disk import Disk


def upgrade_directory(directory: Path, disk: Disk) -> None:
    """A worker calls this with the directory locked, before it opens its store on `disk`."""
    _refuse_old_log(directory)


def select_readable_store(directory: Path, store: Store) -> Store:
    """Return what a read-only command uses in place of `store`, which is that of `directory`."""
    _refuse_old_log(directory)
    return store


def _refuse_old_log(directory: Path) -> None:
    if path_exists(directory / FILE_NAMES[0]):
        raise InputError(f"{directory} has the log of an earlier release, which cannot be read")
