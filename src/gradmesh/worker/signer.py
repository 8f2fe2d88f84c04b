"""Signs a worker's statements with the Ed25519 key of its certificate.

libsodium verifies in about half the time of OpenSSL.
"""

import os
from collections import defaultdict
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, compress

from msgspec import msgpack
from nacl.signing import SigningKey

from gradmesh.decoding import create_checked_decoder
from gradmesh.kernels.signatures import verify_signatures
from gradmesh.protocol import Envelope, Membership, compute_digest
from gradmesh.transport.certificates import Credentials, add_domain, load_private_key

# Waking a thread takes as long as several signatures. journal/many-workers.md
_MIN_PART_SIZE, _MAX_THREAD_COUNT = 20, 8

decode_envelopes = create_checked_decoder(msgpack.Decoder(list[Envelope]))


class CertificateSigner:
    """A `Signer` that takes public keys from `membership`, including its later amendments."""

    def __init__(self, job_id: str, credentials: Credentials, membership: Membership) -> None:
        self._job_id = job_id
        self._private_key = SigningKey(load_private_key(credentials).private_bytes_raw())
        self._membership = membership
        self._max_thread_count = min(_MAX_THREAD_COUNT, len(os.sched_getaffinity(0)))
        self._executor = ThreadPoolExecutor(self._max_thread_count, "signatures")
        # Each worker's latest by domain. A vote recurs in a later sum, and in the roots' inputs.
        self._valid_digests: dict[str, dict[int, bytes]] = defaultdict(dict)

    def sign(self, domain: str, data: bytes) -> bytes:
        return self._private_key.sign(self._add_context(domain, data)).signature

    def verify(self, index: int, domain: str, data: bytes, signature: bytes) -> bool:
        return all(self.verify_all(domain, [Envelope(index, data, signature)]))

    def verify_all(self, domain: str, envelopes: Sequence[Envelope]) -> Iterable[bool]:
        """The roots verify every worker's vote, while all other workers wait for them."""
        known, keys = self._valid_digests[domain], [self._get_key(x.index) for x in envelopes]
        digests = [compute_digest(msgpack.encode(x)) for x in zip(keys, envelopes, strict=True)]
        results = [known.get(x.index) == item for x, item in zip(envelopes, digests, strict=True)]
        ordinals = [ordinal for ordinal, is_known in enumerate(results) if not is_known]
        prefix = self._add_context(domain, b"")
        items = [(keys[i], envelopes[i].signature, prefix + envelopes[i].content) for i in ordinals]
        for ordinal in compress(ordinals, self._verify_items(items)):
            results[ordinal], known[envelopes[ordinal].index] = True, digests[ordinal]
        return results

    def _verify_items(self, items: list[tuple[bytes, bytes, bytes]]) -> Iterable[bool]:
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
