"""Signatures on the statements that other workers relay.

A connection authenticates only its two ends. Anything that travels further needs a signature.
"""

import hashlib
from typing import Protocol

SIGNATURE_SIZE = 64


class Signer(Protocol):
    """Signs as one worker of one job. `domain` names the kind of statement."""

    def sign(self, domain: str, data: bytes) -> bytes:
        """Return `SIGNATURE_SIZE` bytes."""
        ...

    def verify(self, index: int, domain: str, data: bytes, signature: bytes) -> bool:
        """Return whether worker `index` signed `data` in `domain`."""
        ...


class KeyedHashSigner:
    """A fast substitute for simulations, where all code is trusted to sign with its own `index`."""

    def __init__(self, index: int) -> None:
        self._index = index

    def sign(self, domain: str, data: bytes) -> bytes:
        return _compute_keyed_hash(self._index, domain, data)

    def verify(self, index: int, domain: str, data: bytes, signature: bytes) -> bool:
        return signature == _compute_keyed_hash(index, domain, data)


def _compute_keyed_hash(index: int, domain: str, data: bytes) -> bytes:
    return hashlib.blake2b(b"%d\0%b\0%b" % (index, domain.encode(), data)).digest()
