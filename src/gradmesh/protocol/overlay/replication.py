"""The pull: entries go to a neighbor whose log is older, one batch for each head it reports."""

from collections.abc import Callable, Collection
from functools import partial

from gradmesh.chunks import MIN_CHUNK_BYTES
from gradmesh.errors import GradmeshError
from gradmesh.protocol.consensus.log import LogItem, ReplicatedLog, read_entry
from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.wire.actions import ActionSink, Compute
from gradmesh.protocol.wire.entries import CheckpointId, Entry, EntryId
from gradmesh.protocol.wire.messages import CheckpointOffer, Entries
from gradmesh.protocol.wire.records import Store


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
    """`get_base` returns the checkpoint at the base of `log`, and `digests` has all stored ones."""

    def __init__(
        self,
        log: ReplicatedLog,
        store: Store,
        links: LinkTable,
        digests: Collection[bytes],
        get_base: Callable[[], CheckpointId | None],
        emit: ActionSink,
    ) -> None:
        self._log = log
        self._store = store
        self._links = links
        self._digests = digests
        self._get_base = get_base
        self._emit = emit
        self._reading_links: set[Link] = set()
        self._announced_indexes: dict[Link, int] = {}

    def offer_entries(self, link: Link) -> None:
        log, peer_head = self._log, link.head
        if not log.public_head.is_newer_than(peer_head) or link in self._reading_links:
            return
        if log.base.is_newer_than(peer_head):
            self._offer_checkpoint(link)
        elif link.get_key("entries") != peer_head:
            items = self._select_items(link)
            self._announced_indexes[link] = items[-1].id.index
            if all(item.entry for item in items):
                self._send_entries(link, peer_head, try_read_entries(self._store, items))
            else:
                self._reading_links.add(link)
                read = partial(try_read_entries, self._store, items)
                finish = partial(self._finish_read, link, peer_head, items[0])
                self._emit(Compute("files", read, finish))
        elif self._announced_indexes.get(link) != log.public_head.index:
            # The answer reports the peer's head, which its next push would do too late.
            self._announced_indexes[link], link.needs_probe = log.public_head.index, True

    def _select_items(self, link: Link) -> list[LogItem]:
        log, last_index = self._log, self._log.public_head.index
        index = link.head.index
        if not log.has_entry(link.head):
            index = max(log.base.index, min(link.committed_index, last_index - 1))
        items = [log.get_item(index + 1)]
        byte_count = items[0].byte_count
        for item in map(log.get_item, range(index + 2, last_index + 1)):
            if (byte_count := byte_count + item.byte_count) >= MIN_CHUNK_BYTES:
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
        link.offer_message("entries", peer_head, Entries(entries, tuple(chain[1:])))

    def _offer_checkpoint(self, link: Link) -> None:
        log, base = self._log, self._get_base()
        offer = CheckpointOffer(base) if base and not base.entry.term else None
        for index in range(log.public_head.index, log.base.index, -1):
            item = log.get_item(index)
            checkpoint = item.header.checkpoint
            if (
                checkpoint
                and checkpoint.digest in self._digests
                and log.has_entry(checkpoint.entry)
            ):
                offer = CheckpointOffer(checkpoint, item.signed)
                break
        if offer:
            link.offer_message("checkpoint", (link.head, offer.checkpoint), offer)
