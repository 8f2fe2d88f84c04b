"""A worker's signature is valid only for its own index, job, domain and data."""

import pytest

from gradmesh.kernels.signatures import verify_signatures
from gradmesh.protocol import SIGNATURE_SIZE, Envelope, Member, Membership, Site
from gradmesh.simulation.scenario import decode_amendment
from gradmesh.transport.certificates import create_authority, get_public_key, issue_certificate
from gradmesh.worker.signer import CertificateSigner


def test_signature_is_bound_to_its_context():
    authority = create_authority()
    credentials = [issue_certificate(authority, index) for index in range(2)]
    members = [Member(i, "a", public_key=get_public_key(c)) for i, c in enumerate(credentials)]
    membership = Membership([Site("a", ("a",))], members, decode_amendment)
    signer, verifier = (CertificateSigner("job", c, membership) for c in credentials)
    signature = signer.sign("row", b"data")
    assert len(signature) == SIGNATURE_SIZE
    assert signature == CertificateSigner("job", credentials[0], membership).sign("row", b"data")
    assert verifier.verify(0, "row", b"data", signature)
    for index, domain, data in [
        (1, "row", b"data"),
        (2, "row", b"data"),
        (0, "notice", b"data"),
        (0, "row", b""),
    ]:
        assert not verifier.verify(index, domain, data, signature)
    for length in (0, 63):
        assert not verifier.verify(0, "row", b"data", signature[:length])
    assert not CertificateSigner("other", credentials[1], membership).verify(
        0, "row", b"data", signature
    )


@pytest.mark.parametrize("count", [0, 1, 47, 100, 151])
def test_signatures_that_are_verified_together_keep_their_order(count):
    credentials = issue_certificate(create_authority(), 0)
    members = [Member(0, "a", public_key=get_public_key(credentials))]
    membership = Membership([Site("a", ("a",))], members, decode_amendment)
    signer = CertificateSigner("job", credentials, membership)
    signature, expected = signer.sign("row", b"data"), [i % 7 > 0 for i in range(count)]
    envelopes = [Envelope(0, b"data" * is_valid, signature) for is_valid in expected]
    assert list(signer.verify_all("row", envelopes)) == expected


def test_a_statement_is_verified_once_and_vouches_for_no_other(monkeypatch):
    credentials = issue_certificate(create_authority(), 0)
    members = [Member(0, "a", public_key=get_public_key(credentials))]
    membership = Membership([Site("a", ("a",))], members, decode_amendment)
    signer, verified = CertificateSigner("job", credentials, membership), []
    monkeypatch.setattr(
        "gradmesh.worker.signer.verify_signatures",
        lambda items: verified.extend(items) or verify_signatures(items),
    )
    signature = signer.sign("row", b"data")
    assert [signer.verify(0, "row", b"data", signature) for _ in range(3)] == [True] * 3
    assert len(verified) == 1
    for _ in range(2):
        assert not signer.verify(0, "row", b"date", signature)
        assert not signer.verify(0, "row", b"data", signature[::-1])
        assert not signer.verify(0, "notice", b"data", signature)
