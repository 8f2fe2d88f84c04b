"""Reads workers' state directories without a lock. A corrupt log counts as an empty one."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from gradmesh.audit.authenticity import StateVerifier
from gradmesh.audit.replay import select_newest_state
from gradmesh.client.run_directory import RunDirectory
from gradmesh.errors import InputError
from gradmesh.migration.context import JobContext
from gradmesh.migration.state_directories import select_readable_store
from gradmesh.migration.verification import attach_start_checkpoint, remove_forged_states
from gradmesh.paths import path_exists
from gradmesh.protocol import (
    Checkpoint,
    Finding,
    Membership,
    ReplayCache,
    Store,
    StoredState,
    is_job_over,
    read_stored_state,
)
from gradmesh.provisioning.kit import (
    AUTHORITY_FILE_NAME,
    CERTIFICATE_FILE_NAME,
    MANIFEST_FILE_NAME,
    Kit,
    create_membership,
    load_kit,
    read_kit_file,
    read_manifest,
)
from gradmesh.storage.segments import CorruptLogError
from gradmesh.storage.snapshot import read_store
from gradmesh.worker.event_log import read_event_messages
from gradmesh.worker.publication import WorkerProgress, find_final_checkpoint
from gradmesh.worker.signer import CertificateSigner

CorruptionHandler = Callable[[CorruptLogError], None]
ResultType = TypeVar("ResultType")


class StateCache:
    """What a command reuses while it reads the state directories of a run.

    `directory` has the manifest. For a run that is its kit, because a worker's copy can be damaged.
    """

    def __init__(self, directory: Path) -> None:
        self.manifest = read_manifest(directory)
        self.replay_cache: ReplayCache = {}
        self._authority_pem = read_kit_file(directory / AUTHORITY_FILE_NAME)
        self._signed_manifest = read_kit_file(directory / MANIFEST_FILE_NAME)
        self._settings = self.manifest.create_protocol_settings()

    def is_of_another_job(self, state_directory: Path) -> bool:
        with suppress(InputError):
            if read_kit_file(state_directory / MANIFEST_FILE_NAME) != self._signed_manifest:
                return read_manifest(state_directory).job_id != self.manifest.job_id
        return False

    def create_context(self, signed_amendments: tuple[bytes, ...] = ()) -> JobContext:
        membership = create_membership(self.manifest, self._authority_pem, signed_amendments)
        return JobContext(self.manifest, self._settings, membership)


def is_state_directory(path: Path) -> bool:
    return path_exists(path / MANIFEST_FILE_NAME) and not path_exists(path / CERTIFICATE_FILE_NAME)


def read_state_directory(
    directory: Path,
    convert: Callable[[Store, StoredState], ResultType],
    handle_corruption: CorruptionHandler | None = None,
    cache: StateCache | None = None,
) -> ResultType | None:
    """Return `convert(store, state)`, or None without a log. The store is open during that call.

    Args:
        cache: That of the run. Without it, the manifest is the copy in `directory`.
    """

    def convert_store(store: Store) -> ResultType | None:
        if cache.is_of_another_job(directory) if cache else not is_state_directory(directory):
            return None
        context = (cache or StateCache(directory)).create_context()
        store = select_readable_store(directory, store, context)
        state = read_stored_state(
            store, context.settings, context.membership, cache.replay_cache if cache else None
        )
        return convert(store, state) if state else None

    try:
        return read_store(directory, convert_store)
    except CorruptLogError as error:
        if handle_corruption:
            handle_corruption(error)
    return None


def read_durable_state(directory: Path, cache: StateCache | None = None) -> StoredState | None:
    return read_state_directory(directory, lambda _, state: state, cache=cache)


def read_durable_states(run: RunDirectory, kit: Kit) -> tuple[dict[int, StoredState], Membership]:
    """The states are consistent only if no worker runs. An amendment counts once it is signed."""
    membership = kit.create_membership()
    states = list(_read_authentic_states(run, kit, membership, range(membership.index_count)))
    return {index: state for index, state in states if index in membership.members}, membership


def read_newest_state(
    run: RunDirectory, indexes: Iterable[int], handle_corruption: CorruptionHandler | None = None
) -> StoredState | None:
    kit = load_kit(run.kits_directory)
    states = _read_authentic_states(run, kit, kit.create_membership(), indexes, handle_corruption)
    return select_newest_state(state for _, state in states)


def _read_authentic_states(
    run: RunDirectory,
    kit: Kit,
    membership: Membership,
    indexes: Iterable[int],
    handle_corruption: CorruptionHandler | None = None,
) -> Iterator[tuple[int, StoredState]]:
    """A forged state counts as an empty one. `membership` gets the states' amendments."""
    signer = CertificateSigner(kit.manifest.job_id, kit.credentials, membership)
    context = JobContext(kit.manifest, kit.manifest.create_protocol_settings(), membership)
    verifier = StateVerifier(context.settings, membership, signer)

    def iterate_states() -> Iterator[tuple[StoredState, Checkpoint | None]]:
        cache = StateCache(run.kits_directory)
        for index in sorted(indexes):
            directory = run.get_state_directory(index)
            pair = read_state_directory(
                directory, attach_start_checkpoint, handle_corruption, cache
            )
            if pair and pair[0].hard_state.owner.index == index and verifier.is_authentic(pair[0]):
                yield pair

    for state in remove_forged_states(iterate_states(), context, signer):
        yield state.hard_state.owner.index, state


def read_findings(run: RunDirectory, indexes: Iterable[int]) -> tuple[Finding, ...]:
    """A commit log has only the latest findings."""
    return tuple(
        Finding(index, "lost_commits", message)
        for index in sorted(indexes)
        for message in read_event_messages(run.get_state_directory(index), "lost_commits")
    )


def read_progress(
    directory: Path, membership: Membership | None = None, cache: StateCache | None = None
) -> WorkerProgress:
    """An amendment of `membership` may have extended the job since this worker finished."""

    def describe_progress(store: Store, state: StoredState) -> WorkerProgress:
        plan = state.committed.plan
        return WorkerProgress(
            plan.position,
            state.published_round,
            plan.get_cursor(state.hard_state.owner.index),
            state.contributions[-1].total.loss if state.contributions else 0.0,
            find_final_checkpoint(store, state) is not None
            and (membership is None or is_job_over(state.committed.ledger, membership)),
        )

    return read_state_directory(directory, describe_progress, cache=cache) or WorkerProgress()
