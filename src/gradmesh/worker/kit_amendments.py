"""What a worker keeps in its kit, which outlasts its state directory."""

import logging
from contextlib import suppress

from gradmesh.errors import InputError, ReadError
from gradmesh.paths import (
    path_exists,
)
from gradmesh.protocol import AmendmentConflictError, DurableState, Membership
from gradmesh.provisioning.kit import AMENDMENTS_FILE_NAME, Kit, update_amendments
from gradmesh.storage.files import write_atomically
from gradmesh.worker.event_log import EventLog

_TRAINED_FILE_NAME = "has-trained"


def has_trained(kit: Kit) -> bool:
    """Return whether an empty log of this worker is a lost one."""
    return kit.directory is not None and path_exists(kit.directory / _TRAINED_FILE_NAME)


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
        self._directory = kit.directory
        self._written_count = len(kit.signed_amendments)
        self._event_log = event_log
        self._has_trained = has_trained(kit)

    def record_training(self) -> None:
        if self._directory is not None and not self._has_trained:
            self._has_trained = True
            # A kit may be read-only.
            with suppress(OSError):
                write_atomically(self._directory / _TRAINED_FILE_NAME, b"")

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
