"""Signs a worker's statements with the Ed25519 key of its certificate."""

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from gradmesh.protocol import Membership
from gradmesh.transport.certificates import Credentials, add_domain, load_private_key


class CertificateSigner:
    """A `Signer` that takes public keys from `membership`, including its later amendments."""

    def __init__(self, job_id: str, credentials: Credentials, membership: Membership) -> None:
        self._job_id = job_id
        self._private_key = load_private_key(credentials)
        self._membership = membership

    def sign(self, domain: str, data: bytes) -> bytes:
        return self._private_key.sign(self._add_context(domain, data))

    def verify(self, index: int, domain: str, data: bytes, signature: bytes) -> bool:
        member = self._membership.members.get(index) or self._membership.former_members.get(index)
        if member is None:
            return False
        try:
            public_key = Ed25519PublicKey.from_public_bytes(member.public_key)
            public_key.verify(signature, self._add_context(domain, data))
        except InvalidSignature:
            return False
        return True

    def _add_context(self, domain: str, data: bytes) -> bytes:
        return add_domain(f"{self._job_id}/{domain}", data)
