"""The pull: entries go to a neighbor whose log is older, one batch for each head it reports."""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, cast

from gradmesh.chunks import MIN_CHUNK_BYTES
from gradmesh.errors import GradmeshError
from gradmesh.protocol.consensus.log import LogItem, ReplicatedLog, read_entry
from gradmesh.protocol.overlay.copies import VectorExchange
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.overlay.routes import Router
from gradmesh.protocol.wire.actions import ActionSink, Compute
from gradmesh.protocol.wire.entries import CheckpointId, Entry, EntryId
from gradmesh.protocol.wire.messages import CheckpointOffer, Entries
from gradmesh.protocol.wire.records import Store

# A worker on a narrow link gets a batch again from each new parent, until one has arrived whole.
MAX_BATCH_COUNT = 16
# A large entry gets this many link timeouts to arrive through the tree of a site. It gets more if
# the worker has a parent there, because a second transfer on a narrow link would delay the first.
_LOCAL_WAIT_TIMEOUTS, _LOCAL_PARENT_WAIT_TIMEOUTS = 3, 20
# A batch of a large model may take this fraction of a link timeout longer than the fastest one.
_MAX_BATCH_DELAY_TIMEOUTS = 0.25


class _Batch(NamedTuple):
    """The key of the latest `Entries` on a link. An extension continues a pending batch."""

    peer_head: EntryId
    last_index: int
    is_extension: bool = False


@dataclass(slots=True)
class _BatchLimit:
    """A slow start for one link, whose probes and whose peer's subtree wait behind each batch.

    Attributes:
        requested_at: When the peer reported its head for the latest batch.
        fraction: The size of that batch, relative to `MIN_CHUNK_BYTES`.
    """

    requested_at: float
    fraction: float = 1 / MAX_BATCH_COUNT
    min_seconds: float = math.inf

    def update_fraction(self, now: float, max_delay_seconds: float) -> None:
        self.min_seconds = min(self.min_seconds, seconds := now - self.requested_at)
        factor = 2.0 if seconds <= self.min_seconds + max_delay_seconds else 0.5
        self.fraction = min(max(factor * self.fraction, 1 / MAX_BATCH_COUNT), 1.0)
        self.requested_at = now


def try_read_entries(store: Store, items: list[LogItem]) -> tuple[Entry, ...]:
    """Return nothing if one cannot be read. The caller then calls `check_discarded`."""
    try:
        return tuple(read_entry(store, item) for item in items)
    except LookupError:
        return ()


def check_discarded(log: ReplicatedLog, item: LogItem) -> None:
    """Only a restart can repair a damaged log."""
    if item.id != log.base and log.has_entry(item.id):
        raise GradmeshError(
            f"entry {item.id.index} or a later one cannot be read from the commit log; "
            "check the disk of the state directory, then restart the worker"
        )


