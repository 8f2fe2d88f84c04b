"""Tags with which a worker recognizes its own statements after it has lost them.

A peer that claims to have seen a later incarnation, push, receipt or commit than the log has makes
the worker abandon its ledger. The claim must quote the tag, which needs the worker's key only.
"""

import hashlib
import struct
from enum import IntEnum

from gradmesh.protocol import Signer

# An incarnation is a counter followed by this many bits: a random half, then a tag of the rest.
INCARNATION_NONCE_BITS = 48
_INCARNATION_TAG_BITS = INCARNATION_NONCE_BITS // 2


def is_first_incarnation(incarnation: int) -> bool:
    """Return whether the worker knew of no earlier incarnation when it chose this one."""
    return incarnation >> INCARNATION_NONCE_BITS <= 1


class TagKind(IntEnum):
    INCARNATION = 0
    PUSH = 1
    RECEIPT = 2
    SEED = 3
    COMMIT = 4
    PROJECTION = 5
    CHALLENGE = 6
    SAMPLE = 7


class Tagger:
    """A message authentication code. Signatures are deterministic, so one serves as its key."""

    def __init__(self, signer: Signer) -> None:
        self._key = signer.sign("tag key", b"")

    def create_tag(self, kind: TagKind, *values: int) -> int:
        """Return 64 bits. Each of `values` is an unsigned 64-bit integer."""
        data = struct.pack(f"<B{len(values)}Q", kind, *values)
        return int.from_bytes(hashlib.blake2b(data, digest_size=8, key=self._key).digest())

    def create_incarnation(self, previous: int, nonce: int) -> int:
        counter = (previous >> INCARNATION_NONCE_BITS) + 1
        random_bits = nonce >> (64 - _INCARNATION_TAG_BITS)
        return self._append_tag(counter << _INCARNATION_TAG_BITS | random_bits)

    def is_own_incarnation(self, incarnation: int) -> bool:
        return incarnation == self._append_tag(incarnation >> _INCARNATION_TAG_BITS)

    def _append_tag(self, prefix: int) -> int:
        tag = self.create_tag(TagKind.INCARNATION, prefix) >> (64 - _INCARNATION_TAG_BITS)
        return prefix << _INCARNATION_TAG_BITS | tag
