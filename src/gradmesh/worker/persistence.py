"""Writes a worker's records to its commit log."""

from collections.abc import Iterator
from contextlib import contextmanager

from gradmesh.errors import GradmeshError
from gradmesh.packing import pack_payload
from gradmesh.protocol import Persist
from gradmesh.storage.log import CommitLog
from gradmesh.worker.observer import Observer


def persist_record(log: CommitLog, action: Persist, observer: Observer) -> None:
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
            f"check the disk of {error.filename or 'its state directory'} and its free space, "
            "then restart it"
        ) from error
