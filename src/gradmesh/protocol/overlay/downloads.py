"""Fetches checkpoints from neighbors, in stripes.

One that the worker needs now gets the whole link. Those that it only retains arrive in the
background: in small stripes, with pauses, so that they do not delay the rounds.

The stripes of an urgent one go on at once to the neighbors that pull entries from this worker.
Each of them verifies the whole file.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

from blake3 import blake3

from gradmesh.arrays import Buffer
from gradmesh.protocol.overlay.checkpoints import CheckpointFiles
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.wire.actions import ActionSink, Compute, Log
from gradmesh.protocol.wire.entries import CheckpointId
from gradmesh.protocol.wire.messages import Stripe, StripeRequest
from gradmesh.protocol.wire.records import Store
from gradmesh.protocol.wire.vectors import STRIPE_BYTES

_WINDOW_STRIPE_COUNT = 4
_BACKGROUND_STRIPES_PER_STRIPE = 16
_MAX_BATCH_STRIPE_COUNT = _WINDOW_STRIPE_COUNT * _BACKGROUND_STRIPES_PER_STRIPE
# A background batch should take this fraction of a link timeout. A pause is a multiple of that.
_BATCH_TIMEOUTS = 0.125
_PAUSE_FACTOR = 10


@dataclass(slots=True)
class _Download:
    """`source` is None between two attempts. The stripes so far are kept for the next.

    `waiting_links` has the neighbors that have requested each missing stripe.
    """

    checkpoint: CheckpointId
    is_urgent: bool
    source: Link | None = None
    progressed_at: float = 0.0
    stripes: dict[int, Buffer] = field(default_factory=dict)
    requested_offsets: set[int] = field(default_factory=set)
    waiting_links: dict[int, dict[Link, None]] = field(default_factory=dict)

    @property
    def stripe_bytes(self) -> int:
        return STRIPE_BYTES // (1 if self.is_urgent else _BACKGROUND_STRIPES_PER_STRIPE)

    def list_missing_offsets(self) -> list[int]:
        offsets = range(0, self.checkpoint.size, self.stripe_bytes)
        return [offset for offset in offsets if offset not in self.stripes]


class CheckpointDownloader:
    """Downloads one checkpoint at a time, from one neighbor at a time.

    `received_at` is when the latest stripe arrived.
    """

    def __init__(
        self, store: Store, links: LinkTable, files: CheckpointFiles, emit: ActionSink
    ) -> None:
        self._store = store
        self._links = links
        self._files = files
        self._emit = emit
        self._download: _Download | None = None
        self._retry_times: dict[tuple[Link, bytes], float] = {}
        self._attempt_count = 0
        self._batch_count = 1
        self._requested_at = self._resume_at = self.received_at = -math.inf
        self.is_writing = self._was_urgent = False

    @property
    def checkpoint(self) -> CheckpointId | None:
        """The one that it is downloading."""
        return self._download.checkpoint if self._download else None

    @property
    def forwarded_checkpoint(self) -> CheckpointId | None:
        """The one of which `forward_stripe` has stripes."""
        download = self._download
        return download.checkpoint if download and download.is_urgent and download.stripes else None

    def forward_stripe(self, link: Link, request: StripeRequest) -> bool:
        """Answer `request` now or when its stripe arrives. Return False if that is not possible."""
        download, checkpoint = self._download, self.forwarded_checkpoint
        if not (download and checkpoint and link.state.is_pulling):
            return False
        offsets = range(0, checkpoint.size, download.stripe_bytes)
        if request.size or request.digest != checkpoint.digest or request.offset not in offsets:
            return False
        download.waiting_links.setdefault(request.offset, {})[link] = None
        if request.offset in download.stripes:
            self._answer_requests(download, request.offset)
        return True

    def fetch_checkpoints(
        self,
        urgent: Sequence[CheckpointId],
        retained: Sequence[CheckpointId],
        sources: Iterable[Link],
        now: float,
        *,
        is_idle: bool,
    ) -> None:
        """Download the first one that is missing and that a source may have.

        Args:
            is_idle: Whether the link and the disk have time for the `retained` ones.
        """
        files, silence_seconds = self._files, 2 * self._links.timeout_seconds
        files.awaited_at = {d: t for d, t in files.awaited_at.items() if now < t + silence_seconds}
        urgent = [*urgent, *(item for item in retained if item.digest in files.awaited_at)]
        missing = [item for item in urgent if item.digest not in files.digests]
        if not (is_urgent := bool(missing)):
            missing = [item for item in retained if item.digest not in files.digests]
        if self.is_writing:
            return
        download = self._download
        if download and (download.checkpoint not in missing or download.is_urgent != is_urgent):
            download = self._download = None
        if is_urgent != self._was_urgent:
            self._retry_times, self._was_urgent = {}, is_urgent
        if download and (source := download.source):
            is_silent = now >= max(download.progressed_at, source.receiving_at) + silence_seconds
            if (is_silent and download.requested_offsets) or source not in self._links.live_links:
                self._abandon_source(download, now + silence_seconds)
        if not (missing and (is_urgent or (is_idle and now >= self._resume_at))):
            return
        if not (download and download.source):
            missing.sort(key=lambda item: item != self.checkpoint)
            self._start_download(missing, list(sources), now, is_urgent=is_urgent)
        elif not download.requested_offsets:
            self._request_stripes(download, now)

    def receive_stripe(self, link: Link, stripe: Stripe, now: float) -> None:
        download = self._download
        if not (
            download and download.source is link and download.checkpoint.digest == stripe.digest
        ):
            return
        if stripe.offset not in download.requested_offsets:
            return
        size = min(download.stripe_bytes, download.checkpoint.size - stripe.offset)
        if stripe.data is None or len(stripe.data) != size:
            timeouts = 1 / 8 if download.is_urgent else _PAUSE_FACTOR
            self._abandon_source(download, now + timeouts * self._links.timeout_seconds)
            return
        download.stripes[stripe.offset], download.progressed_at = stripe.data, now
        download.requested_offsets.remove(stripe.offset)
        self.received_at = now
        self._answer_requests(download, stripe.offset)
        if not (download.is_urgent or download.requested_offsets):
            self._finish_batch(now)
        if len(download.stripes) * download.stripe_bytes >= download.checkpoint.size:
            self.is_writing = True
            write = partial(self._write_checkpoint, download)
            self._emit(Compute("files", write, partial(self._finish_write, download, link)))
        elif download.is_urgent:
            self._request_stripes(download, now)

    def _answer_requests(self, download: _Download, offset: int) -> None:
        stripe = Stripe(download.checkpoint.digest, offset, download.stripes[offset])
        for link in download.waiting_links.pop(offset, ()):
            self._links.send_message(link, "stripe", self._links.create_key(), stripe)

    def _start_download(
        self, missing: list[CheckpointId], sources: list[Link], now: float, *, is_urgent: bool
    ) -> None:
        """The source whose attempt failed longest ago goes first, so that all get their turn."""
        digests = {checkpoint.digest for checkpoint in missing}
        times = self._retry_times = {k: t for k, t in self._retry_times.items() if k[1] in digests}
        for checkpoint in missing:
            ranks = {link: times.get((link, checkpoint.digest), -math.inf) for link in sources}
            if ranks and ranks[link := min(ranks, key=ranks.__getitem__)] <= now:
                if not (self._download and self._download.checkpoint == checkpoint):
                    self._download = _Download(checkpoint, is_urgent)
                self._download.source = link
                self._attempt_count += 1
                self._request_stripes(self._download, now)
                return

    def _request_stripes(self, download: _Download, now: float) -> None:
        assert download.source is not None
        count = _WINDOW_STRIPE_COUNT if download.is_urgent else self._batch_count
        size = 0 if download.is_urgent else download.stripe_bytes
        self._requested_at = download.progressed_at = now
        for offset in download.list_missing_offsets()[:count]:
            download.requested_offsets.add(offset)
            request = StripeRequest(download.checkpoint.digest, offset, size)
            slot = "request", offset
            self._links.send_message(download.source, slot, self._attempt_count, request)

    def _finish_batch(self, now: float) -> None:
        seconds = now - self._requested_at
        max_seconds = _BATCH_TIMEOUTS * self._links.timeout_seconds
        if 2 * seconds < max_seconds:
            self._batch_count = min(2 * self._batch_count, _MAX_BATCH_STRIPE_COUNT)
        elif seconds > max_seconds:
            self._batch_count = max(self._batch_count // 2, 1)
        self._resume_at = now + _PAUSE_FACTOR * seconds

    def _abandon_source(self, download: _Download, retry_at: float) -> None:
        assert download.source is not None
        self._retry_times[download.source, download.checkpoint.digest] = retry_at
        download.source = None
        download.requested_offsets.clear()

    def _write_checkpoint(self, download: _Download) -> bool:
        parts, hasher = [download.stripes[offset] for offset in sorted(download.stripes)], blake3()
        for part in parts:
            hasher.update(part)
        if is_valid := hasher.digest() == download.checkpoint.digest:
            self._store.write_checkpoint(download.checkpoint.digest, parts)
        return is_valid

    def _finish_write(self, download: _Download, link: Link, is_valid: bool, now: float) -> None:
        self._download, self.is_writing, digest = None, False, download.checkpoint.digest
        if is_valid:
            self._files.digests.add(digest)
        else:
            self._retry_times[link, digest] = now + 2 * self._links.timeout_seconds
            message = f"the copy of checkpoint {digest.hex()} from worker {link.peer} is damaged"
            self._emit(Log("invalid_version", message, is_warning=True))
