"""The file sink of Spark Structured Streaming, whose failed batches leave uncommitted files."""

import re
from pathlib import Path
from urllib.parse import unquote

import msgspec

from gradmesh.data.tables.snapshot import Snapshot, TableEntry
from gradmesh.errors import InputError
from gradmesh.paths import walk_directory

_LOG_NAME = re.compile(r"[0-9]+(\.compact)?")


def read_snapshot(root: Path) -> Snapshot:
    logs = (path for path in (root / "_spark_metadata").iterdir() if _LOG_NAME.fullmatch(path.name))
    committed_names: set[str] = set()
    for log in sorted(logs, key=lambda path: int(path.stem), reverse=True):
        _, *lines = log.read_bytes().splitlines()
        uris = (msgspec.json.decode(line)["path"] for line in lines)
        committed_names.update(unquote(uri.rpartition("/")[2]) for uri in uris)
        if log.suffix == ".compact":
            break
    # The log has the writer's absolute paths. Base names contain a UUID, and survive a move.
    paths = [
        Path(directory, name)
        for directory, _, names in walk_directory(root)
        for name in sorted(committed_names.intersection(names))
    ]
    if missing_names := committed_names - {path.name for path in paths}:
        raise InputError(f"the file {min(missing_names)} is missing; copy the whole table again")
    return Snapshot({str(path.relative_to(root)): TableEntry() for path in paths})