class Replicator:
    """`get_base` returns the checkpoint at the base of `log`, and `digests` has all stored ones.

    Attributes:
        source: The neighbor from which this worker pulls beside its parent.
    """

    def __init__(
        self,
        log: ReplicatedLog,
        store: Store,
        links: LinkTable,
        vectors: VectorExchange,
        digests: Collection[bytes],
        get_base: Callable[[], CheckpointId | None],
        emit: ActionSink,
    ) -> None:
        self._log = log
        self._store = store
        self._links = links
        self._vectors = vectors
        self._digests = digests
        self._get_base = get_base
        self._emit = emit
        self._reading_links: set[Link] = set()
        self._announced_indexes: dict[Link, int] = {}
        self._selected_times: dict[Link, float] = {}
        self._batch_limits: dict[Link, _BatchLimit] = {}
        self._source_head = log.head
        self._source_parent: Link | None = None
        self._remote_wait: tuple[EntryId, Link | None, float] = log.head, None, math.inf
        self.source: Link | None = None

    def select_source(self, router: Router, now: float, *, is_waiting: bool) -> None:
        """Pull from one neighbor at a time, so that no entry arrives many times.

        A parent will soon have what the others have, unless they are children or the job waits.
        """
        links, head, previous, parent = self._links, self._log.head, self.source, router.parent
        candidates = [link for link in links.live_links if link.head.is_newer_than(head)]
        if parent in candidates or router.pulled_link in candidates:
            candidates = []
        elif parent and not is_waiting:
            candidates = [link for link in candidates if link.state.subtree]
        remote = [k for k in candidates if router.is_costly(k) and not k.state.subtree]
        if not remote or self._remote_wait[:2] != (head, parent):
            self._remote_wait = head, parent, math.inf
        if remote:
            self._remote_wait = head, parent, min(self._remote_wait[2], now)
        # The workers of a site install a checkpoint together, and its entries follow.
        is_outdated = head == self._log.base or parent is not self._source_parent
        has_local_parent = parent and not router.is_costly(parent)
        timeouts = _LOCAL_PARENT_WAIT_TIMEOUTS if has_local_parent else _LOCAL_WAIT_TIMEOUTS
        if now < self._remote_wait[2] + timeouts * links.timeout_seconds:
            kept = None if is_outdated else previous
            candidates = [link for link in candidates if link is kept or link not in remote]
        if previous and previous in candidates:
            if head != self._source_head:
                self._selected_times[previous], self._source_head = now, head
            progressed_at = max(self._selected_times[previous], previous.receiving_at)
            if now < progressed_at + links.timeout_seconds:
                return
        times = self._selected_times
        self.source = min(candidates, key=lambda link: times.get(link, -math.inf), default=None)
        if self.source:
            times[self.source], self._source_head, self._source_parent = now, head, parent
        if self.source is not previous:
            if self.source in remote:
                # Each further one sends another copy, and this one's cannot be recalled.
                self._remote_wait = head, parent, now
            links.mark_due(filter(None, [previous, self.source]))

    def offer_entries(
        self, link: Link, *, is_root: bool, has_stripes: bool, may_extend: bool = False
    ) -> None:
        """A peer that `is_root` computes each new entry's vector. Another may fetch its stripes.

        `may_extend` is False if the peer may hold a batch until its vector has arrived.
        """
        log, peer_head, entry = self._log, link.head, self._find_next_entry(link)
        if not is_root:
            if has_stripes and entry and entry.vector:
                self._vectors.stripes.set_total(entry.vector, peer_head.index)
            self._vectors.offer_total(link, has_stripes=has_stripes)
        if not log.public_head.is_newer_than(peer_head) or link in self._reading_links:
            return
        is_before_base = log.base.is_newer_than(peer_head)
        # A head of a later term than the base may still have diverged before it.
        if is_before_base or (
            link.committed_index < log.base.index and not log.has_entry(peer_head)
        ):
            self._offer_checkpoint(link)
        if is_before_base:
            return
        if (index := self._find_shared_index(link)) is not None:
            items = self._select_items(index) if may_extend else self._select_batch(link, index)
            self._announced_indexes[link] = items[-1].id.index
            if (
                entry
                and entry.vector
                and (is_root or self._vectors.has_offered(link, entry.vector))
            ):
                key = _Batch(peer_head, entry.id.index)
                self._vectors.offer_detached(link, "entries", key, Entries((entry,)))
            elif all(item.entry for item in items):
                self._send_entries(link, peer_head, try_read_entries(self._store, items))
            else:
                self._reading_links.add(link)
                read = partial(try_read_entries, self._store, items)
                finish = partial(self._finish_read, link, peer_head, items[0])
                self._emit(Compute("files", read, finish))
        elif may_extend and (items := self._list_further_items(link)):
            self._announced_indexes[link] = items[-1].id.index
            message = Entries(try_read_entries(self._store, items))
            link.offer_message("entries", _Batch(peer_head, items[-1].id.index, True), message)
        elif self._announced_indexes.get(link) != log.public_head.index:
            # The answer reports the peer's head, which its next push would do too late.
            self._announced_indexes[link], link.needs_probe = log.public_head.index, True

    def _list_further_items(self, link: Link) -> list[LogItem]:
        """Return the new entries, if the pending batch has room for all of them.

        They would otherwise wait a round trip, in which a distant worker's total can expire.
        """
        key = cast(_Batch | None, link.get_key("entries"))
        if not (key and self._log.has_entry(link.head) and link.count_pending_messages("entries")):
            return []
        items = [x for x in self._select_items(link.head.index) if x.id.index > key.last_index]
        is_complete = items and items[-1].id == self._log.public_head
        return items if is_complete and all(item.entry for item in items) else []

    def _find_next_entry(self, link: Link) -> Entry | None:
        """Return the head entry, if it is the only one that the peer lacks."""
        log, head = self._log, self._log.public_head
        entry = log.get_item(head.index).entry if head.index > log.base.index else None
        return entry if entry and entry.header.parent == link.head else None

    def _find_shared_index(self, link: Link) -> int | None:
        """Return that of the entry before the next batch, or None if the last one is pending.

        A peer whose log has diverged keeps its head until a batch reaches the fork.
        """
        log, last_index = self._log, self._log.public_head.index
        key = cast(_Batch | None, link.get_key("entries"))
        # The peer has dropped an extension if the batch before it was lost or late.
        if key and key.peer_head == link.head and not key.is_extension:
            is_before_fork = key.last_index < min(link.head.index, last_index)
            if not (is_before_fork and link.has_delivered("entries", key)):
                return None
            return max(log.base.index, key.last_index)
        if log.has_entry(link.head):
            # Another neighbor may have sent a part of the pending batch. A batch that overlaps it
            # would arrive in the same situation, and so would each later one.
            is_ahead = key and key.last_index > link.head.index
            return None if is_ahead and link.count_pending_messages("entries") else link.head.index
        return max(log.base.index, min(link.committed_index, last_index - 1))

    def _select_batch(self, link: Link, index: int) -> list[LogItem]:
        if limit := self._batch_limits.pop(link, None):
            max_delay_seconds = _MAX_BATCH_DELAY_TIMEOUTS * self._links.timeout_seconds
            limit.update_fraction(link.heard_at, max_delay_seconds)
        limit = limit or _BatchLimit(link.heard_at)
        items = self._select_items(index, limit.fraction)
        if items[-1].id != self._log.public_head:
            self._batch_limits[link] = limit
        return items

    def _select_items(self, index: int, size_fraction: float = 1.0) -> list[LogItem]:
        log, last_index = self._log, self._log.public_head.index
        items = [log.get_item(index + 1)]
        byte_count = items[0].byte_count
        for item in map(
            log.get_item, range(index + 2, min(last_index, index + MAX_BATCH_COUNT) + 1)
        ):
            if (byte_count := byte_count + item.byte_count) >= size_fraction * MIN_CHUNK_BYTES:
                break
            items.append(item)
        return items

    def _finish_read(
        self, link: Link, peer_head: EntryId, item: LogItem, entries: tuple[Entry, ...], _: float
    ) -> None:
        self._reading_links.remove(link)
        self._links.mark_due([link])
        if not entries:
            check_discarded(self._log, item)
        elif self._log.has_entry(entries[-1].id):
            self._send_entries(link, peer_head, entries)

    def _send_entries(self, link: Link, peer_head: EntryId, entries: tuple[Entry, ...]) -> None:
        chain = [entries[-1].signed]
        while not chain[-1].id.is_newer_than(peer_head) and chain[-1].id != self._log.public_head:
            chain.append(self._log.get_item(chain[-1].id.index + 1).signed)
        key = _Batch(peer_head, entries[-1].id.index)
        link.offer_message("entries", key, Entries(entries, tuple(chain[1:])))

    def _offer_checkpoint(self, link: Link) -> None:
        log, base = self._log, self._get_base()
        offer = CheckpointOffer(base, None, link.head) if base and not base.entry.term else None
        for index in range(log.public_head.index, log.base.index, -1):
            item = log.get_item(index)
            checkpoint = item.header.checkpoint
            if (
                checkpoint
                and checkpoint.digest in self._digests
                and log.has_entry(checkpoint.entry)
            ):
                offer = CheckpointOffer(checkpoint, item.signed, link.head)
                break
        if offer:
            link.offer_message("checkpoint", (link.head, offer.checkpoint), offer)
