"""Identities, signatures and credentials that do not belong together."""

from dataclasses import replace

import pytest

from gradmesh.errors import InputError
from gradmesh.transport.certificates import (
    create_authority,
    create_ssl_context,
    get_identity,
    issue_certificate,
    sign_bytes,
    verify_signature,
)


def test_certificate_carries_its_index_and_a_unique_serial():
    authority = create_authority()
    indices = [0, 0, 999, None]
    identities = [get_identity(issue_certificate(authority, i).certificate_pem) for i in indices]
    assert [identity.index for identity in identities] == indices
    assert len({identity.serial for identity in identities}) == len(indices)
    assert all(0 < identity.serial < 2**63 for identity in identities)


def test_signature_is_bound_to_authority_domain_and_data():
    authority = create_authority()
    pem, signature = authority.certificate_pem, sign_bytes(authority, "manifest", b"data")
    assert verify_signature(pem, "manifest", b"data", signature)
    assert not verify_signature(pem, "amendment", b"data", signature)
    assert not verify_signature(pem, "manifestd", b"ata", signature)
    assert not verify_signature(pem, "manifest", b"other", signature)
    assert not verify_signature(pem, "manifest", b"data", signature[:-1])
    assert not verify_signature(create_authority().certificate_pem, "manifest", b"data", signature)


def test_mismatched_keys_are_explained():
    authority, other = create_authority(), create_authority()
    with pytest.raises(InputError, match="does not match"):
        issue_certificate(replace(authority, private_key_pem=other.private_key_pem), 0)
    credentials = replace(issue_certificate(authority, 0), private_key_pem=other.private_key_pem)
    with pytest.raises(InputError, match="Copy the whole kit"):
        create_ssl_context(credentials, is_server=True)


def test_private_keys_do_not_appear_in_a_repr():
    authority = create_authority()
    assert "PRIVATE" not in repr((authority, issue_certificate(authority, 0)))
