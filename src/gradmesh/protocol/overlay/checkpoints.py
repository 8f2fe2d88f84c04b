"""The checkpoints on a worker's disk: it verifies, serves and deletes them."""

import math
from collections import deque
from collections.abc import Callable, Collection
from functools import partial

from blake3 import blake3

from gradmesh.arrays import Buffer
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.wire.actions import ActionSink, Compute, Log
from gradmesh.protocol.wire.messages import Stripe, StripeRequest
from gradmesh.protocol.wire.records import Store
from gradmesh.protocol.wire.vectors import STRIPE_BYTES

# The pause after a periodic verification is this multiple of its duration, and at least a minimum.
_SCRUB_PAUSE_FACTOR = 100
_MIN_SCRUB_PAUSE_SECONDS = 5.0
# On a narrow link, the request for the next stripe can follow this much later.
_PIN_SECONDS = 60.0
_MAX_PINNED_COUNT = 2


class CheckpointFiles:
    """A damaged file is deleted, so that the worker fetches an intact copy like any missing one.

    Attributes:
        digests: Those of the checkpoints that are durable.
        served_at: When a neighbor last asked for a stripe of each.
        awaited_at: When a neighbor last asked urgently for each one that this worker lacks.
        unreadable_digests: Any thread may append one whose read has failed.
    """

    def __init__(self, store: Store, links: LinkTable, emit: ActionSink) -> None:
        self._store = store
        self._links = links
        self._emit = emit
        self.digests = set(store.list_checkpoints())
        self.served_at: dict[bytes, float] = {}
        self.awaited_at: dict[bytes, float] = {}
        self.unreadable_digests: deque[bytes] = deque()
        self._striped_digests: set[bytes] = set()
        self._verifying_digests: set[bytes] = set()
        self._unscrubbed_digests: set[bytes] = set()
        self._scrub_at: float | None = None

    def delete_checkpoints(self, retained_digests: Collection[bytes], now: float) -> None:
        """Delete all others, except while a neighbor downloads them."""
        digests = sorted(self.digests.difference(retained_digests))
        times = {d: self.served_at[d] for d in digests if d in self._striped_digests}
        pinned = sorted(times, key=times.__getitem__)[-_MAX_PINNED_COUNT:]
        for digest in digests:
            seconds = max(_PIN_SECONDS * (digest in pinned), 2 * self._links.timeout_seconds)
            if now >= self.served_at.get(digest, -math.inf) + seconds:
                self.delete_checkpoint(digest)

    def delete_checkpoint(self, digest: bytes) -> None:
        self.digests.discard(digest)
        self.served_at.pop(digest, None)
        self._striped_digests.discard(digest)
        self._emit(
            Compute("files", partial(self._store.delete_checkpoint, digest), lambda *_: None)
        )

    def delete_damaged_checkpoint(self, digest: bytes) -> None:
        if digest in self.digests:
            self.delete_checkpoint(digest)
            message = (
                f"checkpoint {digest.hex()} is damaged or missing, so the worker fetches it again; "
                "if a restore waits for it and no worker has an intact copy, restore another round"
            )
            self._emit(Log("invalid_version", message, is_warning=True))

    def scrub_checkpoints(self, now: float) -> None:
        """Call it in each tick. It finds damage while other copies are still intact."""
        while self.unreadable_digests:
            self._verify_checkpoint(self.unreadable_digests.popleft(), now)
        if self._scrub_at is None:
            self._scrub_at = now + _MIN_SCRUB_PAUSE_SECONDS
        elif now >= self._scrub_at and self.digests and not self._verifying_digests:
            # New files wait for the next pass, or they would keep the old ones from their turn.
            digests = sorted(self._unscrubbed_digests & self.digests or self.digests)
            self._unscrubbed_digests = set(digests[1:])
            self._verify_checkpoint(digests[0], now, is_periodic=True)

    def receive_request(self, link: Link, request: StripeRequest, now: float) -> None:
        def send_stripe(data: Buffer | None, _: float) -> None:
            stripe = Stripe(request.digest, request.offset, data)
            self._links.send_message(link, "stripe", self._links.create_key(), stripe)

        self.read_stripe(request, send_stripe, now)

    def read_stripe(
        self, request: StripeRequest, finish: Callable[[Buffer | None, float], None], now: float
    ) -> None:
        digest, size = request.digest, min(request.size or STRIPE_BYTES, STRIPE_BYTES)

        def read_data() -> Buffer | None:
            try:
                return self._store.read_checkpoint(digest, request.offset, size)
            except LookupError:
                return None

        def finish_read(data: Buffer | None, finished_at: float) -> None:
            # A verification may have failed since the request.
            data = data if digest in self.digests else None
            if data is not None and len(data) == size and digest in self.served_at:
                self._striped_digests.add(digest)
            finish(data, finished_at)

        if digest not in self.digests:
            if not request.size:
                self.awaited_at[digest] = now
            finish(None, now)
            return
        self.served_at[digest] = now
        self._emit(Compute("files", read_data, finish_read))
        if not request.offset:
            self._verify_checkpoint(digest, now)

    def _verify_checkpoint(self, digest: bytes, now: float, *, is_periodic: bool = False) -> None:
        def finish_verification(result: bool | OSError, finished_at: float) -> None:
            self._verifying_digests.remove(digest)
            if is_periodic:
                pause_seconds = _SCRUB_PAUSE_FACTOR * (finished_at - now)
                self._scrub_at = finished_at + max(pause_seconds, _MIN_SCRUB_PAUSE_SECONDS)
            if isinstance(result, OSError):
                message = f"cannot verify checkpoint {digest.hex()}: {result}; check the disk"
                self._emit(Log("invalid_version", message, is_warning=True))
            elif not result:
                self.delete_damaged_checkpoint(digest)

        if digest in self.digests and digest not in self._verifying_digests:
            self._verifying_digests.add(digest)
            self._emit(Compute("files", partial(self._is_intact, digest), finish_verification))

    def _is_intact(self, digest: bytes) -> bool | OSError:
        """A failed read may be transient, so it proves no damage."""
        hasher, offset = blake3(), 0
        try:
            while data := self._store.read_checkpoint(digest, offset, STRIPE_BYTES):
                hasher.update(data)
                offset += len(data)
        except LookupError:
            return False
        except OSError as error:
            return error
        return hasher.digest() == digest
