"""Moves a worker's state between its core and its commit log."""

import logging
from collections.abc import Callable

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.protocol.actions import Persist
from gradmesh.protocol.state import WorkerState, create_state, recover_state
from gradmesh.runtime.observer import Observer
from gradmesh.storage.log import CommitLog, CorruptLogError

_logger = logging.getLogger(__name__)


def load_state(
    log: CommitLog,
    job_id: str,
    index: int,
    create_model: Callable[[], FloatVector],
    observer: Observer,
) -> WorkerState:
    """Recover the state. A corrupt log is set aside and treated as an empty disk."""
    try:
        records = log.recover()
    except CorruptLogError as error:
        _logger.warning("worker %d sets its log aside: %s", index, error)
        log.discard()
        records = []
    observer.observe_start(records)
    if not records:
        return create_state(job_id, index, create_model())
    state = recover_state(records)
    if (state.job_id, state.ledger.index) != (job_id, index):
        raise InputError(
            f"the state directory belongs to worker {state.ledger.index} of job {state.job_id}, "
            f"but this is worker {index} of job {job_id}; pass that worker's own directory"
        )
    return state


def persist_record(log: CommitLog, action: Persist, observer: Observer) -> None:
    """Write and sync one record."""
    observer.observe_write(action.record, action.is_checkpoint)
    if action.is_checkpoint:
        log.write_checkpoint(action.record)
    else:
        log.append(action.record)
    observer.observe_sync()
