"""The job's certificate authority, the identities that it issues, and its signatures."""

import hashlib
import secrets
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from functools import lru_cache

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
    load_pem_private_key,
)
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from gradmesh.errors import GradmeshError, InputError
from gradmesh.transport.tls import TlsContext, create_tls_settings

AUTHORITY_LIFETIME = timedelta(days=3650)
CERTIFICATE_LIFETIME = timedelta(days=730)
SAME_JOB_REMEDY = "Use kits from the same `gradmesh provision` run on both machines."
_CLOCK_SKEW_ALLOWANCE = timedelta(days=1)
_OPERATOR_NAME = "operator"
_WORKER_PREFIX = "worker "
# RFC 5280 requires this extension and the key identifiers, and strict verification checks them.
_AUTHORITY_KEY_USAGE = x509.KeyUsage(
    digital_signature=True,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=False,
    encipher_only=False,
    decipher_only=False,
)


@dataclass(frozen=True)
class Authority:
    """The job's signing key. Workers need only `certificate_pem`."""

    certificate_pem: bytes
    private_key_pem: bytes = field(repr=False)


@dataclass(frozen=True)
class Credentials:
    """What a worker or the operator needs in order to authenticate itself and its peers."""

    authority_pem: bytes
    certificate_pem: bytes
    private_key_pem: bytes = field(repr=False)


@dataclass(frozen=True)
class Identity:
    """The subject of a certificate. `index` is None for the operator; `serial` fits an int64."""

    index: int | None
    serial: int

    def __str__(self) -> str:
        return _format_subject(self.index)


def create_authority() -> Authority:
    key = Ed25519PrivateKey.generate()
    # The name is unique, so that a message can tell two jobs' authorities apart.
    digest = hashlib.sha256(key.public_key().public_bytes_raw()).hexdigest()
    name = _create_name(f"gradmesh authority {digest[:16]}")
    certificate = (
        _start_certificate(key.public_key(), AUTHORITY_LIFETIME)
        .subject_name(name)
        .issuer_name(name)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_AUTHORITY_KEY_USAGE, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, None)
    )
    return Authority(certificate.public_bytes(Encoding.PEM), _encode_key(key))


def issue_certificate(
    authority: Authority, index: int | None, lifetime: timedelta = CERTIFICATE_LIFETIME
) -> Credentials:
    """Create a key and a certificate for worker `index`, or for the operator if it is None."""
    key = Ed25519PrivateKey.generate()
    certificate_pem = certify_key(authority, index, key.public_key().public_bytes_raw(), lifetime)
    return Credentials(authority.certificate_pem, certificate_pem, _encode_key(key))


def certify_key(
    authority: Authority, index: int | None, public_key: bytes, lifetime: timedelta
) -> bytes:
    """Return a new certificate for an existing key, which need not leave its machine."""
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if index is not None:
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
    authority_key = _load_authority_key(authority)
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    certificate = (
        _start_certificate(Ed25519PublicKey.from_public_bytes(public_key), lifetime)
        .subject_name(_create_name(_format_subject(index)))
        .issuer_name(_load_certificate(authority.certificate_pem).subject)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(key_identifier, critical=False)
        .sign(authority_key, None)
    )
    return certificate.public_bytes(Encoding.PEM)


def get_expiry_time(credentials: Credentials) -> datetime:
    """Return when the certificate or its authority expires, whichever is first."""
    pems = (credentials.certificate_pem, credentials.authority_pem)
    return min(_load_certificate(pem).not_valid_after_utc for pem in pems)


def get_identity(certificate_pem: bytes) -> Identity:
    """Return the subject of a certificate from `issue_certificate`. It verifies nothing."""
    certificate = _load_certificate(certificate_pem)
    name = _get_common_name(certificate.subject)
    index = None if name == _OPERATOR_NAME else int(name.removeprefix(_WORKER_PREFIX))
    return Identity(index, certificate.serial_number)


def load_private_key(credentials: Credentials) -> Ed25519PrivateKey:
    """Raise ValueError if the key is not from `issue_certificate`."""
    key = load_pem_private_key(credentials.private_key_pem, password=None)
    if not isinstance(key, Ed25519PrivateKey):
        raise ValueError("the private key is not an Ed25519 key")
    return key


def get_public_key(credentials: Credentials) -> bytes:
    return load_private_key(credentials).public_key().public_bytes_raw()


