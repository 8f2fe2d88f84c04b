"""Retains for `export` the version from which a worker's position in the schedule has gone back.

That or the current version is the furthest that the worker has stored. Training never reads it.
"""

from contextlib import closing
from pathlib import Path

from gradmesh.packing import UnpackedRecords
from gradmesh.protocol import Committer, DurableState, recover_state
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.storage.log import CommitLog
from gradmesh.storage.segments import CorruptLogError
from gradmesh.worker.observer import Observer
from gradmesh.worker.persistence import persist_record

FURTHEST_DIRECTORY_NAME = "before-rollback"


def get_position(state: DurableState) -> int:
    return state.version.header.progress.position


def retain_furthest_state(state_directory: Path, state: DurableState) -> None:
    """Store the version of `state`, unless the stored one has a higher position."""
    with closing(CommitLog(DirectoryDisk(state_directory / FURTHEST_DIRECTORY_NAME))) as log:
        try:
            records = UnpackedRecords(log.recover())
            if records and get_position(recover_state(records)) > get_position(state):
                return
        except CorruptLogError:
            log.discard()
        committer = Committer(state)
        committer.write(totals=(), root_input=None)
        checkpoint = committer.poll(state.version)
        assert checkpoint is not None
        persist_record(log, checkpoint, Observer())
        # A second recovery erases the replaced checkpoint.
        log.recover()
