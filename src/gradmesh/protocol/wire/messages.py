"""What workers send to each other. Any packet may be lost, duplicated or reordered."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from gradmesh.arrays import Buffer
from gradmesh.chunks import MIN_CHUNK_BYTES, Chunks, encode_payload
from gradmesh.decoding import create_checked_decoder
from gradmesh.protocol.wire.entries import CheckpointId, Entry, EntryId, SignedHeader
from gradmesh.protocol.wire.masks import MAX_WORKER_COUNT, PER_WORKER, EncodedMask, WorkerIndex
from gradmesh.protocol.wire.pushes import Push
from gradmesh.protocol.wire.settings import Count
from gradmesh.protocol.wire.signatures import Digest, Envelope, Signature
from gradmesh.protocol.wire.status import WaitReason
from gradmesh.protocol.wire.vectors import Vector

MAX_HOP_COUNT = 16
MAX_NOTICE_LENGTH = 1000
MAX_MISSING_COUNT = 64
# A leader forwards this many pushes of a child while a round is open. The first may be partial.
MAX_EARLY_INPUTS = 2
# A vector of 64 bits with its exponents, its usage bits and a calibration.
_MAX_BYTES_PER_PARAMETER = 11
_MAX_CONTROL_BYTES = 2**25

Path = Annotated[tuple[WorkerIndex, ...], PER_WORKER] | None
InputOrdinal = Annotated[int, Meta(ge=0, lt=(MAX_EARLY_INPUTS + 1) * MAX_WORKER_COUNT)]
NoticeKind = Literal["diverged", "failed", "restarted", "finished", "lost_commits", "behind"]


class PrematureMessageError(Exception):
    """The receiver cannot use a message yet. It withholds the acknowledgment, to get it again."""


class ViewChange(Struct, frozen=True, array_like=True):
    """The signer asks to end `term`, and proposes `next_term`. It keeps following `term`."""

    term: Count
    next_term: Count
    incarnation: Count = 0


class Notice(Struct, frozen=True, array_like=True):
    """Reports its signer's failure, end or backlog. A higher `sequence` replaces a lower one."""

    kind: NoticeKind
    sequence: Count
    message: Annotated[str, Meta(max_length=MAX_NOTICE_LENGTH)] = ""


class _Message(Struct, frozen=True, array_like=True, omit_defaults=True):
    @property
    def vector_bytes(self) -> int:
        return 0

    @property
    def is_gossip(self) -> bool:
        """Whether every neighbor gets it, whatever its role."""
        if isinstance(self, PeerState):
            return not self.is_pulling
        return isinstance(self, Amendments | TermCertificate | ViewChanges | Notices)


class PeerState(_Message, frozen=True, tag=0):
    """What a worker tells a neighbor whenever it changes, which is rare within a term.

    Attributes:
        path: Its ancestors up to the leader, or None if it cannot reach the leader.
        subtree: The workers that push through it. Empty unless the receiver is its parent.
        lagging: The workers that are known to have no total in time: those of `subtree` for the
            parent, and all for a child.
        finished: The workers that it knows to have saved the final model.
        wait_reason: Why the job makes no progress, as far as it knows.
        required: The absent workers without whose votes the leader cannot continue.
        slow: The workers that keep rounds open or miss them, although they are connected. For
            the parent, those of `subtree` that have not pushed for a liveness timeout.
        recovering: The workers that have not caught up, while the job waits.
        reachable: The workers within 1, 2, ... hops, while the job waits.
        is_pulling: Whether it asks for the receiver's entries.
        missing_vectors: The digests in the receiver's messages of which it asks for a copy.
        rejoining: The workers of `subtree` that ask for time to catch up.
        connected: The workers that have a path to the leader. Empty if it has none itself.
        is_behind: Whether it or an ancestor is catching up, and so will have a newer log.
        missing_checkpoints: The entry indexes of the retained checkpoints that it lacks.
    """

    term: Count
    path: Path = None
    subtree: EncodedMask = b""
    lagging: EncodedMask = b""
    finished: EncodedMask = b""
    wait_reason: WaitReason | None = None
    required: EncodedMask = b""
    slow: EncodedMask = b""
    recovering: EncodedMask = b""
    reachable: Annotated[tuple[EncodedMask, ...], Meta(max_length=MAX_HOP_COUNT)] = ()
    is_pulling: bool = False
    missing_vectors: Annotated[tuple[Digest, ...], Meta(max_length=2 * MAX_WORKER_COUNT + 1)] = ()
    rejoining: EncodedMask = b""
    connected: EncodedMask = b""
    is_behind: bool = False
    missing_checkpoints: Annotated[tuple[Count, ...], Meta(max_length=MAX_MISSING_COUNT)] = ()


class Amendments(_Message, frozen=True, tag=1):
    signed_amendments: tuple[bytes, ...]


class TermCertificate(_Message, frozen=True, tag=2):
    """Starts a term: a certified header that ends the previous one or is of this one, or
    enough signed `ViewChange`s.
    """

    handover: SignedHeader | None = None
    view_changes: Annotated[tuple[Envelope, ...], PER_WORKER] = ()


class ViewChanges(_Message, frozen=True, tag=3):
    envelopes: Annotated[tuple[Envelope, ...], PER_WORKER]


class Notices(_Message, frozen=True, tag=4):
    envelopes: tuple[Envelope, ...]


class Entries(_Message, frozen=True, tag=5):
    """Consecutive entries of the sender's log.

    If the last is not newer than the receiver's head, `descendants` continue to one that is.
    """

    entries: Annotated[tuple[Entry, ...], Meta(min_length=1)]
    descendants: tuple[SignedHeader, ...] = ()

    @property
    def vector_bytes(self) -> int:
        return sum(entry.byte_count for entry in self.entries)


