"""Signatures on the statements that other workers relay.

A connection authenticates only its two ends. A signature covers opaque bytes, so a worker can
verify and relay a statement with fields that its own release does not know.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import cache
from typing import Annotated, Any, Protocol, TypeVar

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct

from gradmesh.arrays import Buffer
from gradmesh.decoding import create_checked_decoder
from gradmesh.protocol.wire.masks import WorkerIndex

SIGNATURE_SIZE = 64

Signature = Annotated[bytes, Meta(max_length=SIGNATURE_SIZE)]
Digest = Annotated[bytes, Meta(max_length=32)]
Statement = TypeVar("Statement", bound=Struct)


class Signer(Protocol):
    """Signs as one worker of one job. `domain` names the kind of statement."""

    def sign(self, domain: str, data: bytes) -> bytes:
        """Return `SIGNATURE_SIZE` bytes, which depend only on the key and the arguments."""
        ...

    def verify(self, index: int, domain: str, data: bytes, signature: bytes) -> bool:
        """Return whether worker `index` signed `data` in `domain`."""
        ...

    def verify_all(self, domain: str, envelopes: Sequence["Envelope"]) -> Iterable[bool]:
        """Return the result of `verify` for each. It may use several threads."""
        ...


class Envelope(Struct, frozen=True, array_like=True):
    """An encoded statement of worker `index`. The name of the statement's class is the domain."""

    index: WorkerIndex
    content: Annotated[bytes, Meta(max_length=2**21)]
    signature: Signature


def compute_digest(data: Buffer) -> bytes:
    """Return 32 bytes that can be signed in place of `data`."""
    return blake3(data).digest()


def sign_statement(signer: Signer, index: int, statement: Struct) -> Envelope:
    content = msgspec.msgpack.encode(statement)
    return Envelope(index, content, signer.sign(type(statement).__name__, content))


def verify_envelopes(
    signer: Signer, envelopes: Sequence[Envelope], statement_type: type[Struct]
) -> None:
    """Raise ValueError unless all signatures are valid."""
    domain = statement_type.__name__
    for envelope, is_valid in zip(envelopes, signer.verify_all(domain, envelopes), strict=True):
        if not is_valid:
            raise ValueError(f"a {domain} lacks a valid signature of worker {envelope.index}")


def decode_statement(content: Buffer, statement_type: type[Statement]) -> Statement:
    """Raise ValueError if `content` is malformed."""
    statement: Statement = _create_decoder(statement_type)(content)
    return statement


@cache
def _create_decoder(statement_type: Any) -> Callable[[Buffer], Any]:
    return create_checked_decoder(msgspec.msgpack.Decoder(statement_type))
