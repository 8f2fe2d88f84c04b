"""What the roots of a term exchange.

The leader's children send a copy of each push to the co-signers that they can dial. The leader
sends its decisions, which name the pushes, and any push that a co-signer lacks. Each co-signer
repeats the decisions in order, and answers with its signature.
"""

from collections.abc import Iterable
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from gradmesh.arrays import Buffer
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.versions import EncodedVersion, Header, RoundTimes
from gradmesh.protocol.membership.members import Mask, WorkerIndex
from gradmesh.protocol.settings import Count
from gradmesh.protocol.signatures import Signature, Signer, compute_digest

# A co-signer that falls further behind takes no further part in the term.
MIN_BACKLOG_ROUNDS, MAX_BACKLOG_ROUNDS = 2, 32
MAX_BACKLOG_BYTES = 2**25

_Digest = Annotated[bytes, Meta(max_length=32)]


class Decision(Struct, frozen=True, array_like=True):
    """Closes a round. See `ClosedRound`.

    Attributes:
        push_signatures: Identify the pushes that follow `own_push`, by their senders.
        inherited_state: The optimizer's state from the previous term, in the first decision.
    """

    term: Count
    parent: Header
    own_push: Push
    push_signatures: dict[WorkerIndex, bytes]
    connected: Mask
    times: RoundTimes
    next_term: Count | None
    inherited_state: Buffer | None
    optimizer_settings: bytes = b""


class LeaderResult(Struct, frozen=True, array_like=True):
    """Goes to a co-signer whose own result has other bytes, so that it can compare the values."""

    version: EncodedVersion
    optimizer_state: Buffer | None


class Receipt(Struct, frozen=True, array_like=True):
    """Is in each message of a co-signer to its leader, for as long as it can sign.

    Attributes:
        decided_number: The latest version whose decision it has received, or 0.
        missing: The senders whose pushes it lacks for version `number + 1`.
        digests: Those in its own header of version `number`, for which `signature` is valid.
    """

    term: Count
    decided_number: Count = 0
    number: Count = 0
    digests: tuple[_Digest, _Digest] = (b"", b"")
    signature: Signature = b""
    missing: Mask = b""

    def matches(self, header: Header) -> bool:
        return (self.number, *self.digests) == (header.number, header.digest, header.state_digest)


def count_vector_bytes(pushes: Iterable[Push]) -> int:
    return sum(len(push.share or b"") for push in pushes)


def sign_push(signer: Signer, push: Push) -> Push:
    """Sign the vector too, so that the leader cannot show its co-signers another one."""
    return replace(push, signature=signer.sign("Push", _encode_content(push)))


def has_sender_signature(signer: Signer, push: Push) -> bool:
    return signer.verify(push.entries[0].index, "Push", _encode_content(push), push.signature)


def _encode_content(push: Push) -> bytes:
    digest = None if push.share is None else compute_digest(push.share)
    content = msgspec.msgpack.encode(replace(push, share=digest, sequence=0, signature=b""))
    return compute_digest(content)
