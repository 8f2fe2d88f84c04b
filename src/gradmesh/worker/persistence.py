"""Moves a worker's state between its core and its commit log."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from gradmesh import protocol
from gradmesh.arrays import Buffer, FloatVector
from gradmesh.errors import GradmeshError
from gradmesh.gossip.actions import Persist
from gradmesh.gossip.ledger import Ledger
from gradmesh.gossip.messages import Generation
from gradmesh.gossip.state import WorkerState, create_state, recover_state
from gradmesh.packing import UnpackedRecords, pack_payload
from gradmesh.storage.log import CommitLog
from gradmesh.worker.observer import Observer
from gradmesh.worker.recovery import check_owner, recover_records


def load_state(
    log: CommitLog,
    job_id: str,
    index: int,
    create_model: Callable[[], FloatVector],
    observer: Observer,
) -> WorkerState:
    """Recover the state. A corrupt log is set aside, and its ledger is lost."""
    records = recover_records(log, index, observer)
    if records:
        return _recover_own_state(records, job_id, index)
    salvage = log.salvage()
    if salvage and salvage.records:
        state = _recover_own_state(UnpackedRecords(salvage.records), job_id, index)
        state.incarnation = state.progress.commit_index = 0
        state.ledger = Ledger.create_empty(index, len(state.ledger.balance), Generation())
        state.progress.has_joined = state.progress.is_finished = False
    else:
        state = create_state(job_id, index, create_model())
    if salvage:
        # A positive round without `has_joined` tells the core that this is not a first start.
        state.progress.round = max(1, state.progress.round, salvage.watermark)
    return state


def persist_record(log: CommitLog, action: Persist | protocol.Persist, observer: Observer) -> None:
    """Write and sync one record."""
    observer.observe_write(action.record, action.is_checkpoint)
    record = pack_payload(action.record)
    if action.is_checkpoint:
        log.write_checkpoint(record, action.round)
    else:
        log.append(record, action.round)
    observer.observe_sync()


@contextmanager
def report_disk_errors(index: int) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise GradmeshError(
            f"worker {index} cannot write or sync its log: {error.strerror}; "
            "check the disk of its state directory and its free space, then restart it"
        ) from error


def _recover_own_state(records: Sequence[Buffer], job_id: str, index: int) -> WorkerState:
    state = recover_state(records)
    check_owner(state.job_id, state.ledger.index, job_id, index)
    return state
