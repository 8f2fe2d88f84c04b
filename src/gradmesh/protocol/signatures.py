"""Signatures on the statements that other workers relay.

A connection authenticates only its two ends. Anything that travels further needs a signature.
"""

from typing import Protocol, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import astuple, replace

SIGNATURE_SIZE = 64

Statement = TypeVar("Statement", bound=Struct)


class Signer(Protocol):
    """Signs as one worker of one job. `domain` names the kind of statement."""

    def sign(self, domain: str, data: bytes) -> bytes:
        """Return `SIGNATURE_SIZE` bytes, which depend only on the key and the arguments."""
        ...

    def verify(self, index: int, domain: str, data: bytes, signature: bytes) -> bool:
        """Return whether worker `index` signed `data` in `domain`."""
        ...


def sign_struct(signer: Signer, statement: Statement) -> Statement:
    """Sign a struct whose last field is `signature`. The name of its class is the domain."""
    content = msgspec.msgpack.encode(astuple(statement)[:-1])
    return replace(statement, signature=signer.sign(type(statement).__name__, content))


def has_valid_signature(signer: Signer, index: int, statement: Struct) -> bool:
    *fields, signature = astuple(statement)
    return signer.verify(index, type(statement).__name__, msgspec.msgpack.encode(fields), signature)
