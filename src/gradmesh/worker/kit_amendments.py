"""What a worker keeps in its kit, which outlasts its state directory."""

import logging
import re
from contextlib import suppress

from gradmesh.errors import InputError, ReadError
from gradmesh.paths import (
    path_exists,
    read_file,
)
from gradmesh.protocol import AmendmentConflictError, DurableState, Membership
from gradmesh.provisioning.kit import AMENDMENTS_FILE_NAME, Kit, update_amendments
from gradmesh.storage.files import write_atomically
from gradmesh.worker.event_log import EventLog

_TRAINED_FILE_NAME = "has-trained"
_OWNER_PATTERN = re.compile(rb"[0-9a-f]+ [0-9]+\n")


def has_trained(kit: Kit) -> bool:
    """Return whether an empty log of this worker is a lost one."""
    if kit.directory is None or not path_exists(path := kit.directory / _TRAINED_FILE_NAME):
        return False
    # Another kit may have been copied over this directory. A corrupt file counts as this kit's.
    content = read_file(path)
    return content == _encode_owner(kit) or not _OWNER_PATTERN.fullmatch(content)


def _encode_owner(kit: Kit) -> bytes:
    return f"{kit.manifest.job_id} {kit.index}\n".encode()


def apply_logged_amendments(membership: Membership, state: DurableState) -> None:
    """`membership` has the amendments of the kit."""
    try:
        membership.apply_amendments(state.amendments)
    except AmendmentConflictError as error:
        raise InputError(
            f"{error}: one is in this worker's log, and the other in its kit. If the kit's was "
            f"signed with a backup of the operator's kit, delete the kit's {AMENDMENTS_FILE_NAME}"
        ) from None


class KitAmendmentWriter:
    def __init__(self, kit: Kit, event_log: EventLog) -> None:
        self._kit = kit
        self._directory = kit.directory
        self._written_count = len(kit.signed_amendments)
        self._event_log = event_log
        self._has_trained = has_trained(kit)

    def record_training(self) -> None:
        if self._directory is not None and not self._has_trained:
            # A kit may be read-only, or its disk temporarily full. The next commit retries.
            with suppress(OSError):
                write_atomically(self._directory / _TRAINED_FILE_NAME, _encode_owner(self._kit))
                self._has_trained = True

    def write_amendments(self, signed_amendments: tuple[bytes, ...]) -> None:
        """A kit may be read-only. The operator then has to copy the file."""
        if self._directory is None or len(signed_amendments) <= self._written_count:
            return
        self._written_count = len(signed_amendments)
        try:
            update_amendments(self._directory, signed_amendments)
        except (OSError, ReadError) as error:
            message = (
                f"cannot write {self._directory / AMENDMENTS_FILE_NAME}: {error}; copy "
                "it from the operator's kit, or a lost or restored state directory reverts this "
                "worker to an earlier membership"
            )
            self._event_log.write_event("kit_outdated", message, logging.WARNING)