class CheckpointOffer(_Message, frozen=True, tag=6):
    """The sender's log no longer reaches back to the receiver's.

    `proof` is a header that names `checkpoint`. The checkpoint that starts a log has none.
    `head` is the receiver's, for which it is offered.
    """

    checkpoint: CheckpointId
    proof: SignedHeader | None = None
    head: EntryId | None = None


class StripeRequest(_Message, frozen=True, tag=7):
    """A `size` marks a download in the background. 0 asks for a whole stripe."""

    digest: Digest
    offset: Count
    size: Count = 0


class Stripe(_Message, frozen=True, tag=8):
    """A part of a checkpoint. `data` is None if the sender does not have it."""

    digest: Digest
    offset: Count
    data: Buffer | None = None

    @property
    def vector_bytes(self) -> int:
        return len(self.data or b"")


class Submission(_Message, frozen=True, tag=9):
    """A child's push for its parent."""

    push: Push

    @property
    def vector_bytes(self) -> int:
        return self.push.vector.byte_count if self.push.vector else 0


class Proposal(_Message, frozen=True, tag=10):
    """Asks a co-signer to sign `header`, if the `ProposalInput`s give that."""

    header: SignedHeader
    cosigner: WorkerIndex


class ProposalInput(Submission, frozen=True, tag=11):
    """A push that the leader of `term` may use for the entry after `head`.

    Attributes:
        ordinal: Identifies it within that round.
        selected: Set in the leader's own push, which closes the round, as is `next_term`: the
            ordinals of all inputs of the proposal, in their order.
    """

    term: Count
    head: EntryId
    ordinal: InputOrdinal
    cosigner: WorkerIndex
    selected: Annotated[tuple[InputOrdinal, ...], PER_WORKER] = ()
    next_term: Count | None = None


class CheckInput(Submission, frozen=True, tag=20):
    """One of the inputs of a sum in `entry`, for the worker `requester`, which repeats it."""

    entry: EntryId
    requester: WorkerIndex
    ordinal: WorkerIndex
    input_count: WorkerIndex


class Endorsement(_Message, frozen=True, tag=12):
    """A co-signer's signature on the proposal with `digest`."""

    digest: Digest
    signature: Signature
    cosigner: WorkerIndex


class VectorCopy(_Message, frozen=True, tag=13):
    """A vector that a message in the round after entry `index` may name by its `digest`.

    Without `vector`, it announces one. The receiver passes on one that `is_total` to its children.
    """

    digest: Digest
    index: Count
    vector: Vector | None = None
    is_total: bool = False

    @property
    def vector_bytes(self) -> int:
        return self.vector.byte_count if self.vector else 0


class StripeState(_Message, frozen=True, tag=14):
    """The sender's progress with the total that has `digests`, in the round after entry `index`.

    Attributes:
        serial: Identifies the sender's download.
        held: The ordinals of the stripes that it has.
        requested: That of the one that it asks the receiver for.
    """

    index: Count
    digests: Annotated[tuple[Digest, ...], Meta(min_length=1, max_length=MAX_WORKER_COUNT)]
    serial: Count
    held: EncodedMask
    requested: Count | None = None


class VectorStripe(_Message, frozen=True, tag=15):
    """Answers the `StripeState` that has `serial`."""

    serial: Count
    ordinal: Count
    data: Buffer

    @property
    def vector_bytes(self) -> int:
        return len(self.data)


class Readiness(_Message, frozen=True, tag=30):
    """The workers in `mask` have answered in the round after `head`, as far as the sender knows.

    With `is_request`, the sender is the leader or passes its message on, and asks for their sums.
    """

    term: Count
    head: EntryId
    mask: EncodedMask
    is_request: bool = False


Message = (
    PeerState
    | Amendments
    | TermCertificate
    | ViewChanges
    | Notices
    | Entries
    | CheckpointOffer
    | StripeRequest
    | Stripe
    | Submission
    | Proposal
    | ProposalInput
    | CheckInput
    | Endorsement
    | VectorCopy
    | StripeState
    | VectorStripe
    | Readiness
)


class Packet(Struct, array_like=True, omit_defaults=True):
    """The messages for one link, and the fields that make their delivery reliable.

    Attributes:
        incarnation: Identifies the sender's process, within which `sequence` rises.
        head: The newest entry of the sender's log.
        committed_index: The newest one that the sender knows to be committed.
        acknowledged: The sequences of packets with messages that have arrived recently.
        answered: The sequence of the probe that this packet answers.
        is_probe: Asks for an answer at once.
        is_overtaking: Set by the driver if an earlier, large packet is still being sent.
        is_ordered: Whether the answered probe had overtaken no packet.
        is_incidental: Whether the sender has no use for the link, and only gossips or answers.
    """

    incarnation: Count
    sequence: Count
    head: EntryId
    committed_index: Count
    messages: tuple[Message, ...] = ()
    acknowledged: tuple[Count, ...] = ()
    answered: Count = 0
    is_ordered: bool = False
    is_probe: bool = False
    is_overtaking: bool = False
    is_incidental: bool = False


decode_packet = create_checked_decoder(msgspec.msgpack.Decoder(Packet))


def encode_packet(packet: Packet) -> bytes | Chunks:
    byte_count = sum(message.vector_bytes for message in packet.messages)
    return encode_payload(packet, is_large=byte_count >= MIN_CHUNK_BYTES)


def compute_max_packet_bytes(parameter_count: int) -> int:
    """A packet has at most one large message."""
    return _MAX_BYTES_PER_PARAMETER * parameter_count + _MAX_CONTROL_BYTES
