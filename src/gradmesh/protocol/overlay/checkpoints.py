"""The checkpoints on a worker's disk, and their transfer in stripes between neighbors."""

import math
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

from blake3 import blake3

from gradmesh.arrays import Buffer
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.wire.actions import ActionSink, Compute
from gradmesh.protocol.wire.entries import CheckpointId
from gradmesh.protocol.wire.messages import Stripe, StripeRequest
from gradmesh.protocol.wire.records import Store
from gradmesh.protocol.wire.vectors import STRIPE_BYTES

_WINDOW_STRIPE_COUNT = 4


@dataclass(slots=True)
class _Download:
    """`source` is None between two attempts. The stripes so far are kept for the next."""

    checkpoint: CheckpointId
    source: Link | None = None
    progressed_at: float = 0.0
    stripes: dict[int, Buffer] = field(default_factory=dict)

    def list_missing_offsets(self) -> list[int]:
        offsets = range(0, self.checkpoint.size, STRIPE_BYTES)
        return [offset for offset in offsets if offset not in self.stripes]


class CheckpointFiles:
    """Downloads one checkpoint at a time, from one neighbor at a time.

    Attributes:
        digests: Those of the checkpoints that are durable.
        served_at: When a neighbor last asked for a stripe of each.
    """

    def __init__(self, store: Store, links: LinkTable, emit: ActionSink) -> None:
        self._store = store
        self._links = links
        self._emit = emit
        self.digests = set(store.list_checkpoints())
        self.served_at: dict[bytes, float] = {}
        self._download: _Download | None = None
        self._retry_times: dict[tuple[Link, bytes], float] = {}
        self._attempt_count = 0
        self._is_writing = False

    def fetch_checkpoints(
        self, checkpoints: Sequence[CheckpointId], sources: Iterable[Link], now: float
    ) -> None:
        """Download the first one that is missing and that a source may have."""
        missing = [item for item in checkpoints if item.digest not in self.digests]
        if self._is_writing:
            return
        download = self._download
        if download and download.checkpoint not in missing:
            download = self._download = None
        if download and (source := download.source):
            progressed_at = max(download.progressed_at, source.receiving_at)
            is_silent = now >= progressed_at + 2 * self._links.timeout_seconds
            if is_silent or source not in self._links.live_links:
                self._abandon_source(download, now + 2 * self._links.timeout_seconds)
        if missing and not (download and download.source):
            self._start_download(missing, list(sources), now)

    def delete_checkpoints(self, retained_digests: Collection[bytes], now: float) -> None:
        """Delete all others, except while a neighbor downloads them."""
        for digest in sorted(self.digests.difference(retained_digests)):
            if now >= self.served_at.get(digest, -math.inf) + 2 * self._links.timeout_seconds:
                self.delete_checkpoint(digest)

    def delete_checkpoint(self, digest: bytes) -> None:
        self.digests.discard(digest)
        self.served_at.pop(digest, None)
        self._emit(
            Compute("files", partial(self._store.delete_checkpoint, digest), lambda *_: None)
        )

    def receive_request(self, link: Link, request: StripeRequest, now: float) -> None:
        def send_stripe(data: Buffer | None, _: float) -> None:
            stripe = Stripe(request.digest, request.offset, data)
            self._links.send_message(link, "stripe", self._links.create_key(), stripe)

        self.read_stripe(request, send_stripe, now)

    def read_stripe(
        self, request: StripeRequest, finish: Callable[[Buffer | None, float], None], now: float
    ) -> None:
        def read_data() -> Buffer | None:
            try:
                return self._store.read_checkpoint(request.digest, request.offset, STRIPE_BYTES)
            except LookupError:
                return None

        if request.digest in self.digests:
            self.served_at[request.digest] = now
            self._emit(Compute("files", read_data, finish))
        else:
            finish(None, now)

    def receive_stripe(self, link: Link, stripe: Stripe, now: float) -> None:
        download = self._download
        if not (
            download and download.source is link and download.checkpoint.digest == stripe.digest
        ):
            return
        if stripe.offset not in download.list_missing_offsets():
            return
        size = min(STRIPE_BYTES, download.checkpoint.size - stripe.offset)
        if stripe.data is None or len(stripe.data) != size:
            self._abandon_source(download, now + self._links.timeout_seconds / 8)
            return
        download.stripes[stripe.offset], download.progressed_at = stripe.data, now
        if download.list_missing_offsets():
            self._request_stripes(download, link)
        else:
            self._is_writing = True
            write = partial(self._write_checkpoint, download)
            self._emit(Compute("files", write, partial(self._finish_write, download)))

    def _start_download(self, missing: list[CheckpointId], sources: list[Link], now: float) -> None:
        """The source whose attempt failed longest ago goes first, so that all get their turn."""
        digests = {checkpoint.digest for checkpoint in missing}
        times = self._retry_times = {k: t for k, t in self._retry_times.items() if k[1] in digests}
        for checkpoint in missing:
            ranks = {link: times.get((link, checkpoint.digest), -math.inf) for link in sources}
            if ranks and ranks[link := min(ranks, key=ranks.__getitem__)] <= now:
                if not (self._download and self._download.checkpoint == checkpoint):
                    self._download = _Download(checkpoint)
                self._download.source, self._download.progressed_at = link, now
                self._attempt_count += 1
                self._request_stripes(self._download, link)
                return

    def _request_stripes(self, download: _Download, link: Link) -> None:
        for offset in download.list_missing_offsets()[:_WINDOW_STRIPE_COUNT]:
            request = StripeRequest(download.checkpoint.digest, offset)
            self._links.send_message(link, ("request", offset), self._attempt_count, request)

    def _abandon_source(self, download: _Download, retry_at: float) -> None:
        assert download.source is not None
        self._retry_times[download.source, download.checkpoint.digest] = retry_at
        download.source = None

    def _write_checkpoint(self, download: _Download) -> bool:
        parts, hasher = [download.stripes[offset] for offset in sorted(download.stripes)], blake3()
        for part in parts:
            hasher.update(part)
        if is_valid := hasher.digest() == download.checkpoint.digest:
            self._store.write_checkpoint(download.checkpoint.digest, parts)
        return is_valid

    def _finish_write(self, download: _Download, is_valid: bool, now: float) -> None:
        self._download, self._is_writing = None, False
        if is_valid:
            self.digests.add(download.checkpoint.digest)
        else:
            self._abandon_source(download, now + 2 * self._links.timeout_seconds)
