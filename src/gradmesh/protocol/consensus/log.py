"""A worker's copy of the replicated log.

Its head only becomes newer, unless a newer certified entry proves that the head is not committed.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

from gradmesh.protocol.wire.entries import TERMS_PER_VERSION, Entry, EntryId, Header, SignedHeader
from gradmesh.protocol.wire.records import Location, Store, decode_record

# Older entries are read from the disk when a neighbor or the replica needs them.
_CACHE_BYTES = 2**21
_MIN_CACHED_COUNT = 2


class LogConflictError(Exception):
    """A newer certified entry does not descend from one that this worker knows to be committed."""


@dataclass(slots=True)
class LogItem:
    """`location` is None until the entry is being written. `entry` is None if it is not cached."""

    signed: SignedHeader
    byte_count: int
    entry: Entry | None = None
    location: Location | None = None

    @property
    def id(self) -> EntryId:
        return self.signed.id

    @property
    def header(self) -> Header:
        return self.signed.header


def read_entry(store: Store, item: LogItem) -> Entry:
    """Raise LookupError if the record has been discarded or is damaged."""
    if entry := item.entry:
        return entry
    assert item.location is not None
    entries = decode_record(store.read_record(item.location)).entries
    return next(entry for entry in entries if entry.signed.content == item.signed.content)


class ReplicatedLog:
    """The entries after `base`, which is committed.

    Attributes:
        public_head: The head, or its parent while the leader syncs an entry that it has created.
        first_version: The amendments that precede a base of term 0.
    """

    def __init__(self, base: EntryId, items: Sequence[LogItem], committed_index: int) -> None:
        self.base = base
        self._items = list(items)
        self.head = self.public_head = items[-1].id if items else base
        self.committed_index = committed_index
        self.first_version = 0

    def get_membership_version(self, index: int) -> int:
        term = self.get_id(index).term
        return term // TERMS_PER_VERSION if term else self.first_version

    def get_item(self, index: int) -> LogItem:
        assert index > self.base.index
        return self._items[index - self.base.index - 1]

    def get_id(self, index: int) -> EntryId:
        return self.base if index == self.base.index else self.get_item(index).id

    def has_entry(self, entry_id: EntryId) -> bool:
        is_in_range = self.base.index <= entry_id.index <= self.head.index
        return is_in_range and self.get_id(entry_id.index) == entry_id

    def accepts_chain(self, chain: Sequence[SignedHeader]) -> bool:
        """Return whether certified, consecutive headers connect to the log and end in a newer one.

        Raise LogConflictError if they would replace a committed entry.
        """
        if any(child.header.parent != parent.id for parent, child in pairwise(chain)):
            raise ValueError(f"the headers after entry {chain[0].id.index} are not consecutive")
        if not chain[-1].id.is_newer_than(self.head):
            return False
        self.check_descendant(chain[-1].id)
        for entry_id in (signed.header.parent for signed in chain):
            is_committed = self.base.index <= entry_id.index <= self.committed_index
            if is_committed and not self.has_entry(entry_id):
                raise LogConflictError
        held_ids = (signed.header.parent for signed in chain)
        return any(map(self.has_entry, held_ids))

    def check_descendant(self, newer: EntryId) -> None:
        """Raise LogConflictError if the index of `newer` shows that it lacks committed entries."""
        if newer.index <= self.committed_index:
            raise LogConflictError

    def append_item(self, item: LogItem) -> None:
        """Replace the entries after its parent. It is not public until `publish_head`."""
        del self._items[item.header.parent.index - self.base.index :]
        self._items.append(item)
        self.head, self.public_head = item.id, item.header.parent

    def publish_head(self) -> None:
        self.public_head, header = self.head, self._items[-1].header
        self.committed_index = max(self.committed_index, header.committed_index)

    def move_base(self, base: EntryId) -> None:
        """Discard the entries up to a committed one."""
        del self._items[: base.index - self.base.index]
        self.base = base

    def clear_entries(self, base: EntryId) -> None:
        self._items.clear()
        self.base = self.head = self.public_head = base
        self.committed_index = base.index

    def find_first_segment(self) -> int | None:
        """Return the oldest segment of the commit log that has one of the entries."""
        location = self._items[0].location if self._items else None
        return location.segment if location else None

    def trim_cache(self) -> None:
        """Call it only while no record is being written."""
        byte_count = 0
        for count, item in enumerate(reversed(self._items), 1):
            if item.entry is None:
                break
            byte_count += item.byte_count
            if item.location and byte_count > _CACHE_BYTES and count > _MIN_CACHED_COUNT:
                item.entry = None
