"""Reads a worker's state from its commit log."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.errors import InputError
from gradmesh.migration.logs import is_gossip_log, read_gossip_state
from gradmesh.migration.states import convert_state
from gradmesh.packing import UnpackedRecords
from gradmesh.protocol import DurableState, Log, create_state, recover_state
from gradmesh.provisioning.kit import read_manifest, read_membership
from gradmesh.storage.log import CommitLog
from gradmesh.storage.segments import CorruptLogError
from gradmesh.worker.observer import Observer


def _recover_records(log: CommitLog, observer: Observer) -> tuple[Sequence[Buffer], str | None]:
    """A corrupt log is set aside, and counts as empty. The second value then describes it."""
    records: Sequence[Buffer] = []
    problem = None
    try:
        records = UnpackedRecords(log.recover())
    except CorruptLogError as error:
        problem = f"its log is corrupt: {error}"
        log.discard()
    observer.observe_start(records)
    return records, problem


def _check_owner(stored_job_id: str, stored_index: int, job_id: str, index: int) -> None:
    if (stored_job_id, stored_index) != (job_id, index):
        raise InputError(
            f"the state directory belongs to worker {stored_index} of job {stored_job_id}, "
            f"but this is worker {index} of job {job_id}; pass that worker's own directory"
        )


def decode_state(records: Sequence[Buffer], manifest_directory: Path) -> DurableState:
    """As `recover_state`, also for the log of an earlier release."""
    if not is_gossip_log(records):
        return recover_state(records)
    stored = read_gossip_state(records)
    membership = read_membership(manifest_directory, stored.signed_amendments)
    return convert_state(stored, read_manifest(manifest_directory).job, membership)


def load_durable_state(
    log: CommitLog,
    job_id: str,
    index: int,
    create_model: Callable[[], FloatVector],
    observer: Observer,
    write_event: Callable[[Log], None],
    decode_records: Callable[[Sequence[Buffer]], DurableState] = recover_state,
) -> DurableState:
    """The intact part of a corrupt log is an old disk, which every start must expect anyway."""
    records, problem = _recover_records(log, observer)
    if problem:
        write_event(Log("lost_commits", problem, is_warning=True))
    is_incomplete, salvage = not records, None
    if not records and (salvage := log.salvage()):
        records = UnpackedRecords(salvage.records)
    state = decode_records(records) if records else None
    if state:
        _check_owner(state.owner.job_id, state.owner.index, job_id, index)
    if state is None or not state.version.id.number:
        initial = create_state(job_id, index, create_model())
        state = replace(state, version=initial.version) if state else initial
    state = replace(state, is_incomplete=is_incomplete or state.is_incomplete)
    state = replace(state, findings=state.join_findings(problem)) if problem else state
    return replace(state, round=max(state.round, salvage.watermark)) if salvage else state
