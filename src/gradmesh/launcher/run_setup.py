"""Creates a run, or checks that an existing one belongs to the job.

The record is written first and marks the directory as a run. The operator's manifest is written
last and marks the set-up as complete. A set-up that was killed in between is done again.
"""

import hashlib
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec

from gradmesh.client.run_directory import FileFingerprint, RunDirectory, RunRecord
from gradmesh.data.files import translate_read_errors
from gradmesh.data.shards import find_shards, list_files
from gradmesh.data.tables.snapshot import find_table
from gradmesh.errors import InputError, prefix_errors
from gradmesh.job import Job, load_job
from gradmesh.provisioning.kit import read_manifest
from gradmesh.provisioning.preflight import JobPlan, check_job
from gradmesh.provisioning.provision import write_kits
from gradmesh.storage.files import create_directory, write_atomically
from gradmesh.storage.lock import DirectoryLock, DirectoryLockedError

# These keys say where files are. The shards themselves are compared by content.
_RELOCATABLE_KEYS = ("data.shards", "data.holdout")
_MAX_LISTED_DIFFERENCES = 10


@contextmanager
def open_run(job_path: Path, run: RunDirectory, *, has_faults: bool = False) -> Iterator[Job]:
    """Set the run up if necessary, and hold the launcher's lock on it."""
    job = load_job(job_path)
    # Bad input must leave no directory behind, so the check comes before the lock.
    plan = None if run.is_set_up else check_job(job_path, may_fork=True)
    create_directory(run.path)
    try:
        lock = DirectoryLock(run.path)
    except DirectoryLockedError:
        raise InputError(
            f"{run.path} is in use by another `gradmesh train`; watch it with `gradmesh status`, "
            "end it with `gradmesh stop`, or choose another output directory"
        ) from None
    try:
        if plan is not None and not run.is_set_up:
            _create_run(job_path, plan, run, has_faults)
        else:
            _check_run(job_path, job, run)
        run.process_table.header["is_stop_requested"] = False
        yield job
    finally:
        lock.release()


def _create_run(job_path: Path, plan: JobPlan, run: RunDirectory, has_faults: bool) -> None:
    paths = [run.workers_directory, run.model_path]
    if not run.record_path.exists():
        paths.append(run.kits_directory)
    for path in paths:
        if path.exists():
            raise InputError(
                f"{path} exists, but {run.path} is not a complete run; choose another output "
                "directory"
            )
    shards = [Path(shard.path) for shard in plan.shards]
    write_atomically(run.record_path, msgspec.json.encode(_create_record(job_path, shards, {})))
    if run.kits_directory.exists():
        shutil.rmtree(run.kits_directory)
    manifest = msgspec.structs.replace(plan.manifest, runs_all_rounds=has_faults)
    write_kits(manifest, run.kits_directory)


def _check_run(job_path: Path, job: Job, run: RunDirectory) -> None:
    previous = run.read_record()
    with prefix_errors(job_path):
        shards = find_shards(job.data, job_path.parent)
    added_shards = {link.resolve() for link in run.added_shards_directory.glob("*")}
    shards = [shard for shard in shards if shard.resolve() not in added_shards]
    record = _create_record(job_path, shards, previous.files)
    differences = [
        *_compare_jobs(read_manifest(run.kits_directory).job, job),
        *_compare_shards(previous, record),
    ]
    if differences:
        raise InputError(
            f"{job_path} differs from the job that {run.path} was started with: "
            f"{'; '.join(differences[:_MAX_LISTED_DIFFERENCES])}. Undo the change to resume, or "
            "choose another output directory."
        )
    if record != previous:
        write_atomically(run.record_path, msgspec.json.encode(record))


def _create_record(
    job_path: Path, shards: list[Path], known_files: dict[str, FileFingerprint]
) -> RunRecord:
    """Describe `shards`. A file whose size and modification time are known is not read again.

    Files that a directory shard has gained are left out: its worker validates them. Those that a
    table's log has removed, as in a compaction, keep their fingerprints.
    """
    directory = job_path.parent

    def get_name(path: Path) -> str:
        return str(path.relative_to(directory) if path.is_relative_to(directory) else path)

    files = {
        get_name(file): _fingerprint_file(file, known_files.get(get_name(file)))
        for shard in shards
        for file in list_files(shard)
        if not known_files or file == shard or get_name(file) in known_files
    }
    removed_names = known_files.keys() - files.keys()
    files |= {name: known_files[name] for name in removed_names if find_table(directory / name)}
    names = [get_name(shard) for shard in shards]
    return RunRecord(job_directory=os.path.realpath(directory), shards=names, files=files)


def _fingerprint_file(path: Path, known: FileFingerprint | None) -> FileFingerprint:
    with translate_read_errors(path), path.open("rb") as file:
        status = os.fstat(file.fileno())
        if known and (known.size, known.modified_ns) == (status.st_size, status.st_mtime_ns):
            return known
        digest = hashlib.file_digest(file, "sha256").hexdigest()
    return FileFingerprint(status.st_size, status.st_mtime_ns, digest)


def _compare_jobs(previous_job: Job, job: Job) -> Iterator[str]:
    previous_values, values = _flatten_job(previous_job), _flatten_job(job)
    if job.data.max_bucket_count is None:
        # Without a limit, the job accepts the bucket counts of the run's encoding.
        del previous_values["data.max_bucket_count"], values["data.max_bucket_count"]
    if job.model.l2 is None:
        # The manifest has the default that the shards' statistics gave.
        del previous_values["model.l2"], values["model.l2"]
    for key in values | previous_values:
        previous_value, value = previous_values.get(key, "unset"), values.get(key, "unset")
        if value != previous_value and key not in _RELOCATABLE_KEYS:
            yield f"{key} was {previous_value} and is now {value}"


def _flatten_job(job: Job) -> dict[str, str]:
    tables: dict[str, Any] = msgspec.to_builtins(job)
    values = {"sites": tables.pop("sites")}
    values |= {f"{name}.{key}": value for name in tables for key, value in tables[name].items()}
    return {key: msgspec.json.encode(value).decode() for key, value in values.items()}


def _compare_shards(previous: RunRecord, record: RunRecord) -> list[str]:
    differences = [f"{name} was removed" for name in previous.files if name not in record.files]
    for name, fingerprint in record.files.items():
        if name not in previous.files:
            differences.append(f"{name} was added")
        elif fingerprint.digest != previous.files[name].digest:
            differences.append(f"the content of {name} changed")
    if not differences and previous.shards != record.shards:
        differences.append("data.shards assigns the files to other workers")
    return differences
