"""What a worker stores: the records of its commit log, and checkpoints."""

from collections.abc import Iterator, Sequence
from typing import Literal, NamedTuple, Protocol

import msgspec
from msgspec import Struct, field

from gradmesh.arrays import Buffer
from gradmesh.chunks import Chunks
from gradmesh.protocol.wire.entries import CheckpointId, Entry
from gradmesh.protocol.wire.messages import TermCertificate
from gradmesh.protocol.wire.pushes import Contribution, RoundInput

RECORD_FORMAT_VERSION = 3

# What the driver knows about the log at a start: the worker has never started; the log has every
# record that any process of the worker has synced; it may be an old copy, damaged or lost.
LogCondition = Literal["new", "intact", "unverified"]


class Owner(Struct, frozen=True):
    """Whose log it is, and the shape of its model."""

    job_id: str
    index: int
    parameter_count: int
    dtype: str


class HardState(Struct, frozen=True):
    """What a worker keeps beside its entries. It rarely changes within a term.

    Attributes:
        certificate: That of the highest term in which it may have voted, unless an amendment has
            started a later one.
        base: The checkpoint after which its entries begin. None for the job's initial state.
        min_round: It publishes no lower round, even if its entries no longer prove this one.
        is_new: Whether the log began at the worker's first start.
        is_trusted: Whether the log has everything that the worker has ever voted for.
        findings: The latest messages about commits that its disk had lost at a start.
    """

    owner: Owner
    amendments: tuple[bytes, ...] = ()
    certificate: TermCertificate = field(default_factory=TermCertificate)
    base: CheckpointId | None = None
    min_round: int = 0
    is_new: bool = False
    is_trusted: bool = False
    findings: tuple[str, ...] = ()
    format_version: int = RECORD_FORMAT_VERSION


class Record(Struct, frozen=True, omit_defaults=True):
    """One commit. The first of each segment repeats all that is still needed, except entries.

    Attributes:
        entries: Each replaces the stored entry with its index, and all later ones.
        contributions: New own totals.
        round_input: That of an entry which this worker has created as the leader.
        is_reset: Whether the entries of all earlier records are void.
    """

    hard_state: HardState | None = None
    entries: tuple[Entry, ...] = ()
    contributions: tuple[Contribution, ...] = ()
    round_input: RoundInput | None = None
    is_reset: bool = False


decode_record = msgspec.msgpack.Decoder(Record).decode


class Location(NamedTuple):
    """The position of a record. Segments and the records in each count from 0."""

    segment: int
    ordinal: int


class Store(Protocol):
    """A worker's disk. Every method may block, and raises OSError if the disk fails.

    `append_record` and `discard_segments` are called from one thread, and the other methods from
    other threads at the same time. A read of something that has been discarded or deleted, or that
    fails its checksum, raises LookupError.
    """

    def iterate_records(self) -> Iterator[tuple[Location, Buffer]]:
        """Yield the records that earlier processes have stored, in order."""
        ...

    def append_record(self, location: Location, record: bytes | Chunks) -> None:
        """Return once it is durable.

        Ordinal 0 begins a segment, as each process does first, or replaces the last one atomically.
        """
        ...

    def read_record(self, location: Location) -> Buffer: ...

    def discard_segments(self, first_retained: int) -> None: ...

    def list_checkpoints(self) -> list[bytes]:
        """Return the digests of the complete checkpoints."""
        ...

    def write_checkpoint(self, digest: bytes, parts: Sequence[Buffer]) -> None:
        """Store the concatenation of `parts`, atomically and durably."""
        ...

    def read_checkpoint(self, digest: bytes, offset: int, size: int) -> Buffer:
        """Return up to `size` bytes. The caller verifies the digest of a whole checkpoint."""
        ...

    def delete_checkpoint(self, digest: bytes) -> None: ...
