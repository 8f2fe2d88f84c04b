"""Signs a worker's statements with the Ed25519 key of its certificate.

libsodium verifies in about half the time of OpenSSL, and releases the GIL.
"""

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from gradmesh.protocol import Membership
from gradmesh.transport.certificates import Credentials, add_domain, load_private_key


class CertificateSigner:
    """A `Signer` that takes public keys from `membership`, including its later amendments."""

    def __init__(self, job_id: str, credentials: Credentials, membership: Membership) -> None:
        self._job_id = job_id
        self._private_key = SigningKey(load_private_key(credentials).private_bytes_raw())
        self._membership = membership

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

    def _add_context(self, domain: str, data: bytes) -> bytes:
        return add_domain(f"{self._job_id}/{domain}", data)
