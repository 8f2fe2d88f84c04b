"""Reads workers' state directories without a lock. A corrupt log counts as an empty one."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from gradmesh.arrays import Buffer
from gradmesh.audit.replay import select_newest_state
from gradmesh.client.run_directory import RunDirectory
from gradmesh.packing import UnpackedRecords
from gradmesh.protocol import DurableState, Finding, Membership
from gradmesh.provisioning.kit import Kit
from gradmesh.storage.log import scan_records
from gradmesh.storage.segments import FILE_NAMES, CorruptLogError
from gradmesh.worker.event_log import read_event_messages
from gradmesh.worker.publication import WorkerProgress
from gradmesh.worker.recovery import decode_state


def is_state_directory(path: Path) -> bool:
    return (path / FILE_NAMES[0]).exists()


def read_durable_state(directory: Path) -> DurableState | None:
    def decode_records(records: Sequence[Buffer]) -> DurableState | None:
        return decode_state(UnpackedRecords(records), directory) if records else None

    with suppress(CorruptLogError, FileNotFoundError):
        return scan_records(directory, decode_records)
    return None


def read_durable_states(run: RunDirectory, kit: Kit) -> tuple[dict[int, DurableState], Membership]:
    """The states are consistent only if no worker runs. An amendment counts once it is signed."""
    directories = map(run.get_state_directory, range(kit.create_membership().index_count))
    states = {i: state for i, state in enumerate(map(read_durable_state, directories)) if state}
    logged = max([kit.signed_amendments, *(state.amendments for state in states.values())], key=len)
    membership = replace(kit, signed_amendments=logged).create_membership()
    return {i: state for i, state in states.items() if i in membership.members}, membership


def read_newest_state(run: RunDirectory, indexes: Iterable[int]) -> DurableState | None:
    directories = map(run.get_state_directory, sorted(indexes))
    return select_newest_state(filter(None, map(read_durable_state, directories)))


def read_findings(run: RunDirectory, indexes: Iterable[int]) -> tuple[Finding, ...]:
    """A worker keeps its findings only in its event log."""
    return tuple(
        Finding(index, "lost_commits", message)
        for index in sorted(indexes)
        for message in read_event_messages(run.get_state_directory(index), "lost_commits")
    )


def read_progress(directory: Path) -> WorkerProgress:
    """The synced round may not be committed yet, so only that of the stored version is shown."""
    if (state := read_durable_state(directory)) is None:
        return WorkerProgress()
    progress, is_finished = state.version.header.progress, state.final is not None
    round_number = state.round if is_finished else state.limit_round(progress.committed_round)
    step_index = state.version.get_step_index(state.owner.index)
    return WorkerProgress(progress.position, round_number, step_index, state.loss, is_finished)
