"""Opens a worker's store, and decides how far its log can be trusted."""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.protocol import (
    HardState,
    Log,
    LogCondition,
    Membership,
    Owner,
    ProtocolSettings,
    Store,
    StoredState,
    create_stored_state,
    decode_record,
    read_checkpoint,
    read_stored_state,
)
from gradmesh.storage.counter import CommitCounter
from gradmesh.storage.disk import Disk
from gradmesh.storage.store import DiskStore
from gradmesh.worker.observer import ObservedStore, Observer

_MAX_FINDING_COUNT = 4


@dataclass(frozen=True)
class Recovery:
    """`has_run` is whether the disk or the commit counter shows an earlier process."""

    store: DiskStore
    state: StoredState
    is_intact: bool
    has_run: bool

    def get_condition(self, is_first_start: bool) -> LogCondition:
        """`is_first_start` may be True for only one process in a worker's lifetime."""
        if self.is_intact:
            return "intact"
        return "new" if is_first_start and not self.has_run else "unverified"


def recover_worker(
    disk: Disk,
    counter: CommitCounter,
    job_id: str,
    index: int,
    settings: ProtocolSettings,
    membership: Membership,
    create_model: Callable[[], FloatVector],
    observer: Observer,
    write_event: Callable[[Log], None],
) -> Recovery:
    """The valid part of a corrupt log is an old disk, which every unverified start must expect.

    Args:
        membership: Gets the stored amendments.
        create_model: Returns a model of the job's shape. It is called only without a log.
    """
    store = ObservedStore(disk, counter, observer)
    problem = store.damage and f"its log is corrupt: {store.damage}"
    _check_owner(store, job_id, index)
    try:
        state = read_stored_state(store, settings, membership)
    except LookupError as error:
        problem = problem or f"the base of its log is lost: {error}"
        _delete_damaged_checkpoints(store)
        hard_state = replace(_read_last_hard_state(store), base=None, is_new=False)
        state = create_stored_state(store, hard_state, settings, membership)
    has_run = bool(state or problem or counter.value)
    if state is None:
        model = create_model()
        owner = Owner(job_id, index, len(model), model.dtype.str)
        state = create_stored_state(store, HardState(owner), settings, membership)
    if problem:
        write_event(Log("lost_commits", problem, is_warning=True))
        findings = (*state.hard_state.findings, problem)[-_MAX_FINDING_COUNT:]
        state.hard_state = replace(state.hard_state, findings=findings, is_trusted=False)
    return Recovery(store, state, store.is_intact and not problem, has_run)


def _check_owner(store: Store, job_id: str, index: int) -> None:
    first = next(store.iterate_records(), None)
    if first and (hard_state := decode_record(first[1]).hard_state):
        owner = hard_state.owner
        if (owner.job_id, owner.index) != (job_id, index):
            raise InputError(
                f"the state directory belongs to worker {owner.index} of job {owner.job_id}, "
                f"but this is worker {index} of job {job_id}; pass that worker's own directory"
            )


def _read_last_hard_state(store: Store) -> HardState:
    states = (decode_record(record).hard_state for _, record in store.iterate_records())
    return [state for state in states if state][-1]


def _delete_damaged_checkpoints(store: Store) -> None:
    """The core fetches only those that the store does not list."""
    if base := _read_last_hard_state(store).base:
        try:
            read_checkpoint(store, base)
        except LookupError:
            store.delete_checkpoint(base.digest)
