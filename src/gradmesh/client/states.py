"""Reads workers' state directories without a lock. A corrupt log counts as an empty one."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from gradmesh.arrays import Buffer
from gradmesh.audit.replay import select_newest_state
from gradmesh.client.run_directory import RunDirectory
from gradmesh.packing import UnpackedRecords
from gradmesh.protocol import DurableState, Finding, Membership, StateVerifier
from gradmesh.provisioning.kit import Kit, load_kit
from gradmesh.storage.log import scan_records
from gradmesh.storage.segments import FILE_NAMES, CorruptLogError
from gradmesh.worker.event_log import read_event_messages
from gradmesh.worker.furthest_state import FURTHEST_DIRECTORY_NAME, get_position
from gradmesh.worker.publication import WorkerProgress
from gradmesh.worker.recovery import decode_state
from gradmesh.worker.signer import CertificateSigner

CorruptionHandler = Callable[[CorruptLogError], None]


def is_state_directory(path: Path) -> bool:
    return (path / FILE_NAMES[0]).exists()


def read_durable_state(
    directory: Path, handle_corruption: CorruptionHandler | None = None
) -> DurableState | None:
    def decode_records(records: Sequence[Buffer]) -> DurableState | None:
        return decode_state(UnpackedRecords(records), directory) if records else None

    try:
        return scan_records(directory, decode_records)
    except CorruptLogError as error:
        if handle_corruption:
            handle_corruption(error)
    except FileNotFoundError:
        pass
    return None


def read_durable_states(run: RunDirectory, kit: Kit) -> tuple[dict[int, DurableState], Membership]:
    """The states are consistent only if no worker runs. An amendment counts once it is signed."""
    membership = kit.create_membership()
    states = list(_read_authentic_states(run, kit, membership, range(membership.index_count)))
    return {s.owner.index: s for s in states if s.owner.index in membership.members}, membership


def read_newest_state(
    run: RunDirectory, indexes: Iterable[int], handle_corruption: CorruptionHandler | None = None
) -> DurableState | None:
    kit = load_kit(run.kits_directory)
    return select_newest_state(
        _read_authentic_states(run, kit, kit.create_membership(), indexes, "", handle_corruption)
    )


def read_furthest_state(
    run: RunDirectory, indexes: Iterable[int], handle_corruption: CorruptionHandler | None = None
) -> DurableState | None:
    """Return the state with the highest position that the workers have retained in rollbacks."""
    kit = load_kit(run.kits_directory)
    states = _read_authentic_states(
        run, kit, kit.create_membership(), indexes, FURTHEST_DIRECTORY_NAME, handle_corruption
    )
    return max(states, key=lambda state: (get_position(state), state.version.id), default=None)


def _read_authentic_states(
    run: RunDirectory,
    kit: Kit,
    membership: Membership,
    indexes: Iterable[int],
    subdirectory: str = "",
    handle_corruption: CorruptionHandler | None = None,
) -> Iterator[DurableState]:
    """A forged state counts as an empty one. `membership` gets the states' amendments."""
    signer = CertificateSigner(kit.manifest.job_id, kit.credentials, membership)
    verifier = StateVerifier(kit.manifest.create_protocol_settings(), membership, signer)
    for index in sorted(indexes):
        state = read_durable_state(run.get_state_directory(index) / subdirectory, handle_corruption)
        if state and state.owner.index == index and verifier.is_authentic(state):
            yield state


def read_findings(run: RunDirectory, indexes: Iterable[int]) -> tuple[Finding, ...]:
    """A commit log has only the latest findings, and none of releases up to 0.4.0."""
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
