"""Signatures on the statements that other workers relay.

A connection authenticates only its two ends. Anything that travels further needs a signature.
"""

from typing import Annotated, Protocol, TypeVar

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct
from msgspec.structs import astuple, replace

from gradmesh.arrays import Buffer

SIGNATURE_SIZE = 64

Signature = Annotated[bytes, Meta(max_length=SIGNATURE_SIZE)]
Statement = TypeVar("Statement", bound=Struct)


class Signer(Protocol):
    """Signs as one worker of one job. `domain` names the kind of statement."""

    def sign(self, domain: str, data: bytes) -> bytes:
        """Return `SIGNATURE_SIZE` bytes, which depend only on the key and the arguments."""
        ...

    def verify(self, index: int, domain: str, data: bytes, signature: bytes) -> bool:
        """Return whether worker `index` signed `data` in `domain`."""
        ...


def compute_digest(data: Buffer) -> bytes:
    """Return 32 bytes that can be signed in place of `data`."""
    return blake3(data).digest()


def encode_content(statement: Struct) -> bytes:
    """Return what a signature covers: the fields that precede the field `signature`."""
    return msgspec.msgpack.encode(
        astuple(statement)[: statement.__struct_fields__.index("signature")]
    )


def sign_struct(signer: Signer, statement: Statement) -> Statement:
    """The name of the struct's class is the domain."""
    signature = signer.sign(type(statement).__name__, encode_content(statement))
    return replace(statement, signature=signature)


def has_valid_signature(signer: Signer, index: int, statement: Struct) -> bool:
    signature: bytes = statement.signature  # type: ignore[attr-defined]
    return signer.verify(index, type(statement).__name__, encode_content(statement), signature)
