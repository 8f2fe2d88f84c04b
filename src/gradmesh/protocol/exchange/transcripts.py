"""What the roots of a term exchange.

The leader writes a transcript: for each round its input pushes, and then its decision. Every
co-signer reads the transcript in order, repeats the computation, and answers with a signature.
"""

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gradmesh.arrays import Buffer
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.versions import EncodedVersion, Header, RoundTimes
from gradmesh.protocol.membership.members import Mask
from gradmesh.protocol.settings import Count
from gradmesh.protocol.signatures import Signer, compute_digest

# A co-signer that is further behind than both of these takes no further part in the term.
MIN_BACKLOG_ROUNDS = 2
MAX_BACKLOG_BYTES = 2**25
_ENTRY_BYTES = 200


class Decision(Struct, frozen=True, array_like=True):
    """Closes a round with the pushes since the previous decision. See `ClosedRound`.

    Attributes:
        inherited_state: The optimizer's state from the previous term, in the first decision.
    """

    parent: Header
    connected: Mask
    times: RoundTimes
    next_term: Count | None
    inherited_state: Buffer | None
    optimizer_settings: bytes = b""


class Item(Struct, frozen=True, array_like=True):
    """Has a push or a decision."""

    push: Push | None
    decision: Decision | None = None

    @property
    def byte_count(self) -> int:
        push, state = self.push, self.decision.inherited_state if self.decision else None
        push_bytes = len(push.share or b"") + _ENTRY_BYTES * len(push.entries) if push else 0
        return push_bytes + len(state or b"")


class LeaderResult(Struct, frozen=True, array_like=True):
    """Goes to a co-signer whose own result has other bytes, so that it can compare the values."""

    version: EncodedVersion
    optimizer_state: Buffer | None


class TranscriptPart(Struct, frozen=True, array_like=True):
    term: Count
    start: Count
    items: tuple[Item, ...]


class Receipt(Struct, frozen=True, array_like=True):
    """Is in each message of a co-signer to its leader, for as long as it can sign.

    Attributes:
        item_count: The items of the transcript that it has received without a gap.
        digests: Those in its own header of version `number`, for which `signature` is valid.
    """

    term: Count
    item_count: Count = 0
    number: Count = 0
    digests: tuple[bytes, bytes] = (b"", b"")
    signature: bytes = b""

    def matches(self, header: Header) -> bool:
        return (self.number, *self.digests) == (header.number, header.digest, header.state_digest)


def sign_push(signer: Signer, push: Push) -> Push:
    """Sign the vector too, so that the leader cannot show its co-signers another one."""
    return replace(push, signature=signer.sign("Push", _encode_content(push)))


def has_sender_signature(signer: Signer, push: Push) -> bool:
    return signer.verify(push.entries[0].index, "Push", _encode_content(push), push.signature)


def _encode_content(push: Push) -> bytes:
    digest = None if push.share is None else compute_digest(push.share)
    content = msgspec.msgpack.encode(replace(push, share=digest, sequence=0, signature=b""))
    return compute_digest(content)
