"""The files of a local run. docs/cli.md lists them."""

import hashlib
import os
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from gradmesh.client.process_table import ProcessTable
from gradmesh.data.shards import list_files
from gradmesh.data.tables.snapshot import find_table
from gradmesh.errors import InputError, translate_os_errors
from gradmesh.paths import is_directory, is_regular_file, path_exists, resolve_directories
from gradmesh.provisioning.kit import MANIFEST_FILE_NAME, PRIVATE_MODE
from gradmesh.storage.files import create_directory, sync_directory, write_atomically
from gradmesh.worker.model_output import MODEL_FILE_NAME

_BLOCK_BYTES = 8 << 20
_MAX_COMPARED_BYTES = 32 << 30
_SIZE_PREFIX = "size:"


class FileFingerprint(Struct, frozen=True):
    size: int
    modified_ns: int
    digest: str

    @property
    def is_size_only(self) -> bool:
        return self.digest.startswith(_SIZE_PREFIX)


def fingerprint_file(
    path: Path, known: FileFingerprint | None = None, *, is_size_only: bool = False
) -> FileFingerprint:
    with translate_os_errors(path):
        status = path.stat()
        if known and (known.size, known.modified_ns) == (status.st_size, status.st_mtime_ns):
            return known
        digest = f"{_SIZE_PREFIX}{status.st_size}"
        if not (known.is_size_only if known else is_size_only):
            with path.open("rb") as file:
                content_hash = hashlib.sha256()
                while block := file.read(_BLOCK_BYTES):
                    content_hash.update(block)
            digest = content_hash.hexdigest()
    return FileFingerprint(status.st_size, status.st_mtime_ns, digest)


def list_compared_files(shard: Path, job_document: dict[str, Any]) -> dict[Path, bool]:
    """Return the files that a resumed run must still have, each with its `is_size_only`.

    That is set in a directory that would take minutes to read. With a time column, the files of a
    directory get late labels and expire, so `RunRecord.row_samples` stands for them.
    """
    files = list_files(shard)
    if not is_directory(shard):
        return dict.fromkeys(files, False)
    if "time_column" in job_document.get("data", {}):
        return {}
    with translate_os_errors(shard):
        return dict.fromkeys(files, sum(f.stat().st_size for f in files) > _MAX_COMPARED_BYTES)


class RunRecord(Struct, frozen=True, kw_only=True):
    """The job file and data of a run. Paths are relative to `job_directory` where possible.

    Attributes:
        row_samples: The results of `sample_due_rows`, by worker index.
    """

    format_version: Literal[1] = 1
    job_directory: str
    job_document: dict[str, Any] = {}
    shards: list[str]
    files: dict[str, FileFingerprint]
    row_samples: dict[int, dict[str, dict[int, float]]] = {}


def get_relative_name(job_path: Path, path: Path) -> str:
    # The text of an `ObjectPath` is a URL, which `Path` would not preserve.
    directory, path = job_path.parent, Path(*path.parts)
    return str(path.relative_to(directory) if path.is_relative_to(directory) else path)


def create_run_record(
    job_path: Path,
    document: dict[str, Any],
    shards: list[Path],
    known_files: dict[str, FileFingerprint] | None = None,
) -> RunRecord:
    """Describe `shards`. A file whose size and modification time are known is not read again.

    Files that a directory shard has gained are left out: its worker validates them. Those that a
    table's log has removed, as in a compaction, keep their fingerprints.
    """
    directory, get_name = job_path.parent, partial(get_relative_name, job_path)
    is_new, known_files = known_files is None, known_files or {}
    files = {
        get_name(file): fingerprint_file(file, known_files.get(get_name(file)), is_size_only=flag)
        for shard in shards
        for file, flag in list_compared_files(shard, document).items()
        if is_new or file == shard or get_name(file) in known_files
    }
    removed_names = known_files.keys() - files.keys()
    files |= {name: known_files[name] for name in removed_names if find_table(directory / name)}
    # A listing has only one name of a linked file, which need not be the known one.
    files |= {
        name: fingerprint_file(path, known_files[name])
        for name in known_files.keys() - files.keys()
        if is_regular_file(path := directory / name) and not set(path.parents).isdisjoint(shards)
    }
    names = [get_name(shard) for shard in shards]
    return RunRecord(
        job_directory=os.path.realpath(directory), job_document=document, shards=names, files=files
    )


