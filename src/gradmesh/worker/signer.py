"""Signs a worker's statements with the Ed25519 key of its certificate.

libsodium verifies in about half the time of OpenSSL.
"""

import os
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain

from nacl.signing import SigningKey

from gradmesh.kernels.signatures import verify_signatures
from gradmesh.protocol import Envelope, Membership
from gradmesh.transport.certificates import Credentials, add_domain, load_private_key

# Waking a thread takes as long as several signatures. journal/many-workers.md
_MIN_PART_SIZE, _MAX_THREAD_COUNT = 20, 8


class CertificateSigner:
    """A `Signer` that takes public keys from `membership`, including its later amendments."""

    def __init__(self, job_id: str, credentials: Credentials, membership: Membership) -> None:
        self._job_id = job_id
        self._private_key = SigningKey(load_private_key(credentials).private_bytes_raw())
        self._membership = membership
        self._max_thread_count = min(_MAX_THREAD_COUNT, len(os.sched_getaffinity(0)))
        self._executor = ThreadPoolExecutor(self._max_thread_count, "signatures")

    def sign(self, domain: str, data: bytes) -> bytes:
        return self._private_key.sign(self._add_context(domain, data)).signature

    def verify(self, index: int, domain: str, data: bytes, signature: bytes) -> bool:
        return all(self.verify_all(domain, [Envelope(index, data, signature)]))

    def verify_all(self, domain: str, envelopes: Sequence[Envelope]) -> Iterable[bool]:
        """The roots verify every worker's vote, while all other workers wait for them."""
        prefix = self._add_context(domain, b"")
        items = [(self._get_key(x.index), x.signature, prefix + x.content) for x in envelopes]
        thread_count = min(len(items) // _MIN_PART_SIZE, self._max_thread_count)
        if thread_count < 2:
            return verify_signatures(items)
        size = -(-len(items) // thread_count)
        parts = (items[start : start + size] for start in range(0, len(items), size))
        return chain.from_iterable(self._executor.map(verify_signatures, parts))

    def _get_key(self, index: int) -> bytes:
        member = self._membership.members.get(index) or self._membership.former_members.get(index)
        return member.public_key if member else b""

    def _add_context(self, domain: str, data: bytes) -> bytes:
        return add_domain(f"{self._job_id}/{domain}", data)