def find_certificate_problem(certificate_pem: bytes, authority_pem: bytes) -> str | None:
    """Explain a wrong issuer or validity period. TLS, not this function, decides on trust."""
    certificate = _load_certificate(certificate_pem)
    authority = _load_certificate(authority_pem)
    subject = _get_common_name(certificate.subject)
    if certificate.issuer != authority.subject:
        return (
            f"The certificate of {subject!r} is from the certificate authority "
            f"{_get_common_name(certificate.issuer)!r}, but the local one is "
            f"{_get_common_name(authority.subject)!r}. {SAME_JOB_REMEDY}"
        )
    now = datetime.now(UTC)
    for checked in (certificate, authority):
        start, end = checked.not_valid_before_utc, checked.not_valid_after_utc
        if not start <= now <= end:
            state = f"expired at {end}" if now > end else f"is not valid until {start}"
            return (
                f"The certificate of {_get_common_name(checked.subject)!r} {state}, and the local "
                f"time is {now.replace(microsecond=0)}. Correct the clock, or issue a new "
                "certificate with `gradmesh members renew`."
            )
    return None


def check_credentials(credentials: Credentials) -> None:
    """Raise GradmeshError if peers would refuse the certificate, or it is not for the key."""
    create_ssl_context(credentials, is_server=False)
    pems = credentials.certificate_pem, credentials.authority_pem
    try:
        if problem := find_certificate_problem(*pems):
            raise GradmeshError(problem)
        certificate, authority = map(_load_certificate, pems)
        certificate.verify_directly_issued_by(authority)
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm):
        raise InputError("The certificate or its authority is damaged. Copy it again.") from None


def sign_bytes(authority: Authority, domain: str, data: bytes) -> bytes:
    """Return a signature that is valid only for `domain`, such as "manifest" or "amendment"."""
    return _load_authority_key(authority).sign(add_domain(domain, data))


def verify_signature(authority_pem: bytes, domain: str, data: bytes, signature: bytes) -> bool:
    key = _load_certificate(authority_pem).public_key()
    if not isinstance(key, Ed25519PublicKey):
        return False
    try:
        key.verify(signature, add_domain(domain, data))
    except InvalidSignature:
        return False
    return True


@lru_cache(maxsize=4)
def create_ssl_context(credentials: Credentials, *, is_server: bool) -> TlsContext:
    """Return a shared context for mutual TLS 1.3 that trusts only the job's authority."""
    pems = credentials.authority_pem, credentials.certificate_pem
    try:
        authority, certificate = map(_load_certificate, pems)
        settings = create_tls_settings(authority, certificate, load_private_key(credentials))
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise InputError(
            f"The certificate, private key and authority cannot be loaded together ({error}). "
            "Copy the whole kit again."
        ) from None
    return TlsContext(settings, is_server)


def _load_certificate(pem: bytes) -> x509.Certificate:
    """Raise ValueError if it is damaged. The library parses lazily, and raises several types."""
    try:
        certificate = x509.load_pem_x509_certificate(pem)
        _ = certificate.subject, certificate.issuer, certificate.public_key()
    except (x509.InvalidVersion, UnsupportedAlgorithm, KeyError, TypeError) as error:
        raise ValueError(f"the certificate cannot be parsed: {error}") from None
    # The library accepts a signature that claims unused bits, but OpenSSL does not.
    if not certificate.public_bytes(Encoding.DER).endswith(b"\0" + certificate.signature):
        raise ValueError("the signature of the certificate is not a whole number of bytes")
    return certificate


def _start_certificate(key: Ed25519PublicKey, lifetime: timedelta) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return x509.CertificateBuilder(
        public_key=key,
        serial_number=1 + secrets.randbits(62),
        not_valid_before=(now - _CLOCK_SKEW_ALLOWANCE).replace(tzinfo=None),
        not_valid_after=(now + lifetime).replace(tzinfo=None),
    )


def _format_subject(index: int | None) -> str:
    return _OPERATOR_NAME if index is None else f"{_WORKER_PREFIX}{index}"


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _get_common_name(name: x509.Name) -> str:
    return name.rfc4514_string().removeprefix("CN=")


def _encode_key(key: Ed25519PrivateKey) -> bytes:
    return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())


def _load_authority_key(authority: Authority) -> Ed25519PrivateKey:
    key = load_pem_private_key(authority.private_key_pem, password=None)
    public_key = _load_certificate(authority.certificate_pem).public_key()
    if not isinstance(key, Ed25519PrivateKey) or key.public_key() != public_key:
        raise InputError(
            "The authority's private key does not match its certificate. "
            "Use both files from the same `gradmesh provision` run."
        )
    return key


def add_domain(domain: str, data: bytes) -> bytes:
    # No DER structure starts with this prefix, so a signature cannot serve as a certificate's.
    encoded_domain = domain.encode()
    return b"gradmesh signature %d:%b%b" % (len(encoded_domain), encoded_domain, data)
