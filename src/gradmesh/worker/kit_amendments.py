"""What a worker keeps in its kit, which outlasts its state directory."""

import logging
import time
from collections.abc import Iterator
from contextlib import contextmanager

from gradmesh.errors import InputError, ReadError
from gradmesh.protocol import AmendmentConflictError
from gradmesh.provisioning.kit import AMENDMENTS_FILE_NAME, Kit, update_amendments
from gradmesh.worker.event_log import EventLog

_RETRY_SECONDS = 10.0


@contextmanager
def explain_amendment_conflict() -> Iterator[None]:
    try:
        yield
    except AmendmentConflictError as error:
        raise InputError(
            f"{error}: one is in this worker's log, and the other in its kit. If the kit's was "
            f"signed with a backup of the operator's kit, delete the kit's {AMENDMENTS_FILE_NAME}"
        ) from None


class KitAmendmentWriter:
    def __init__(self, kit: Kit, event_log: EventLog) -> None:
        self._directory = kit.directory
        self._written_count = len(kit.signed_amendments)
        self._failed_count, self._retry_at = 0, 0.0
        self._event_log = event_log

    def write_amendments(self, signed_amendments: tuple[bytes, ...]) -> None:
        """A kit may be read-only. The operator then has to copy the file."""
        if self._directory is None or len(signed_amendments) <= self._written_count:
            return
        is_retry = len(signed_amendments) == self._failed_count
        if is_retry and time.monotonic() < self._retry_at:
            return
        try:
            update_amendments(self._directory, signed_amendments)
            self._written_count = len(signed_amendments)
        except (OSError, ReadError) as error:
            self._failed_count = len(signed_amendments)
            self._retry_at = time.monotonic() + _RETRY_SECONDS
            if is_retry:
                return
            message = (
                f"cannot write {self._directory / AMENDMENTS_FILE_NAME}: {error}; copy "
                "it from the operator's kit, or a lost or restored state directory reverts this "
                "worker to an earlier membership"
            )
            self._event_log.write_event("kit_outdated", message, logging.WARNING)