@dataclass(frozen=True)
class RunDirectory:
    path: Path

    @property
    def record_path(self) -> Path:
        return self.path / "run.json"

    @property
    def kits_directory(self) -> Path:
        return self.path / "kits"

    @property
    def workers_directory(self) -> Path:
        return self.path / "workers"

    @property
    def added_shards_directory(self) -> Path:
        """Has a symbolic link to the shard of each worker that was added, or given another path."""
        return self.path / "added-shards"

    @property
    def model_path(self) -> Path:
        return self.path / MODEL_FILE_NAME

    @property
    def is_set_up(self) -> bool:
        return all(map(path_exists, (self.record_path, self.kits_directory / MANIFEST_FILE_NAME)))

    @cached_property
    def process_table(self) -> ProcessTable:
        return ProcessTable(self.path)

    def get_state_directory(self, index: int) -> Path:
        return self.workers_directory / str(index)

    def get_output_path(self, index: int) -> Path:
        """Return the file with the standard output and error of a worker's latest process."""
        return self.path / "output" / f"{index}.txt"

    def read_record(self) -> RunRecord:
        try:
            with translate_os_errors(self.record_path):
                return msgspec.json.decode(self.record_path.read_bytes(), type=RunRecord)
        except ValueError as error:
            raise InputError(
                f"{self.record_path}: {error}; use the gradmesh release that wrote the run or a "
                "later one, or choose another output directory"
            ) from None

    def write_record(self, record: RunRecord) -> None:
        mode = PRIVATE_MODE if "hash_key" in record.job_document.get("data", {}) else 0o644
        write_atomically(self.record_path, msgspec.json.encode(record), mode)

    def find_shard(self, index: int) -> Path:
        record, link = self.read_record(), self.added_shards_directory / str(index)
        if index < len(record.shards) and not os.path.lexists(link):
            return Path(record.job_directory, record.shards[index])
        # A copy of the run can have the shard itself in place of the link.
        return resolve_directories(link.parent / link.readlink() if link.is_symlink() else link)

    def link_shard(self, index: int, data_path: Path) -> None:
        """Record a shard that `data.shards` need not name."""
        link = self.added_shards_directory / str(index)
        create_directory(link.parent)
        link.unlink(missing_ok=True)
        link.symlink_to(resolve_directories(data_path))
        sync_directory(link.parent)

    def replace_shard(self, index: int, data_path: Path) -> None:
        """Record `data_path`, with its current files, as the shard of any worker."""
        record = self.read_record()
        root = record.job_directory
        shard_name = record.shards[index] if index < len(record.shards) else None
        if shard_name is None or resolve_directories(data_path) != resolve_directories(
            Path(root, shard_name)
        ):
            self.link_shard(index, data_path)
            return
        files = {n: f for n, f in record.files.items() if not Path(n).is_relative_to(shard_name)}
        for file, flag in list_compared_files(Path(root, shard_name), record.job_document).items():
            name = str(Path(*file.parts))
            name = name if os.path.isabs(shard_name) else name.removeprefix(f"{root}/")
            files[name] = fingerprint_file(file, record.files.get(name), is_size_only=flag)
        record = msgspec.structs.replace(
            record, files=files, row_samples=record.row_samples | {index: {}}
        )
        self.write_record(record)
        if os.path.lexists(link := self.added_shards_directory / str(index)):
            link.unlink()
            sync_directory(link.parent)
