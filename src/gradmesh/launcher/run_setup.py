"""Creates a run, or opens an existing one.

The record is written first and marks the directory as a run. The operator's manifest is written
last and marks the set-up as complete. A set-up that was killed in between is done again.
"""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec

from gradmesh.client.run_directory import RunDirectory, create_run_record
from gradmesh.config_file import read_toml
from gradmesh.errors import InputError
from gradmesh.job import Job, parse_job
from gradmesh.launcher.run_comparison import check_run, sample_shards
from gradmesh.migration.jobs import convert_document
from gradmesh.paths import path_exists
from gradmesh.provisioning.kit import load_kit, read_manifest
from gradmesh.provisioning.preflight import JobPlan, check_job
from gradmesh.provisioning.provision import write_kits
from gradmesh.storage.counter import mark_first_start
from gradmesh.storage.disk import DirectoryReader
from gradmesh.storage.files import create_directory
from gradmesh.storage.lock import DirectoryLock, DirectoryLockedError
from gradmesh.storage.segments import list_segment_numbers


@contextmanager
def open_run(job_path: Path, run: RunDirectory, *, has_faults: bool = False) -> Iterator[Job]:
    """Set the run up if necessary, and hold the launcher's lock on it."""
    document = read_toml(job_path)
    if run.is_set_up:
        document = convert_document(document, read_manifest(run.kits_directory).gossip_job)
    job = parse_job(job_path, document)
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
            _create_run(job_path, document, plan, run, has_faults)
        else:
            check_run(job_path, document, job, run)
            _mark_first_starts(run)
        run.process_table.header["is_stop_requested"] = False
        yield job
    finally:
        lock.release()


def _mark_first_starts(run: RunDirectory) -> None:
    """A run has all state directories, so no worker has voted if none of them has a segment."""
    kit = load_kit(run.kits_directory)
    indexes = range(kit.create_membership().index_count)
    readers = (DirectoryReader(run.get_state_directory(index)) for index in indexes)
    if not any(list_segment_numbers(reader.list_names()) for reader in readers):
        for index in indexes:
            mark_first_start(kit.manifest.job_id, index)


def _create_run(
    job_path: Path, document: dict[str, Any], plan: JobPlan, run: RunDirectory, has_faults: bool
) -> None:
    paths = [run.workers_directory, run.model_path]
    if not path_exists(run.record_path):
        paths.append(run.kits_directory)
    for path in paths:
        if path_exists(path):
            raise InputError(
                f"{path} exists, but {run.path} is not a complete run; choose another output "
                "directory"
            )
    shards = [Path(shard.path) for shard in plan.shards]
    record = create_run_record(job_path, document, shards)
    record = msgspec.structs.replace(record, row_samples=sample_shards(plan.manifest, shards))
    run.write_record(record)
    if run.kits_directory.exists():
        shutil.rmtree(run.kits_directory)
    manifest = msgspec.structs.replace(plan.manifest, runs_all_rounds=has_faults)
    write_kits(manifest, run.kits_directory, plan.initial_parameters)
