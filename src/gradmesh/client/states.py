"""Reads workers' state directories without a lock. A corrupt log counts as an empty one."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from gradmesh import protocol
from gradmesh.arrays import Buffer
from gradmesh.audit.replay import select_newest_state
from gradmesh.client.run_directory import RunDirectory
from gradmesh.gossip.state import (
    Progress,
    WorkerState,
    decode_checkpoint,
    decode_commit,
    recover_state,
)
from gradmesh.job import Job
from gradmesh.packing import UnpackedRecords, unpack_payload
from gradmesh.protocol import DurableState, Finding, Membership, StateVerifier
from gradmesh.provisioning.kit import Kit, load_kit
from gradmesh.storage.log import scan_records
from gradmesh.storage.segments import FILE_NAMES, CorruptLogError
from gradmesh.worker.event_log import read_event_messages
from gradmesh.worker.publication import WorkerProgress
from gradmesh.worker.signer import CertificateSigner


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


def read_durable_state(directory: Path) -> DurableState | None:
    """As `read_state`, for the tree engine."""
    with suppress(CorruptLogError, FileNotFoundError):
        return scan_records(directory, _decode_durable_state)
    return None


def read_durable_states(run: RunDirectory, kit: Kit) -> tuple[dict[int, DurableState], Membership]:
    """As `read_member_states`, for the tree engine. An amendment counts once it is signed."""
    membership = kit.create_membership()
    states = list(_read_authentic_states(run, kit, membership, range(membership.index_count)))
    return {s.owner.index: s for s in states if s.owner.index in membership.members}, membership


def read_newest_state(run: RunDirectory, indexes: Iterable[int]) -> DurableState | None:
    kit = load_kit(run.kits_directory)
    return select_newest_state(_read_authentic_states(run, kit, kit.create_membership(), indexes))


def _read_authentic_states(
    run: RunDirectory, kit: Kit, membership: Membership, indexes: Iterable[int]
) -> Iterator[DurableState]:
    """A forged state counts as an empty one. `membership` gets the states' amendments."""
    signer = CertificateSigner(kit.manifest.job_id, kit.credentials, membership)
    verifier = StateVerifier(kit.manifest.create_protocol_settings(), membership, signer)
    for index in sorted(indexes):
        state = read_durable_state(run.get_state_directory(index))
        if state and state.owner.index == index and verifier.is_authentic(state):
            yield state


def read_findings(run: RunDirectory, indexes: Iterable[int]) -> tuple[Finding, ...]:
    """The tree engine keeps a finding only in the worker's event log."""
    return tuple(
        Finding(index, "lost_commits", message)
        for index in sorted(indexes)
        for message in read_event_messages(run.get_state_directory(index), "lost_commits")
    )


def read_progress(directory: Path, job: Job | None = None) -> Progress | WorkerProgress:
    """Return the progress of the last record."""
    if job and job.tracking.engine == "trees":
        state = read_durable_state(directory)
        return _get_durable_progress(state) if state else WorkerProgress()
    with suppress(CorruptLogError, FileNotFoundError):
        return scan_records(directory, _decode_progress)
    return Progress()


def _get_durable_progress(state: DurableState) -> WorkerProgress:
    """The synced round may not be committed yet, so only that of the stored version is shown."""
    progress, is_finished = state.version.header.progress, state.final is not None
    round_number = state.round if is_finished else min(state.round, progress.committed_round)
    step_index = state.version.get_step_index(state.owner.index)
    return WorkerProgress(progress.position, round_number, step_index, state.loss, is_finished)


def _decode_durable_state(records: Sequence[Buffer]) -> DurableState | None:
    return protocol.recover_state(UnpackedRecords(records)) if records else None


def _decode_state(records: Sequence[Buffer]) -> WorkerState | None:
    return recover_state(UnpackedRecords(records)) if records else None


def _decode_progress(records: Sequence[Buffer]) -> Progress:
    if len(records) > 1:
        return decode_commit(unpack_payload(records[-1])).progress
    return decode_checkpoint(unpack_payload(records[0])).progress if records else Progress()
