"""Signatures for simulations."""

import hashlib
from collections.abc import Sequence

from gradmesh.protocol import Envelope


class KeyedHashSigner:
    """A fast substitute for simulations, where all code is trusted to sign with its own `index`."""

    def __init__(self, index: int) -> None:
        self._index = index

    def sign(self, domain: str, data: bytes) -> bytes:
        return _compute_keyed_hash(self._index, domain, data)

    def verify(self, index: int, domain: str, data: bytes, signature: bytes) -> bool:
        return signature == _compute_keyed_hash(index, domain, data)

    def verify_all(self, domain: str, envelopes: Sequence[Envelope]) -> list[bool]:
        return [self.verify(item.index, domain, item.content, item.signature) for item in envelopes]


def _compute_keyed_hash(index: int, domain: str, data: bytes) -> bytes:
    return hashlib.blake2b(b"%d\0%b\0%b" % (index, domain.encode(), data)).digest()
