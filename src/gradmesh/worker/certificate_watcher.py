"""Loads a renewed certificate into a running worker, and warns before the current one expires."""

import asyncio
import dataclasses
import logging
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta

from gradmesh.errors import GradmeshError
from gradmesh.provisioning.kit import CERTIFICATE_FILE_NAME, Kit
from gradmesh.transport.certificates import Credentials, check_credentials, get_expiry_time
from gradmesh.worker.event_log import EventLog

_POLL_SECONDS = 2.0
_WARNING_PERIOD = timedelta(days=30)
_WARNING_INTERVAL_SECONDS = 86_400


class CertificateWatcher:
    """Polls the kit's certificate. An unusable file leaves the previous certificate in use."""

    def __init__(
        self, kit: Kit, apply_credentials: Callable[[Credentials], None], event_log: EventLog
    ) -> None:
        self.credentials = kit.credentials
        self._path = kit.directory and kit.directory / CERTIFICATE_FILE_NAME
        self._apply_credentials = apply_credentials
        self._event_log = event_log
        self._last_content = kit.credentials.certificate_pem
        self._warning_time = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self.expiry_time = get_expiry_time(kit.credentials)

    def start(self) -> None:
        """Poll now and periodically, on the running loop."""
        self._load_certificate()
        self._warn_of_expiry()
        self._timer = asyncio.get_running_loop().call_later(_POLL_SECONDS, self.start)

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def _load_certificate(self) -> None:
        try:
            content = self._path.read_bytes() if self._path else self._last_content
        except OSError:
            # The kit may be removed after the start, or be in the middle of its replacement.
            return
        if content == self._last_content:
            return
        self._last_content = content
        credentials = dataclasses.replace(self.credentials, certificate_pem=content)
        try:
            check_credentials(credentials)
        except GradmeshError as error:
            message = f"{self._path}: {error} The previous certificate stays in use."
            self._event_log.write_event("certificate_refused", message, logging.WARNING)
            return
        self._apply_credentials(credentials)
        self.credentials, self.expiry_time = credentials, get_expiry_time(credentials)
        self._event_log.write_event("certificate_renewed", f"valid until {self.expiry_time}")

    def _warn_of_expiry(self) -> None:
        is_due = self.expiry_time - datetime.now(UTC) < _WARNING_PERIOD
        if is_due and time.monotonic() >= self._warning_time:
            self._warning_time = time.monotonic() + _WARNING_INTERVAL_SECONDS
            message = (
                f"the certificate is valid until {self.expiry_time}; ask the operator to run "
                f"`gradmesh members renew`, and copy the new {CERTIFICATE_FILE_NAME} into the kit"
            )
            self._event_log.write_event("certificate_expiring", message, logging.WARNING)
