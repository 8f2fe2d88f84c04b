"""Signs a worker's statements with the Ed25519 key of its certificate.

libsodium verifies in about half the time of OpenSSL, and releases the GIL.
"""

import os
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from gradmesh.protocol import Envelope, Membership
from gradmesh.transport.certificates import Credentials, add_domain, load_private_key

# More threads lose their gain in contention for the GIL. journal/many-workers.md
_MIN_PART_SIZE, _MAX_THREAD_COUNT = 24, 3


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
        member = self._membership.members.get(index) or self._membership.former_members.get(index)
        if member is None:
            return False
        try:
            VerifyKey(member.public_key).verify(self._add_context(domain, data), signature)
        except (BadSignatureError, ValueError):
            return False
        return True

    def verify_all(self, domain: str, envelopes: Sequence[Envelope]) -> Iterable[bool]:
        """The roots verify every worker's vote, while all other workers wait for them."""

        def verify_part(part: Sequence[Envelope]) -> list[bool]:
            return [self.verify(item.index, domain, item.content, item.signature) for item in part]

        thread_count = min(len(envelopes) // _MIN_PART_SIZE, self._max_thread_count)
        if thread_count < 2:
            return verify_part(envelopes)
        size = -(-len(envelopes) // thread_count)
        parts = (envelopes[start : start + size] for start in range(0, len(envelopes), size))
        return chain.from_iterable(self._executor.map(verify_part, parts))

    def _add_context(self, domain: str, data: bytes) -> bytes:
        return add_domain(f"{self._job_id}/{domain}", data)
