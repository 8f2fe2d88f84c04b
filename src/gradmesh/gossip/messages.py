"""What workers send to each other.

Over the link `i -> j`, worker `i` sends requests and `j` sends replies. Every field describes
committed state, except the flow-control fields that say otherwise. Any message may be lost,
duplicated or reordered.
"""

from enum import IntEnum
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from gradmesh.arrays import Buffer
from gradmesh.chunks import MIN_CHUNK_BYTES, Chunks, encode_payload
from gradmesh.decoding import create_checked_decoder
from gradmesh.kernels.shares import WHOLE_FRACTION
from gradmesh.protocol import Counter as Counter
from gradmesh.protocol import Generation as Generation
from gradmesh.protocol import ResetCause as ResetCause

PROTOCOL_VERSION = 1

Unsigned = Annotated[int, Meta(ge=0)]
Fraction = Annotated[int, Meta(ge=0, le=WHOLE_FRACTION)]


class ProtocolViolationError(ValueError):
    """A message proves that its sender does not follow the protocol."""


class CommitStamp(Struct, frozen=True, array_like=True, tag=4):
    """Names the commit that logged a push or a receipt, and the start that wrote the commit.

    Attributes:
        tag: The writer's tag of the other fields.
    """

    start_nonce: Unsigned = 0
    commit_index: Unsigned = 0
    tag: Unsigned = 0


class Push(Struct, frozen=True, array_like=True, tag=0):
    """The unacknowledged part of a link's cumulative flow.

    Attributes:
        sequence: The number of pushes on the link, including this one.
        checksum: The linear checksum of all shares on the link, including this one.
        generation: The generation whose balance the share was taken from.
        snapshot_index: The sender's latest audit snapshot when it logged the push.
        share: The encoded share. It is empty in a query about a stranded push.
        tag: The sender's tag of this push.
        receipt_tag: The `tag` of the receipt for the previous push.
    """

    sequence: Unsigned
    checksum: Unsigned
    generation: Generation
    snapshot_index: Counter
    share: Buffer
    tag: Unsigned = 0
    receipt_tag: Unsigned = 0
    stamp: CommitStamp = CommitStamp()


class Receipt(Struct, frozen=True, array_like=True, tag=1):
    """The receiver's record of the last push on a link.

    Attributes:
        sequence: The sequence number of the push, or 0 if there has been none.
        checksum: The checksum of the push.
        fraction: The accepted part, out of `WHOLE_FRACTION`. The sender takes back the rest.
        snapshot_index: The receiver's latest audit snapshot when it logged the push.
        tag: The receiver's tag of this receipt.
        push_tag: The `tag` of the push.
    """

    sequence: Unsigned = 0
    checksum: Unsigned = 0
    fraction: Fraction = 0
    snapshot_index: Counter = 0
    tag: Unsigned = 0
    push_tag: Unsigned = 0
    stamp: CommitStamp = CommitStamp()


class Notice(Struct, frozen=True, array_like=True):
    """A query about a stranded push, a receipt or a stamp, signed by `origin` and relayed."""

    notice_id: Unsigned
    signature: bytes
    origin: Counter
    origin_incarnation: Unsigned
    target: Counter
    target_incarnation: Unsigned
    body: Push | Receipt | CommitStamp


class TableUpdate(Struct, frozen=True, array_like=True):
    """Rows of a gossip table, with their worker indexes and their ages in seconds.

    Attributes:
        strict_seconds: How long the sender stays in strict mode. If positive, it verified each row.
    """

    indexes: bytes
    rows: bytes
    ages: bytes
    strict_seconds: float = 0.0


class Contradiction(Struct, frozen=True, array_like=True):
    """Two heartbeat rows of worker `index`, the older first, that show a loss of its records."""

    index: Counter
    rows: bytes


class BulletinKind(IntEnum):
    ACCUSATIONS = 0
    STATEMENTS = 1


class Bulletin(Struct, frozen=True, array_like=True):
    """A signed record that every worker stores and relays."""

    author: Counter
    kind: BulletinKind
    version: Annotated[int, Meta(ge=1, lt=2**30)]
    body: Annotated[bytes, Meta(max_length=2**18)]
    signature: bytes


class BulletinGossip(Struct, array_like=True):
    """The digest of the sender's bulletins, their versions if digests differ, and missing ones."""

    digest: Unsigned
    ranks: dict[Counter, Unsigned] | None = None
    bulletins: list[Bulletin] = []


class Header(Struct, array_like=True):
    """The control data of every message.

    Attributes:
        incarnation: The sender's incarnation, or 0 while it has published nothing.
        peer_incarnation: The recipient's incarnation as the sender knows it. A push or a receipt
            is valid for that incarnation only.
        model_round: The last round in which the sender's model was trained with a majority.
        is_final: Whether the sender's model is the result of the job.
        label_sensitivity: The sender's latest `StepResult.label_sensitivity`, in float16.
        accepts_packing: Whether the sender's driver can unpack the format of `gradmesh.packing`.
        responses: Rows of the `ResponseTable`.
    """

    incarnation: Unsigned
    peer_incarnation: Unsigned
    generation: Generation
    model_round: Counter
    is_final: bool
    membership_version: Counter
    amendments: list[bytes] = []
    heartbeats: TableUpdate | None = None
    audit_terms: TableUpdate | None = None
    notices: list[Notice] = []
    contradictions: list[Contradiction] = []
    audit_summary: bytes = b""
    bulletins: BulletinGossip | None = None
    extension_rounds: Counter = 0
    label_sensitivity: bytes = b""
    accepts_packing: bool = False
    responses: TableUpdate | None = None
    response_summary: bytes = b""


class Request(Struct, array_like=True, tag=2):
    """A message from the dialer of a link. A `request_id` of 0 implies no order on the link.

    Attributes:
        is_established: Whether a reply arrived recently. Otherwise the link may work in one
            direction only, and the request is no evidence that its sender takes part in the job.
        model: The dialer's model, only for a peer that reported `needs_model`.
        exponents: In a pull, asks for residues on these grids instead of the exact model.
    """

    header: Header
    request_id: Unsigned
    is_established: bool
    is_pull: bool = False
    push: Push | None = None
    model: Buffer | None = None
    exponents: bytes | None = None


class Reply(Struct, array_like=True, tag=3):
    """The answer to a request, or with `request_id` 0 the acknowledgement that follows a commit.

    Attributes:
        received_sequence: The last push received, committed or not. It controls retransmission.
        needs_model: Whether the sender's model is stale and it cannot pull a recent one.
        has_residues: Whether `model` holds residues instead of exact values.
    """

    header: Header
    request_id: Unsigned
    received_sequence: Unsigned = 0
    receipt: Receipt | None = None
    needs_model: bool = False
    model: Buffer | None = None
    has_residues: bool = False


Message = Request | Reply

decode_message = create_checked_decoder(msgspec.msgpack.Decoder(Message))


def encode_message(message: Message) -> bytes | Chunks:
    """Return `Chunks` for a message with a large share or model."""
    byte_count = len(message.model or b"")
    if isinstance(message, Request) and message.push:
        byte_count += len(message.push.share)
    return encode_payload(message, is_large=byte_count >= MIN_CHUNK_BYTES)


def compute_max_message_bytes(parameter_count: int) -> int:
    """Bound a message that has a 64-bit share, a float64 model and the largest control data."""
    return 17 * parameter_count + 4 * 2**20
