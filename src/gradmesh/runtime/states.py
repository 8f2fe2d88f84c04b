"""Reads workers' state directories without a lock. A corrupt log counts as an empty one."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from gradmesh.arrays import Buffer
from gradmesh.gossip.state import (
    Progress,
    WorkerState,
    decode_checkpoint,
    decode_commit,
    recover_state,
)
from gradmesh.packing import UnpackedRecords, unpack_payload
from gradmesh.runtime.kit import Kit
from gradmesh.runtime.run_directory import RunDirectory
from gradmesh.storage.log import scan_records
from gradmesh.storage.segments import FILE_NAMES, CorruptLogError


def is_state_directory(path: Path) -> bool:
    return (path / FILE_NAMES[0]).exists()


def read_state(directory: Path) -> WorkerState | None:
    with suppress(CorruptLogError, FileNotFoundError):
        return scan_records(directory, _decode_state)
    return None


def iterate_states(run: RunDirectory, indexes: Iterable[int]) -> Iterator[tuple[int, WorkerState]]:
    for index in indexes:
        if state := read_state(run.get_state_directory(index)):
            yield index, state


def read_member_states(run: RunDirectory, kit: Kit) -> tuple[dict[int, WorkerState], list[int]]:
    """Return the members' states and indexes, as of the latest amendment that a worker logged.

    The states are a consistent snapshot only if no worker runs during the call.
    """
    states = dict(iterate_states(run, range(kit.create_membership().index_count)))
    logged = max((state.signed_amendments for state in states.values()), key=len, default=[])
    members = replace(kit, signed_amendments=tuple(logged)).create_membership().members
    return {index: state for index, state in states.items() if index in members}, sorted(members)


def read_progress(directory: Path) -> Progress:
    """Return the progress of the last record, without replaying the ledger."""
    with suppress(CorruptLogError, FileNotFoundError):
        return scan_records(directory, _decode_progress)
    return Progress()


def _decode_state(records: Sequence[Buffer]) -> WorkerState | None:
    return recover_state(UnpackedRecords(records)) if records else None


def _decode_progress(records: Sequence[Buffer]) -> Progress:
    if len(records) > 1:
        return decode_commit(unpack_payload(records[-1])).progress
    return decode_checkpoint(unpack_payload(records[0])).progress if records else Progress()
