"""Signatures on the statements that other workers relay.

A connection authenticates only its two ends. Anything that travels further needs a signature.
"""

from typing import Protocol

SIGNATURE_SIZE = 64


class Signer(Protocol):
    """Signs as one worker of one job. `domain` names the kind of statement."""

    def sign(self, domain: str, data: bytes) -> bytes:
        """Return `SIGNATURE_SIZE` bytes, which depend only on the key and the arguments."""
        ...

    def verify(self, index: int, domain: str, data: bytes, signature: bytes) -> bool:
        """Return whether worker `index` signed `data` in `domain`."""
        ...
